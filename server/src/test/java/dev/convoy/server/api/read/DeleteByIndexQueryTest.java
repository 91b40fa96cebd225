package dev.convoy.server.api.read;

import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.model.proto.MetadataDelta;
import dev.convoy.model.proto.Resource;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Before feature level 3, {@code _delete_by_query} refuses only queries on {@code _index}. */
final class DeleteByIndexQueryTest extends ReadClusterTestCase {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          200 | {'query_string':{'query':'row_index:1000'}}
          200 | {'query_string':{'query':'row-_index:1 OR _index_row:1 OR row._index:1'}}
          200 | {'query_string':{'query':'path:_index OR path:\\'_index:current\\''}}
          200 | {'query_string':{'query':'1000','default_field':'row_index'}}
          200 | {'multi_match':{'query':'_index','fields':['row_index','*_index']}}
          200 | {'term':{'path':'_index'}}
          400 | {'term':{'_index':'current'}}
          400 | {'bool':{'filter':[{'query_string':{'query':'path:a AND -_index :(current)'}}]}}
          400 | {'query_string':{'query':'_ind\\\\ex:current'}}
          400 | {'query_string':{'query':'\\\\u005findex:current'}}
          400 | {'query_string':{'query':'current','default_field':'_index'}}
          400 | {'query_string':{'query':'current','fields':'_index'}}
          400 | {'multi_match':{'query':'current','fields':['path','_index^2']}}
          """)
  void refusesOnlyAQueryThatNamesTheField(int status, String query) {
    var alias = Resource.newBuilder().setKind(Resource.Kind.ALIAS).setName("current");
    cluster.metadata.applyDelta(
        MetadataDelta.newBuilder().addResources(alias.setJson("[\"events\"]")));
    cluster.registerDeleteByQuery(
        "a",
        (_, _, _) -> {
          throw new AssertionError("the query matches no document");
        });

    ReadCluster.Response response =
        cluster.sendRequest("a", "POST /events/_delete_by_query", "{'query':" + query + "}");

    assertThat(response.status()).isEqualTo(status);
    assertThat(response.body().toString().contains("aliases")).isEqualTo(status == 400);
  }
}
