package dev.convoy.index.search;

import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.model.Json;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class IndexAliasesTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          false | {'query_string':{'query':'row_index:1000'}}
          false | {'query_string':{'query':'row-_index:1 OR _index_row:1 OR row._index:1'}}
          false | {'query_string':{'query':'path:_index OR path:\\'_index:current\\''}}
          false | {'query_string':{'query':'1000','default_field':'row_index'}}
          false | {'multi_match':{'query':'_index','fields':['row_index','*_index']}}
          false | {'term':{'path':'_index'}}
          true | {'term':{'_index':'current'}}
          true | {'bool':{'filter':[{'query_string':{'query':'path:a AND -_index :(current)'}}]}}
          true | {'query_string':{'query':'_ind\\\\ex:current'}}
          true | {'query_string':{'query':'\\\\u005findex:current'}}
          true | {'query_string':{'query':'current','default_field':'_index'}}
          true | {'query_string':{'query':'current','fields':'_index'}}
          true | {'multi_match':{'query':'current','fields':['path','_index^2']}}
          """)
  void detectsOnlyAQueryThatNamesTheField(boolean isExpected, String query) {
    String body = ("{'query':" + query + "}").replace('\'', '"');
    assertThat(IndexAliases.mayBeQueriedBy(Json.MAPPER.readTree(body))).isEqualTo(isExpected);
  }
}
