package dev.convoy.index.search;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.convoy.index.write.InMemoryShard;
import dev.convoy.model.WriteItem;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Queries, sorts and source filters at the edges of their values. */
final class EdgeValueTest {
  private static final String MAPPING =
      """
      {'dynamic':false,'properties':{'at':{'type':'date'},'point':{'type':'geo_point'},
      'seconds':{'type':'date','format':'epoch_second'},'code':{'type':'keyword','store':true}}}
      """;

  @AutoClose private SearchableShard shard;

  @BeforeEach
  void openShard(@TempDir Path directory) throws IOException {
    shard = SearchableShard.openWithMapping(directory, MAPPING);
  }

  @ParameterizedTest
  @CsvSource({
    "89.99999999, 90, 0, 20, 1",
    "90, 90, 0, 20, 0",
    "0, 20, 179.99999999, 180, 1",
    "0, 20, 179.99999999, -179, 2",
    "0, 20, 180, -179, 1",
    "0, 20, 180, 180, 0"
  })
  void boxAtTheLastCoordinateMatchesAlikeInEveryLayout(
      String bottom, String top, String left, String right, int expectedCount) throws IOException {
    List<String> edges = List.of("90,10", "10,180", "10,-180");
    writeSources(
        IntStream.range(0, 2_000)
            .mapToObj(
                number ->
                    "{'point':'%s'}"
                        .formatted(number < 3 ? edges.get(number) : "-5," + number % 90))
            .toArray(String[]::new));
    String box =
        "{'geo_bounding_box':{'point':{'bottom':%s,'top':%s,'left':%s,'right':%s}}}"
            .formatted(bottom, top, left, right);

    assertMatchCount(box, expectedCount);
    shard.engine().flush();
    assertMatchCount(box, expectedCount);
    SealedSearchTest.sealShard(shard, null, false);
    assertMatchCount(box, expectedCount);
  }

  @ParameterizedTest
  @ValueSource(strings = {"1700000100000", "'1700000100000'"})
  void integerMissingValueOfADateIsInMilliseconds(String missing) throws IOException {
    writeSources("{'seconds':1700000000}", "{}", "{'seconds':1700000500}");

    assertThat(searchIds("'sort':{'seconds':{'missing':" + missing + "}}"))
        .containsExactly("0", "1", "2");
  }

  @ParameterizedTest
  @ValueSource(strings = {"1700000000000.0", "1.7E12"})
  void searchAfterTakesMillisecondsInFloatingPointNotation(String value) throws IOException {
    writeSources("{'at':1700000000000}", "{'at':1700000000001}");

    assertThat(searchIds("'sort':'at','search_after':[" + value + "]")).containsExactly("1");
  }

  /** The first day repeats its last hour, and the second one skips it. */
  @ParameterizedTest
  @CsvSource({
    "America/Santiago, 2026-04-04, 2026-04-05T03:59:59.999Z, 2026-04-05T04:00:00Z",
    "America/Nuuk, 2026-03-28, 2026-03-29T00:59:59.999Z, 2026-03-29T01:00:00Z"
  })
  void localDayEndsWhereTheNextOneStarts(String zone, String day, String last, String next)
      throws IOException {
    writeSources("{'at':'" + last + "'}", "{'at':'" + next + "'}");
    String range = "'query':{'range':{'at':{'%s':'" + day + "','time_zone':'" + zone + "'}}}";

    assertThat(searchIds(range.replace("%s", "lte"))).containsExactly("0");
    assertThat(searchIds(range.replace("%s", "gt"))).containsExactly("1");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          a.p | {'a':[{'c':4},{'o':{}}],'e':[{}]}
          *.p | {'a':[{'c':4},{'o':{}}],'e':[]}
          ax  | {'a':[{'p':1},{'p':2,'c':4},[],{'o':{}}],'e':[{}]}
          """)
  void sourceFilterDropsEmptyElementsOfAFilteredArray(String exclude, String expected)
      throws IOException {
    writeSources("{'a':[{'p':1},{'p':2,'c':4},[],{'o':{}}],'e':[{}]}");

    assertThat(shard.search("{'_source':{'excludes':'" + exclude + "'}}").findValue("_source"))
        .hasToString(InMemoryShard.toJson(expected));
  }

  @Test
  void storedFieldIsSelectableOnlyByAWildcardBesideTheWholeSource() throws IOException {
    writeSources("{'code':'c1'}");

    assertThat(shard.search("{'stored_fields':['*'],'_source':true}").findValuesAsString("code"))
        .containsExactly("c1");
    for (String options : List.of("'*'", "'*','_source':'at'", "'code','_source':true")) {
      assertThatThrownBy(() -> searchIds("'stored_fields':" + options))
          .hasMessageContaining("[code]");
    }
  }

  private void assertMatchCount(String query, int expectedCount) throws IOException {
    for (String clauses :
        List.of("'filter':" + query, "'should':[" + query + ",{'ids':{'values':['x']}}]")) {
      assertThat(searchIds("'query':{'bool':{" + clauses + "}}")).hasSize(expectedCount);
    }
  }

  private List<String> searchIds(String properties) throws IOException {
    return shard.search("{" + properties + "}").findValuesAsString("_id");
  }

  private void writeSources(String... sources) throws IOException {
    shard.writeItems(
        IntStream.range(0, sources.length)
            .mapToObj(
                number ->
                    InMemoryShard.createItem(
                        WriteItem.Type.INDEX, Integer.toString(number), sources[number]))
            .toList());
  }
}
