package dev.convoy.index.search;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.within;

import dev.convoy.index.ShardSnapshot;
import dev.convoy.index.search.common.IdleCores;
import dev.convoy.index.search.common.SearchBudget;
import dev.convoy.index.search.common.SearchCache;
import dev.convoy.index.search.common.SearchResources;
import dev.convoy.index.search.hit.SourceFilter;
import dev.convoy.index.write.InMemoryShard;
import dev.convoy.model.Branch;
import dev.convoy.model.MemoryBudget;
import dev.convoy.model.WriteItem;
import dev.convoy.model.proto.IndexInfo;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tools.jackson.databind.JsonNode;

final class SearchExecutionTest {
  private SearchableShard shard;

  @BeforeEach
  void openShard(@TempDir Path directory) throws IOException {
    shard = SearchableShard.open(directory);
    shard.writeItems(
        List.of(
            createItem(
                "a",
                "{'@timestamp':'2027-01-04T11:50:00Z','tag':'red','count':1,'note':'seal broken at dock','location':[179,0]}"),
            createItem(
                "b",
                "{'@timestamp':'2027-01-03T23:30:00Z','tag':['Red','blue'],'count':2,'note':'dock seal','location':[0,0]}")));
    shard.engine().flush();
    shard.writeItems(List.of(createItem("c", "{'count':[3,9223372036854775807]}")));
  }

  @AfterEach
  void closeShard() throws IOException {
    shard.close();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      quoteCharacter = '`',
      textBlock =
          """
          a; 'query':{'term':{'tag':'red'}}
          ab; 'query':{'wildcard':{'tag':{'value':'r?D','case_insensitive':true}}}
          bc; 'query':{'range':{'count':{'gt':1.5,'lt':1e30}}}
          c; 'query':{'terms':{'count':[1.5,'9223372036854775807']}}
          a; 'query':{'range':{'@timestamp':{'gte':'now/d'}}}
          ab; 'query':{'range':{'@timestamp':{'gte':'now/d','time_zone':'Europe/Oslo'}}}
          b; 'query':{'range':{'@timestamp':{'lte':'2027-01-03'}}}
          ba; 'query':{'match':{'note':'SEAL dock'}}
          b; 'query':{'match_phrase':{'note':'dock seal'}}
          c; 'query':{'bool':{'must_not':{'exists':{'field':'note'}}}}
          b; 'query':{'query_string':{'query':'dock AND count:>1 -tag:green'}}
          ac; 'query':{'ids':{'values':['c','a','absent']}}
          a; 'query':{'geo_bounding_box':{'location':{'top_left':[170,1],'bottom_right':[-170,-1]}}}
          ba; 'sort':{'_geo_distance':{'location':[1,1]}},'size':2
          bc; 'query':{'query_string':{'query':'count:(2 OR 3 OR 4)'}}
          c; 'sort':'_doc','query':{'query_string':{'query':'count:2 count:3 count:9223372036854775807','minimum_should_match':2}}
          bac; 'sort':'tag'
          cab; 'sort':{'@timestamp':{'order':'desc','missing':'_first'}}
          bc; 'sort':{'@timestamp':'desc'},'search_after':['2027-01-04T11:50:00Z']
          """)
  void returnsHitsInOrder(String expectedIds, String options) throws IOException {
    assertThat(String.join("", shard.search("{" + options + "}").findValuesAsString("_id")))
        .isEqualTo(expectedIds);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      quoteCharacter = '`',
      textBlock =
          """
          [highlight_query]; 'highlight':{'highlight_query':{}}
          [span_term]; 'query':{'span_term':{'tag':'x'}}
          [max_expansions]; 'query':{'match':{'note':{'query':'x','fuzziness':1,'max_expansions':2}}}
          repetitions; 'query':{'regexp':{'tag':'(a{1000}){1000}'}}
          [id]; 'slice':{'id':2,'max':2}
          [doc]; 'aggs':{'a':{'terms':{'field':'tag'},'aggs':{'b':{'bucket_script':{'buckets_path':'_count','script':'doc[1]'}}}}}
          a condition; 'aggs':{'a':{'terms':{'field':'tag'},'aggs':{'b':{'bucket_selector':{'buckets_path':'_count','script':'1'}}}}}
          [script]; 'aggs':{'a':{'sum':{'script':'1'}}}
          [note]; 'aggs':{'a':{'terms':{'field':'note'}}}
          [count]; 'query':{'term':{'count':'1e999999999'}}
          [10000]; 'from':10000
          close each quote; 'query':{'query_string':{'query':'note:\\'dock'}}
          [65535]; 'aggs':{'a':{'date_histogram':{'field':'@timestamp','fixed_interval':'1ms'}}}
          """)
  void rejectsRequestAndNamesCause(String cause, String options) {
    assertRejected("{" + options + "}", cause);
  }

