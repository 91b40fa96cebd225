package dev.convoy.index.search;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.convoy.index.write.InMemoryShard;
import dev.convoy.model.WriteItem;
import dev.convoy.model.proto.IndexInfo;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

/**
 * A stream answers like one index with the same documents, however its generations map a field and
 * however they are spread over nodes.
 */
final class GenerationIndependenceTest {
  private static final List<String> TYPES = List.of("absent", "integer", "long", "float", "double");
  private static final int GENERATION_COUNT = 6;

  /** Excludes the oldest generation, in which the field is text. */
  private static final String QUERY = "'query':{'range':{'n':{'gte':0}}}";

  private static final List<String> OUTPUTS =
      List.of(
          "'size':99,'sort':'n','collapse':{'field':'v'}",
          "'size':0,'aggs':{'a':{'terms':{'field':'v','missing':2,'size':99}}}",
          "'size':0,'aggs':{'a':{'terms':{'field':'v','missing':0.5,'order':{'_key':'desc'}}}}",
          "'size':0,'aggs':{'a':{'cardinality':{'field':'v','missing':1}}}",
          "'size':0,'aggs':{'a':{'avg':{'field':'v','missing':2.5}}}",
          "'size':0,'aggs':{'a':{'histogram':{'field':'v','interval':2,'min_doc_count':1,'missing':-1}}}",
          "'size':0,'aggs':{'a':{'top_hits':{'size':99,'sort':['v',{'n':'desc'}]}}}");

  @TempDir private Path directory;
  private final List<SearchableShard> openShards = new ArrayList<>();

  @AfterEach
  void closeShards() throws IOException {
    for (SearchableShard shard : openShards) {
      shard.close();
    }
  }

