package dev.convoy.server.reconcile;

import static dev.convoy.model.WriteItem.Type.INDEX;
import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.model.WriteResult;
import java.io.IOException;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Home has acknowledged a document that the mapping of east, the next leader, refuses. */
class MappingViolationTest extends ThreeRegionTestCase {
  @BeforeEach
  void promoteEast() {
    home.startEpoch(1);
    east.mergeMapping(
        """
        {"properties": {"@timestamp": {"type": "date"}, "weight": {"type": "long"},
          "tag": {"type": "keyword"},
          "place": {"type": "geo_point"}, "size": {"type": "object", "dynamic": "strict"}}}""");
    east.startEpoch(2);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "{'weight':'heavy'}",
        "{'weight':{'kg':[1,2]}}",
        "{'weight.kg':1}",
        "{'size':'large'}",
        "{'size':[1,2]}",
        "{'size':{'unknown':{'a':'b'}}}",
        "{'place':{'city':'Bergen'}}",
      })
  void tailDocumentIsStoredAndReported(String source) throws IOException {
    home.write(INDEX, "a", source);
    // West has not received home's new fields, so east's mapping stays unchanged.
    west.follow(home, ALL_RECORDS);
    east.write(INDEX, "fork", "{}");

    east.importTail(west);

    assertThat(east.listConflicts()).containsExactly("a" + source);
    assertThat(east.write(INDEX, "b", source)).isInstanceOf(WriteResult.Failure.class);
    east.logReset();
    west.follow(east, ALL_RECORDS);
    west.compactLog();
    assertThat(east.findSource("a")).isEqualTo(source);
    assertThat(west.findSource("a")).isEqualTo(source);
  }

  @Test
  void documentWithAnImmenseTermIsStoredAndReported() throws IOException {
    east.write(INDEX, "layout", "{'tag':'short'}");
    tailDocumentIsStoredAndReported("{'tag':'%s'}".formatted("word ".repeat(8000)));
  }

  @Test
  void documentWithAMixedArrayInANewFieldIsStoredAndReported() throws IOException {
    home.mergeMapping("{\"properties\": {\"arguments\": {\"enabled\": false}}}");
    tailDocumentIsStoredAndReported("{'arguments':[1,{'name':'x'}]}");
  }

  @Test
  void documentWithABlankFieldNameIsStoredAndReported() throws IOException {
    home.mergeMapping("{\"properties\": {\"labels\": {\"enabled\": false}}}");
    tailDocumentIsStoredAndReported("{'labels':{'':1,'a..b':2}}");
  }

  @Test
  void documentOfAJoinerIsStoredAndTheVersionThatItDisplacesIsReportedToo() throws IOException {
    home.write(INDEX, "a", "{'weight':'heavy'}");
    east.write(INDEX, "a", "{'weight':1}");

    east.importTail(home, /* isFromJoiner= */ true);

    assertThat(east.findSource("a")).isEqualTo("{'weight':'heavy'}");
    assertThat(east.listConflicts()).containsExactly("a{'weight':'heavy'}", "a{'weight':1}");
  }

  @Test
  void eventWithoutAValidTimestampIsOnlyReported() throws IOException {
    home.write(INDEX, "a", "{'@timestamp':'yesterday'}");
    east.write(INDEX, "fork", "{}");
    east.recordLifetimes();

    east.importTail(home);

    assertThat(east.findSource("a")).isNull();
    assertThat(east.listConflicts()).containsExactly("a{'@timestamp':'yesterday'}");
  }
}