  @Test
  void regexpSeeksToEveryMatchingTerm() throws IOException {
    List<String> tags = IntStream.range(0, 3_000).mapToObj(number -> "t" + number * 7).toList();
    shard.writeItems(tags.stream().map(tag -> createItem(tag, "{'tag':'" + tag + "'}")).toList());
    for (int flushCount = 0; flushCount < 2; flushCount++) {
      for (String pattern : List.of("t[1-9][05]7.?", "t.?.?.?1", "t2099[0-9]", "t[02468]+", "u.")) {
        assertThat(
                shard
                    .search("{'query':{'regexp':{'tag':'" + pattern + "'}}}")
                    .at("/hits/total/value")
                    .asLong())
            .as(pattern)
            .isEqualTo(tags.stream().filter(tag -> tag.matches(pattern)).count());
      }
      shard.engine().flush();
    }
  }

  @Test
  void limitsClausesAndNesting() {
    String clauses = String.join(",", Collections.nCopies(600, "{'match_all':{}}"));
    assertRejected(
        "{'query':{'bool':{'must':[%s,{'bool':{'must':[%s]}}]}}}".formatted(clauses, clauses),
        "[1024]");
    assertRejected(
        "{'query':" + "{'bool':{'must':".repeat(40) + "[]" + "}}".repeat(40) + "}", "depth");
    assertRejected(
        "{'query':{'query_string':{'query':'" + "(".repeat(9_000) + "'}}}", "parentheses");
  }

  @Test
  void limitsTheSizeOfACompiledQuery() {
    for (String clause :
        List.of(
            "{'multi_match':{'type':'phrase','query':'" + "a ".repeat(1_000) + "'}}",
            "{'query_string':{'lenient':true,'query':'tag:*a??????????'}}")) {
      assertRejected(
          "{'query':{'bool':{'should':["
              + String.join(",", Collections.nCopies(1_000, clause))
              + "]}}}",
          "terms and patterns");
    }
  }

  @Test
  void calendarDayFollowsSummerTime() throws IOException {
    JsonNode response =
        shard.search(
            """
            {'query':{'match_none':{}},'aggs':{'days':{'date_histogram':{'field':'@timestamp',
            'calendar_interval':'day','time_zone':'Europe/Oslo',
            'extended_bounds':{'min':'2026-10-25','max':'2026-10-26'}}}}}
            """);
    assertThat(response.findValuesAsString("key_as_string"))
        .containsExactly("2026-10-25T00:00:00.000+02:00", "2026-10-26T00:00:00.000+01:00");
  }

  @Test
  void sumIsExactAndSketchesIgnoreDocumentOrder(@TempDir Path directory) throws IOException {
    var random = new Random(1);
    List<Double> weights = new ArrayList<>(List.of(1.7e308, 1.7e308, 1e-300, -1.7e308, -1.7e308));
    random.doubles(30_000, 0, 1_000).forEach(weights::add);
    List<WriteItem> items =
        weights.stream().map(weight -> createItem(null, "{'weight':" + weight + "}")).toList();
    String body =
        "{'size':0,'aggs':{'sum':{'sum':%1$s},'distinct':{'cardinality':%1$s},'ranks':{'percentiles':%1$s}}}"
            .formatted("{'field':'weight'}");
    shard.writeItems(items);
    JsonNode result = shard.search(body).get("aggregations");
    try (var reversed = SearchableShard.open(directory)) {
      reversed.writeItems(items.reversed());
      assertThat(reversed.search(body).get("aggregations")).hasToString(result.toString());
    }
    assertThat(result.at("/sum/value").asDouble())
        .isEqualTo(
            weights.stream()
                .map(BigDecimal::new)
                .reduce(BigDecimal.ZERO, BigDecimal::add)
                .doubleValue());
    assertThat(result.at("/distinct/value").asInt()).isCloseTo(weights.size(), within(1_200));
    assertThat(result.at("/ranks/values/50.0").asDouble())
        .isCloseTo(weights.stream().sorted().toList().get(weights.size() / 2), within(0.5));
  }