  static LongStream listSeeds() {
    return LongStream.range(0, 20);
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void streamAnswersLikeOneIndex(long seed) throws IOException {
    var random = new Random(seed);
    SearchableShard reference = openShard("double");
    List<SearchableShard> generations = new ArrayList<>(List.of(openShard("text")));
    writeDocument(generations.getFirst(), -1, "'old'");
    int documentCount = 0;
    for (int generation = 0; generation < GENERATION_COUNT; generation++) {
      String type = TYPES.get(random.nextInt(generation == 0 ? 1 : 0, TYPES.size()));
      generations.add(openShard(type));
      for (int remaining = Math.max(0, random.nextInt(-2, 9)); remaining > 0; remaining--) {
        String value = generateValue(random, type);
        writeDocument(generations.getLast(), documentCount, value);
        writeDocument(reference, documentCount++, value);
      }
    }
    Collections.shuffle(generations, random);
    Collection<List<SearchableShard>> nodes =
        generations.stream().collect(Collectors.groupingBy(_ -> random.nextInt(3))).values();

    for (String output : OUTPUTS) {
      String body = "{" + QUERY + "," + output + "}";
      assertThat(listNumbers(SearchableShard.searchNodes(nodes, body)))
          .as(body)
          .isEqualTo(listNumbers(reference.search(body)));
    }
    for (String options :
        List.of(
            "'asc'",
            "'desc'",
            "{'missing':'_first'}",
            "{'missing':0.1}",
            "{'unmapped_type':'boolean'}")) {
      String search = QUERY + ",'sort':[{'v':" + options + "},{'n':'desc'}]";
      assertThat(readPages(nodes, search, documentCount))
          .as(search)
          .hasSize(documentCount)
          .isEqualTo(reference.search("{'size':99," + search + "}").findValuesAsString("_id"));
    }
  }

  @ParameterizedTest
  @CsvSource({
    "absent,integer",
    "absent,float",
    "integer,long",
    "integer,double",
    "long,float",
    "float,long"
  })
  void pagesContinueAfterTheFieldGainsAType(String oldType, String newType) throws IOException {
    SearchableShard oldGeneration = openShard(oldType);
    List<String> values = new ArrayList<>(List.of("null", "null", "null"));
    if (!oldType.equals("absent")) {
      values.addAll(List.of("1", "-1"));
    }
    for (int number = 0; number < values.size(); number++) {
      writeDocument(oldGeneration, number, values.get(number));
    }
    var bothGenerations = List.of(List.of(oldGeneration, openShard(newType)));

    for (String options : List.of("'order':'asc'", "'order':'desc'", "'missing':'_first'")) {
      String sort = "'sort':[{'v':{'unmapped_type':'long',%s}},'n']".formatted(options);
      JsonNode hits = oldGeneration.search("{" + sort + "}").at("/hits/hits");
      List<String> ids = hits.findValuesAsString("_id");
      assertThat(ids).hasSameSizeAs(values);
      for (int position = 0; position < ids.size(); position++) {
        String nextPage = "{%s,'search_after':%s}".formatted(sort, hits.get(position).get("sort"));
        assertThat(SearchableShard.searchNodes(bothGenerations, nextPage).findValuesAsString("_id"))
            .as(nextPage)
            .isEqualTo(ids.subList(position + 1, ids.size()));
      }
    }
  }

  @Test
  void realValuesThatEqualMissingMarkersSkipNoHits() throws IOException {
    List<SearchableShard> generations =
        List.of(openShard("integer"), openShard("long"), openShard("double"));
    writeDocument(generations.get(0), 0, "2147483647");
    writeDocument(generations.get(2), 1, "2147483647");
    writeDocument(generations.get(1), 2, "9223372036854775807");
    writeDocument(generations.get(2), 3, "1e30");
    writeDocument(generations.get(0), 4, "null");

    assertThat(readPages(List.of(generations), "'sort':['v','n']", 5))
        .containsExactly("0", "1", "2", "3", "4");
  }

  @ParameterizedTest
  @ValueSource(strings = {"asc", "desc"})
  void longsNearTheMissingMarkersSkipNoHits(String order) throws IOException {
    List<SearchableShard> generations = List.of(openShard("long"), openShard("double"));
    long[] values = {
      Long.MIN_VALUE,
      Long.MIN_VALUE + 1,
      Long.MIN_VALUE + 9,
      0,
      Long.MAX_VALUE - 9,
      Long.MAX_VALUE - 1,
      Long.MAX_VALUE
    };
    for (int number = 0; number < values.length; number++) {
      writeDocument(generations.getFirst(), number, Long.toString(values[number]));
    }
    List<String> ascending = List.of("0", "1", "2", "3", "4", "5", "6");

    assertThat(readPages(List.of(generations), "'sort':{'v':'" + order + "'}", values.length))
        .isEqualTo(order.equals("asc") ? ascending : ascending.reversed());
  }

  @ParameterizedTest
  @CsvSource(
      quoteCharacter = '"',
      value = {
        "keyword, 'a', 'b', ip",
        "keyword, 'a', 'b', long",
        "float, 0.5, 1.5, date",
        "double, 0.5, 2147483647, boolean",
        "double, 2147483647, 1e30, date"
      })
  void everyGenerationAcceptsTheSortValuesOfTheOthers(
      String type, String low, String high, String newestType) throws IOException {
    List<SearchableShard> generations =
        List.of(openShard("absent"), openShard(type), openShard(newestType));
    writeDocument(generations.get(1), 0, low);
    writeDocument(generations.get(1), 1, high);
    writeDocument(generations.get(0), 2, "null");
    writeDocument(generations.get(2), 3, "null");

    assertThat(readPages(List.of(generations), "'sort':['v','n']", 4))
        .containsExactly("0", "1", "2", "3");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "{'term':{'v':'2027-01-04'}}",
        "{'terms':{'v':['04/01/2027']}}",
        "{'range':{'v':{'gte':'2027-01-04'}}}",
        "{'multi_match':{'query':'2027-01-04'}}",
        "{'query_string':{'query':'v:2027-01-04'}}"
      })
  void datesMatchInEveryFormatIfTheNewestGenerationLacksTheField(String query) throws IOException {
    List<SearchableShard> generations =
        List.of(openShard("date','format':'dd/MM/yyyy"), openShard("date"), openShard("absent"));
    writeDocument(generations.get(0), 0, "'04/01/2027'");
    writeDocument(generations.get(1), 1, "'2027-01-04'");

    JsonNode response =
        SearchableShard.searchNodes(List.of(generations), "{'query':" + query + "}");
    assertThat(response.findValuesAsString("_id")).containsExactly("0", "1");
  }

  @ParameterizedTest
  @CsvSource({
    "float,0.1",
    "float,0.0005",
    "double,0.0005",
    "double,12345678.5",
    "double,12345678901234567000",
    "float,10000000000000000000",
    "boolean,true",
    "date,2027-01-04T00:00:00.000Z"
  })
  void valueEqualsItsTextInAKeywordGeneration(String type, String text) throws IOException {
    List<List<SearchableShard>> nodes =
        List.of(List.of(openShard(type)), List.of(openShard("keyword")));
    writeDocument(nodes.get(0).getFirst(), 0, "'" + text + "'");
    writeDocument(nodes.get(1).getFirst(), 1, "'" + text + "'");

    JsonNode response =
        SearchableShard.searchNodes(
            nodes, "{'aggs':{'a':{'terms':{'field':'v'}},'b':{'cardinality':{'field':'v'}}}}");
    assertThat(response.findValuesAsString("key")).containsExactly(text);
    assertThat(response.at("/aggregations/b/value").asInt()).isEqualTo(1);
    if (TYPES.contains(type)) {
      assertThat(SearchableShard.searchNodes(nodes, "{'collapse':{'field':'v'}}").findValues("_id"))
          .hasSize(1);
    }
  }

