package dev.convoy.index.search;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.convoy.index.search.common.SearchLimits;
import dev.convoy.index.write.InMemoryShard;
import dev.convoy.model.WriteItem;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A query whose matches are unknown is refused, because its negation would match everything. */
final class UnsearchableFieldTest {
  private static final String MAPPING =
      """
      {'properties':{'hold':{'type':'keyword','index':false},'peer':{'type':'ip','index':false},
      'hidden':{'type':'keyword','index':false,'doc_values':false},'code':{'type':'long'},
      'sent':{'type':'date','format':'yyyy-MM-dd HH:mm z'},
      'due':{'type':'date'},'raw':{'enabled':false},'tag':{'type':'keyword'},
      'user':{'properties':{'name':{'type':'keyword','fields':{'text':{'type':'text','index':false}}}}},
      'request':{'properties':{'id':{'type':'keyword'},'body':{'enabled':false}}},
      'reply':{'enabled':false,'properties':{'state':{'type':'keyword'},'text':{'type':'text'}}},
      'event':{'properties':{'kind':{'type':'keyword'},'body':{'type':'text','index':false}}}}}
      """;

  @AutoClose private SearchableShard shard;

  @BeforeEach
  void writeDocuments(@TempDir Path directory) throws IOException {
    shard = SearchableShard.openWithMapping(directory, MAPPING);
    shard.writeItems(
        List.of(
            InMemoryShard.createItem(
                WriteItem.Type.INDEX,
                "held",
                "{'hold':'yes','peer':'10.0.0.1','code':404,'user':{'name':'a'}}"),
            InMemoryShard.createItem(WriteItem.Type.INDEX, "other", "{'hold':'no'}")));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "{'term':{'hold':'yes'}}",
        "{'prefix':{'hold':'y'}}",
        "{'term':{'peer':'10.0.0.0/8'}}",
        "{'multi_match':{'query':'yes'}}",
        "{'query_string':{'query':'hold:yes'}}",
        "{'query_string':{'query':'hold:[x TO z]'}}",
        "{'query_string':{'query':'ye*'}}",
        "{'query_string':{'query':'hold:[X TO Z]','analyzer':'standard'}}",
        "{'query_string':{'query':'<yes> OR hold:>x','fields':['hold']}}",
        "{'query_string':{'query':'_exists_:\\'peer\\''}}",
        "{'bool':{'must_not':{'term':{'hold':'no'}},'minimum_should_match':1}}",
        "{'query_string':{'query':'10.0.0.1'}}",
        "{'exists':{'field':'user'}}",
        "{'bool':{'must':[{'exists':{'field':'*'}},{'term':{'hold':'yes'}}]}}",
        "{'multi_match':{'query':'yes','fields':['hold','re*'],'lenient':true}}",
        "{'multi_match':{'query':'yes','fields':['*old','request.i*']}}",
        "{'exists':{'field':'user.*'}}",
        "{'query_string':{'query':'yes AND NOT tag:a','fields':['*old']}}",
        "{'bool':{'must_not':{'multi_match':{'query':'no','fields':['ho*']}}}}",
        "{'query_string':{'query':'code:404 OR code:abc'}}",
        "{'query_string':{'query':'hold:yes OR code:9*','lenient':true}}",
        "{'query_string':{'query':'hold:* AND NOT hold:no'}}"
      })
  void searchesTheDocValuesOfAnUnindexedField(String query) throws IOException {
    assertThat(searchIds(query)).containsExactly("held");
    shard.engine().flush();
    assertThat(searchIds(query)).containsExactly("held");
    SealedSearchTest.sealShard(shard, "hold", false);
    assertThat(searchIds(query)).containsExactly("held");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          hidden     | {'query_string':{'query':'NOT hidden:yes'}}
          hidden     | {'query_string':{'query':'NOT hidden:y*','lenient':true}}
          hidden     | {'query_string':{'query':'NOT hidden:[a TO z]','lenient':true}}
          hidden     | {'query_string':{'query':'NOT hidden:*'}}
          hidden     | {'query_string':{'query':'NOT _exists_:hidden'}}
          hidden     | {'match':{'hidden':{'query':'yes','lenient':true}}}
          hidden     | {'multi_match':{'query':'yes','fields':['hid*']}}
          hidden     | {'exists':{'field':'hidden'}}
          hidden     | {'range':{'hidden':{}}}
          event.body | {'query_string':{'query':'NOT event.body:yes'}}
          event.body | {'exists':{'field':'event'}}
          user.name.text | {'exists':{'field':'user.name.*'}}
          raw.hold   | {'term':{'raw.hold':'yes'}}
          raw.hold   | {'query_string':{'query':'NOT raw.hold:yes'}}
          raw        | {'exists':{'field':'raw'}}
          request.body | {'exists':{'field':'request'}}
          request.body | {'exists':{'field':'request.*'}}
          request.body | {'query_string':{'query':'NOT _exists_:request'}}
          request.body | {'multi_match':{'query':'yes','fields':['request.*']}}
          raw        | {'multi_match':{'query':'yes','fields':['raw.h*']}}
          raw        | {'bool':{'must_not':{'exists':{'field':'*.id'}}}}
          request.body | {'bool':{'must_not':{'multi_match':{'query':'a','fields':['req*.id']}}}}
          request.body | {'bool':{'must_not':{'query_string':{'query':'a','fields':['req*.id']}}}}
          request.body | {'query_string':{'query':'NOT req\\\\*.id:a'}}
          request.body | {'query_string':{'query':'tag:a -(a^2 OR tag:b)^3','fields':['req*.id']}}
          raw        | {'query_string':{'query':'NOT _exists_:\\\\*.id'}}
          reply.state | {'term':{'reply.state':'yes'}}
          reply.state | {'match':{'reply.state':'yes'}}
          reply.text | {'match':{'reply.text':'yes'}}
          _exists_   | {'query_string':{'query':'NOT _exists_:hol*'}}
          _id        | {'query_string':{'query':'NOT _id:he*'}}
          code       | {'query_string':{'query':'NOT code:40*'}}
          2027-13-01 | {'query_string':{'query':'NOT due:>=2027-13-01'}}
          """)
  void refusesAQueryWhoseMatchesAreUnknown(String name, String query) {
    assertThatThrownBy(() -> searchIds(query))
        .hasFieldOrPropertyWithValue("status", 400)
        .hasMessageContaining("[" + name + "]");
  }

  @ParameterizedTest
  @ValueSource(strings = {"tag:", ""})
  void leniencyDoesNotHideALimit(String prefix) {
    String pattern = prefix + "a".repeat(SearchLimits.MAX_PATTERN_LENGTH) + "*";
    assertThatThrownBy(
            () -> searchIds("{'query_string':{'lenient':true,'query':'NOT " + pattern + "'}}"))
        .hasMessageContaining("pattern length");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "{'query_string':{'query':'NOT sent:\\'%s\\''}}",
        "{'query_string':{'query':'NOT sent:[\\'%s\\' TO *]','lenient':true}}",
        "{'multi_match':{'query':'%s'}}",
        "{'match':{'sent':{'query':'%s','lenient':true}}}"
      })
  void leniencyDoesNotHideAZoneNameMismatch(String queryTemplate) throws IOException {
    assertThatThrownBy(() -> searchIds(queryTemplate.formatted("2024-07-15 10:00 EST")))
        .hasMessageContaining("send an offset");
    assertThat(searchIds(queryTemplate.formatted("not a date")))
        .isEqualTo(searchIds(queryTemplate.formatted("2024-07-15 10:00 EDT")));
  }

  private List<String> searchIds(String query) throws IOException {
    return shard.search("{'query':" + query + "}").findValuesAsString("_id");
  }
}