  @Test
  void filteredSourceKeepsTheTextOfNumbers() throws IOException {
    byte[] source =
        InMemoryShard.toJson("{'a':[1e9999999999,1.10,-0],'b':1e9999999999}").getBytes(UTF_8);
    var filter = new SourceFilter(true, List.of("a"), List.of());
    assertThat(filter.apply(new ShardSnapshot.StoredDocument("1", 0, 1, 1, source)).source())
        .asString(UTF_8)
        .isEqualTo("{\"a\":[1e9999999999,1.10,-0]}");
  }

  @Test
  void histogramCountsADocumentOnceInADayThatResumes() throws IOException {
    shard.writeItems(
        List.of(
            createItem(
                "d",
                "{'@timestamp':['2006-10-28T12:00Z','2006-10-29T02:30:30Z','2006-10-29T02:45Z']}")));
    JsonNode response =
        shard.search(
            "{'query':{'ids':{'values':'d'}},'aggs':{'a':{'date_histogram':{'field':'@timestamp',"
                + "'calendar_interval':'day','time_zone':'America/St_Johns'}}}}");
    assertThat(response.findValuesAsString("doc_count")).containsExactly("1", "1");
  }

  @Test
  void recordKeepsTheDateRulesOfItsFeatureLevel(@TempDir Path directory) throws IOException {
    IndexInfo index =
        shard.index().toBuilder()
            .setMappingJson(
                InMemoryShard.toJson("{'properties':{'at':{'type':'date','format':'YYYY-MM-dd'}}}"))
            .build();
    try (var upgraded = SearchableShard.open(directory, index)) {
      for (long incarnation : List.of(1L, Branch.MIN_INCARNATION)) {
        upgraded.writeItems(List.of(createItem(null, "{'at':'2024-06-15'}")), incarnation);
      }
      assertThat(
              upgraded
                  .search("{'aggs':{'a':{'terms':{'field':'at'}}}}")
                  .findValuesAsString("key_as_string"))
          .containsExactly("1970-06-15", "2024-06-15");
    }
  }

  @Test
  void sortsByTheExactSum() throws IOException {
    shard.writeItems(
        List.of(
            createItem("d", "{'count':[9007199254740992,1]}"),
            createItem("e", "{'count':[9007199254740992,0]}")));
    assertThat(shard.search("{'sort':{'count':{'mode':'sum'}}}").findValuesAsString("_id"))
        .containsExactly("a", "b", "e", "d", "c");
  }

  @Test
  void highlightsFieldsThatTheSourceFilterOmits() throws IOException {
    shard.writeItems(
        List.of(createItem("d", "{'note':['Door <open>. Seal intact.','dock','no door']}")));
    String body =
        "{'query':{'match':{'note':'door'}},'_source':false,"
            + "'highlight':{'encoder':'html','fields':{'n*':{'fragment_size':10},'count':{}}}}";
    assertThat(shard.search(body).findValue("highlight"))
        .hasToString("{\"note\":[\"<em>Door</em> &lt;open&gt;.\",\"no <em>door</em>\"]}");
  }

  @Test
  void memoryLimitRefusesRequestAndIsReleasedOnClose() {
    long deadlineNanos = System.nanoTime() + TimeUnit.HOURS.toNanos(1);
    var resources =
        new SearchResources(
            new MemoryBudget("searches", 3 << 20), new SearchCache(0), IdleCores.NONE, () -> {});
    for (int i = 0; i < 2; i++) {
      try (var budget = new SearchBudget(resources, deadlineNanos, () -> false)) {
        budget.reserveBytes(2 << 20);
        assertThatThrownBy(() -> budget.reserveBytes(2 << 20))
            .hasFieldOrPropertyWithValue("status", 429);
      }
    }
  }

  @Test
  void projectionRefusesOnlyAfterTheBudgetWasExhausted() {
    var memory = new MemoryBudget("searches", 32 << 20);
    var resources = new SearchResources(memory, new SearchCache(0), IdleCores.NONE, () -> {});
    try (var budget = new SearchBudget(resources, System.nanoTime(), () -> false)) {
      budget.checkProjection(1 << 20, 1, 33);
      assertThat(memory.tryReserve(33 << 20)).isFalse();

      assertThatThrownBy(() -> budget.checkProjection(1 << 20, 1, 33))
          .hasFieldOrPropertyWithValue("status", 429);
      budget.checkProjection(1 << 20, 1, 32);
    }
  }

  private void assertRejected(String body, String cause) {
    assertThatThrownBy(() -> shard.search(body))
        .hasFieldOrPropertyWithValue("status", 400)
        .hasMessageContaining(cause);
  }

  static WriteItem createItem(String id, String source) {
    return InMemoryShard.createItem(WriteItem.Type.INDEX, id, source);
  }
}