  @Test
  void largeDoubleEqualsItsUnsignedLong() throws IOException {
    List<List<SearchableShard>> nodes =
        List.of(List.of(openShard("double")), List.of(openShard("unsigned_long")));
    writeDocument(nodes.get(0).getFirst(), 0, "9223372036854775808");
    writeDocument(nodes.get(1).getFirst(), 1, "9223372036854775808");

    JsonNode response =
        SearchableShard.searchNodes(
            nodes,
            "{'collapse':{'field':'v'},'aggs':{'a':{'terms':{'field':'v'}},'b':{'cardinality':{'field':'v'}}}}");
    assertThat(response.findValues("key")).hasSize(1);
    assertThat(response.at("/aggregations/b/value").asInt()).isEqualTo(1);
    assertThat(response.findValues("_id")).hasSize(1);
  }

  @Test
  void identicalDocValueFieldsCountOnce() throws IOException {
    SearchableShard shard = openShard("date");
    writeDocument(shard, 0, "'2027-01-04'");

    String entries = "{'field':'v','format':'yyyy'},".repeat(9) + "{'field':'v','format':'MM'}";
    assertThat(shard.search("{'docvalue_fields':[" + entries + "]}").findValue("fields"))
        .hasToString("{\"v\":[\"2027\",\"01\"]}");
  }

  @Test
  void longKeysStayExactBesideAFloat() throws IOException {
    List<SearchableShard> generations = List.of(openShard("long"), openShard("float"));
    writeDocument(generations.get(0), 0, "9007199254740993");
    writeDocument(generations.get(0), 1, "9223372036854775807");
    writeDocument(generations.get(1), 2, "2");

    JsonNode response =
        SearchableShard.searchNodes(List.of(generations), "{'aggs':{'a':{'terms':{'field':'v'}}}}");
    assertThat(response.findValuesAsString("key"))
        .containsExactly("2.0", "9007199254740993", "9223372036854775807");
  }

  @Test
  void readsAColumnWithItsLoggedType() throws IOException {
    SearchableShard shard = openShard("double");
    writeDocument(shard, 0, "2.5");
    IndexInfo diverged =
        shard.index().toBuilder()
            .setMappingVersion(9)
            .setMappingJson(formatMapping("long"))
            .build();
    JsonNode response =
        new SearchableShard(diverged, shard.engine())
            .search("{'aggs':{'a':{'sum':{'field':'v'}}}}");
    assertThat(response.at("/aggregations/a/value").asDouble()).isEqualTo(2.5);
  }

  private static List<String> readPages(
      Collection<List<SearchableShard>> nodes, String search, int documentCount)
      throws IOException {
    List<String> ids = new ArrayList<>();
    JsonNode hit =
        SearchableShard.searchNodes(nodes, "{'size':1," + search + "}").at("/hits/hits/0");
    while (!hit.isMissingNode() && ids.size() <= documentCount) {
      ids.add(hit.get("_id").asString());
      hit =
          SearchableShard.searchNodes(
                  nodes, "{'size':1,%s,'search_after':%s}".formatted(search, hit.get("sort")))
              .at("/hits/hits/0");
    }
    return ids;
  }

  private static List<Double> listNumbers(JsonNode response) {
    return Stream.of("_id", "key", "doc_count", "value")
        .flatMap(name -> response.findValuesAsString(name).stream())
        .map(Double::valueOf)
        .toList();
  }

  /** Includes neighbors that only some of the types can distinguish. */
  private static String generateValue(Random random, String type) {
    if (type.equals("absent") || random.nextInt(5) == 0) {
      return "null";
    }
    double[] values = {0.1, 0.1f, 1, 2, -3, 16_777_216, 16_777_217, 12_345_678_901.0};
    double value = values[random.nextInt(values.length)];
    return switch (type) {
      case "integer" -> Integer.toString((int) value);
      case "long" -> Long.toString((long) value);
      case "float" -> Double.toString((float) value);
      default -> Double.toString(value);
    };
  }

