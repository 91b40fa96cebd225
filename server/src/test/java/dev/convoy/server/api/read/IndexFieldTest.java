package dev.convoy.server.api.read;

import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.model.proto.MetadataDelta;
import dev.convoy.model.proto.Resource;
import java.io.IOException;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A query on {@code _index} also matches the names of aliases. */
final class IndexFieldTest extends ReadClusterTestCase {
  @BeforeEach
  void addAliases() throws IOException {
    cluster.activateLatestLevel();
    cluster.rollOver(2);
    cluster.indexDocument(2, "second", 1, ReadCluster.DATA_NODES);
    putAlias("current", "index-2");
    putAlias("whole", ReadCluster.STREAM);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "{'term':{'_index':'current'}}",
        "{'terms':{'_index':['current']}}",
        "{'prefix':{'_index':'cur'}}",
        "{'wildcard':{'_index':{'value':'C*T','case_insensitive':true}}}",
        "{'query_string':{'query':'_index:whole AND _index:current'}}",
        "{'query_string':{'query':'_ind\\\\ex:current'}}",
        "{'multi_match':{'query':'current','fields':['_index']}}"
      })
  void queryMatchesTheTargetsOfAnAlias(String query) {
    assertThat(send("POST /events/_search", "{'query':" + query + "}").listHitIds())
        .containsExactly("second");
    assertThat(
            send("POST /events/_search", "{'aggs':{'a':{'filter':" + query + "}}}")
                .body()
                .at("/aggregations/a/doc_count")
                .asInt())
        .isOne();
  }

  @Test
  void scrollKeepsTheAliasesOfItsFirstPage() {
    String body = "{'size':1,'sort':'value','query':{'term':{'_index':'whole'}}}";
    ReadCluster.Response first = send("POST /events/_search?scroll=1h", body);
    putAlias("whole", "other");

    assertThat(first.listHitIds()).containsExactly("first");
    assertThat(
            send("POST /_search/scroll/" + first.body().get("_scroll_id").asString(), "")
                .listHitIds())
        .containsExactly("second");
  }

  private void putAlias(String name, String target) {
    var alias = Resource.newBuilder().setKind(Resource.Kind.ALIAS).setName(name);
    cluster.metadata.applyDelta(
        MetadataDelta.newBuilder().addResources(alias.setJson("[\"" + target + "\"]")));
  }

  private ReadCluster.Response send(String requestLine, String body) {
    return cluster.sendRequest(ReadCluster.COORDINATOR, requestLine, body);
  }
}
