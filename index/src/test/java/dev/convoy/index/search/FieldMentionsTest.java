package dev.convoy.index.search;

import static dev.convoy.index.write.InMemoryShard.toJson;
import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.index.mapping.Mapping;
import dev.convoy.model.Json;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class FieldMentionsTest {
  private static final Mapping MAPPING =
      Mapping.parse(
          toJson(
              """
              {'properties':{'load':{'properties':{'weight':{'type':'long'}}},
               'mass':{'type':'alias','path':'load.weight'}}}
              """));

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          true  | 'query':{'exists':{'field':'load'}}
          true  | 'query':{'term':{'load.weight.unit':'kg'}}
          true  | 'query':{'bool':{'must_not':[{'range':{'mass':{'gt':1}}}]}}
          true  | 'query':{'query_string':{'query':'heavy'}}
          true  | 'query':{'query_string':{'query':'heavy','default_field':null}}
          true  | 'query':{'query_string':{'query':'n:(1 2) -load.weight:3','default_field':'n'}}
          true  | 'query':{'multi_match':{'query':'heavy','fields':['lo*^2']}}
          true  | 'query':{'simple_query_string':{'query':'heavy'}}
          true  | 'query':{'wrapper':{'query':'e30='}}
          true  | 'aggs':{'total':{'value_count':{'field':'load.weight'}}}
          true  | 'sort':['mass']
          true  | 'docvalue_fields':['load.*']
          true  | 'query':{'query_string':{'query':'/a:b/'}}
          false | 'query':{'term':{'load.volume':1}},'_source':['load']
          false | 'query':{'query_string':{'query':'n:1 AND loader:x'}}
          false | 'query':{'multi_match':{'query':'heavy','fields':['note']}}
          false | 'size':1
          """)
  void findsEveryWayToReadAPath(boolean isRead, String options) {
    assertThat(
            FieldMentions.mayReadPath(
                Json.MAPPER.readTree(toJson("{" + options + "}")), MAPPING, "load.weight"))
        .isEqualTo(isRead);
  }
}