  private static void writeDocument(SearchableShard shard, int number, String value)
      throws IOException {
    shard.writeItems(
        List.of(
            InMemoryShard.createItem(
                WriteItem.Type.INDEX,
                Integer.toString(number),
                "{'n':%d,'v':%s}".formatted(number, value))));
  }

  private static String formatMapping(String type) {
    return InMemoryShard.toJson(
        "{'properties':{'n':{'type':'long'}%s}}"
            .formatted(type.equals("absent") ? "" : ",'v':{'type':'" + type + "'}"));
  }

  private SearchableShard openShard(String type) throws IOException {
    String name = "events-" + openShards.size();
    openShards.add(
        SearchableShard.open(
            directory.resolve(name),
            IndexInfo.newBuilder()
                .setUuid(openShards.size() + 1L)
                .setName(name)
                .setMappingVersion(1)
                .setMappingJson(formatMapping(type))
                .build()));
    return openShards.getLast();
  }

  @ParameterizedTest
  @CsvSource({
    "unsigned_long,desc,0", "unsigned_long,asc,18446744073709551615",
        "long,asc,9223372036854775807",
    "long,desc,-9223372036854775808", "integer,asc,2147483647", "long,desc,'[1,7]'"
  })
  void collapsedPagesSkipNoGroup(String type, String order, String value) throws IOException {
    SearchableShard shard = openShard(type);
    List<String> values = List.of(value, "null", "7");
    for (int number = 0; number < values.size(); number++) {
      writeDocument(shard, number, values.get(number));
    }
    String search = "'collapse':{'field':'v'},'sort':{'v':'" + order + "'}";

    assertThat(readPages(List.of(List.of(shard)), search, 3)).containsExactly("2", "0", "1");
    shard.engine().flush();
    assertThat(readPages(List.of(List.of(shard)), search, 3)).containsExactly("2", "0", "1");
  }

  @Test
  void collapsedPagesRefuseASubstituteThatCouldTieWithAGroup() throws IOException {
    SearchableShard shard = openShard("long");

    assertThatThrownBy(
            () ->
                shard.search(
                    "{'collapse':{'field':'v'},'sort':{'v':{'missing':5}},'search_after':[5]}"))
        .hasMessageContaining("[missing]");
  }

  @ParameterizedTest
  @CsvSource({
    "dd/MM/yyyy,04/01/2027,MM/dd/yyyy,01/04/2027",
    "epoch_second,1799020800,epoch_millis,1799020800000",
    "epoch_millis,1799020800000,epoch_second,1799020800"
  })
  void includeAndExcludeSelectADateInEveryGeneration(
      String oldFormat, String oldText, String newFormat, String newText) throws IOException {
    List<SearchableShard> generations =
        List.of(
            openShard("date','format':'" + oldFormat), openShard("date','format':'" + newFormat));
    writeDocument(generations.get(0), 0, "'" + oldText + "'");
    writeDocument(generations.get(1), 1, "'" + newText + "'");

    for (String text : List.of(oldText, newText)) {
      String body =
          "{'aggs':{'a':{'terms':{'field':'v','include':['%s']}},'b':{'terms':{'field':'v','exclude':['%<s']}}}}"
              .formatted(text);
      assertThat(
              SearchableShard.searchNodes(List.of(generations), body)
                  .findValuesAsString("doc_count"))
          .containsExactly("2");
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      value = {
        "keyword | ['a','b'] | keyword | 'b' | 'a' | [[0, 2], [1]]",
        "long | [9,3] | long | 9 | 3 | [[0, 2], [1]]",
        "double | 7 | keyword | '7' | '07' | [[0, 1], [2]]",
        "float | 1.1 | double | 1.1 | null | [[0], [1], [2]]",
        "float | 1.1 | keyword | 'a' | '1.1' | [[0, 2], [1]]",
        "absent | null | long | null | 3 | [[0, 1], [2]]"
      })
  void innerHitsAreTheDocumentsOfTheGroup(
      String oldType, String oldValue, String newType, String second, String third, String expected)
      throws IOException {
    List<SearchableShard> generations = List.of(openShard(oldType), openShard(newType));
    writeDocument(generations.get(0), 0, oldValue);
    writeDocument(generations.get(1), 1, second);
    writeDocument(generations.get(1), 2, third);

    JsonNode response =
        SearchableShard.searchNodes(
            List.of(generations),
            "{'sort':'n','collapse':{'field':'v','inner_hits':{'sort':'n'}}}");

    assertThat(
            response
                .at("/hits/hits")
                .valueStream()
                .map(hit -> hit.at("/inner_hits/v/hits/hits").findValuesAsString("_id"))
                .toList()
                .toString())
        .isEqualTo(expected);
  }
}
