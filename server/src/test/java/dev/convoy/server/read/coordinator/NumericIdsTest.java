package dev.convoy.server.read.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.server.api.read.ReadCluster;
import dev.convoy.server.api.read.ReadClusterTestCase;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class NumericIdsTest extends ReadClusterTestCase {
  @BeforeEach
  void indexDocuments() throws IOException {
    for (String id : List.of("7.1", "7.10", "0", "-0")) {
      cluster.indexDocument(1, id, 1, ReadCluster.DATA_NODES);
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "{'ids':{'values':[7.10,-0]}}",
        "{'terms':{'_id':[7.10,-0]}}",
        "{'bool':{'should':[{'term':{'_id':7.10}},{'term':{'_id':{'value':-0}}}]}}"
      })
  void queryReadsIdsAsWritten(String query) {
    String search = "{'query':" + query + "}";
    assertThat(cluster.sendRequest("a", "POST /events/_search", search).listHitIds())
        .containsExactlyInAnyOrder("7.10", "-0");
    var multiSearch = cluster.sendRequest("a", "POST /events/_msearch", "{}\n" + search + "\n");
    assertThat(multiSearch.body().findValuesAsString("_id"))
        .containsExactlyInAnyOrder("7.10", "-0");
  }

  @Test
  void multiGetReadsIdsAsWritten() {
    var response =
        cluster.sendRequest("a", "POST /index-1/_mget", "{'docs':[{'_id':7.10}],'ids':[-0,7.1]}");
    assertThat(response.body().findValuesAsString("_id")).containsExactly("7.10", "-0", "7.1");
  }
}
