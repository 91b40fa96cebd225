package dev.convoy.index.search;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.management.ThreadMXBean;
import dev.convoy.index.ShardSnapshot;
import dev.convoy.index.mapping.Mapping;
import dev.convoy.index.search.common.CompilationAccount;
import dev.convoy.index.search.common.IdleCores;
import dev.convoy.index.search.common.SearchBudget;
import dev.convoy.index.search.common.SearchCache;
import dev.convoy.index.search.common.SearchResources;
import dev.convoy.index.write.InMemoryShard;
import dev.convoy.model.ErrorCode;
import dev.convoy.model.Json;
import dev.convoy.model.MemoryBudget;
import dev.convoy.model.WriteItem;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

/** Each step of a search that can grow draws on the request's heap and deadline while it does. */
final class SearchBudgetCoverageTest {
  private static final long HEAP_BYTES = 8 << 20;

  /** The searches of these tests would check their deadline less often without their long step. */
  private static final int MAX_CHECK_COUNT = 200;

  /** Formats 2,000 dates into 400 MB. */
  private static final String LONG_FORMAT = "yyyy\\u0027" + "x".repeat(200_000) + "\\u0027";

  private final MemoryBudget heap = new MemoryBudget("searches", HEAP_BYTES);
  private final SearchResources resources =
      new SearchResources(heap, new SearchCache(0), IdleCores.NONE, () -> {});
  private SearchableShard shard;

  @BeforeEach
  void openShard(@TempDir Path directory) throws IOException {
    shard = SearchableShard.open(directory);
  }

  @AfterEach
  void closeShard() throws IOException {
    shard.close();
    assertThat(heap.getUsedBytes()).isZero();
  }

  @Test
  void compilationIsRefusedBeforeItReachesTheLimitOfOneQuery() {
    String clause = "{'match':{'note':{'lenient':true,'query':'" + listWords(500) + "'}}}";
    assertExhaustsHeap(() -> search("{'query':{'bool':{'should':[" + repeat(clause, 100) + "]}}}"));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "{'aggs':{'kinds':{'filters':{'filters':[%s]}}}}",
        "{'query':{'bool':{'should':[%s]}}}"
      })
  void lenientClausesDoNotHideACancellation(String body) {
    String clause =
        "{'simple_query_string':{'query':'a* b* c* d*','fields':['count'],'lenient':true}}";
    SearchRequest request = parseRequest(body.formatted(repeat(clause, 1_000)));
    List<String> mappings = List.of(SearchableShard.INDEX.getMappingJson(), "{}");
    try (SearchBudget budget = createBudget(MAX_CHECK_COUNT)) {
      assertCancelled(() -> new SearchExecution(request, budget).prepareIndex(shard.index()));
      assertCancelled(
          () ->
              CompilationAccount.runCompilation(
                  budget, () -> FieldResolver.resolveMappings(request, mappings)));
    }
  }

  @Test
  void distinctMappingsAreChargedToTheSearch() {
    List<String> mappings = listMappings(400);
    SearchRequest request = parseRequest("{}");
    try (SearchBudget budget = createBudget(Integer.MAX_VALUE)) {
      assertExhaustsHeap(
          () ->
              CompilationAccount.runCompilation(
                  budget, () -> FieldResolver.resolveMappings(request, mappings)));
      assertThat(heap.getUsedBytes()).isZero();
      assertExhaustsHeap(() -> prepareIndices(mappings, budget));
    }
    assertThat(heap.getUsedBytes()).isZero();
  }

  /** The heap holds these mappings only if they share their fields, and then only once. */
  @Test
  void concurrentSearchesShareTheirMappings() {
    List<String> mappings = listMappings(168);
    try (SearchBudget second = createBudget(Integer.MAX_VALUE)) {
      try (SearchBudget first = createBudget(Integer.MAX_VALUE)) {
        prepareIndices(mappings, first);
        prepareIndices(mappings, second);
      }
      assertThat(heap.getUsedBytes()).isGreaterThan(HEAP_BYTES / 2);
    }
    assertThat(heap.getUsedBytes()).isZero();
  }

  @Test
  void mappingThatIsInUseOutlivesTheCache() {
    String json = "{\"_meta\":{\"tree\":[" + repeat("{}", 200_000) + "]}}";
    Mapping mapping = Mapping.parse(json);

    assertThat(mapping.estimateHeapBytes()).isGreaterThan(32 << 20);
    assertThat(Mapping.parse(json)).isSameAs(mapping);
  }

  @Test
  void shardIsSearchedAfterItsMappingWasCollected() throws IOException {
    writeDocuments(List.of("{'tag':'other'}"));
    try (ShardSnapshot snapshot = shard.engine().acquireSnapshot()) {
      ShardLayout layout = ShardLayout.getOrCreate(shard.index(), snapshot);
      Mapping expected = layout.getMapping(snapshot);
      layout.mappingReference().clear();

      assertThat(FieldResolver.getSearchMapping(shard.index(), snapshot)).isSameAs(expected);
    }
  }

  /** Returns mappings of 301 fields that differ in the last one. */
  private static List<String> listMappings(int count) {
    String fields =
        IntStream.range(0, 300).mapToObj("'f%d':{'type':'long'},"::formatted).collect(joining());
    return IntStream.range(0, count)
        .mapToObj(index -> "{'properties':{%s'own%d':{'type':'long'}}}".formatted(fields, index))
        .map(json -> json.replace('\'', '"'))
        .toList();
  }

  private void prepareIndices(List<String> mappings, SearchBudget budget) {
    var execution = new SearchExecution(parseRequest("{}"), budget);
    mappings.forEach(
        json -> execution.prepareIndex(shard.index().toBuilder().setMappingJson(json).build()));
  }

  @Test
  void fieldsOfOneHitAreChargedWhileTheyAreFormatted() throws IOException {
    writeDocuments(List.of("{'@timestamp':[" + repeat("1700000000000", 2_000) + "]}"));
    assertStopsFormatting(
        () -> search("{'fields':[{'field':'@timestamp','format':'" + LONG_FORMAT + "'}]}"));
  }

  @Test
  void keysOfTiedBucketsAreChargedWhileTheyAreFormatted() throws IOException {
    writeDocuments(List.of("{'@timestamp':1700000000000}", "{'@timestamp':1700120000000}"));
    assertStopsFormatting(
        () ->
            search(
                """
                {'aggs':{'lowest':{'min_bucket':{'buckets_path':'minutes>_count'}},
                'minutes':{'date_histogram':{'field':'@timestamp','fixed_interval':'1m','format':'%s'}}}}
                """
                    .formatted(LONG_FORMAT)));
  }

  @Test
  void largeIncludePatternsMatchWithoutATable() throws IOException {
    String prefix =
        IntStream.range(0, 900)
            .mapToObj(index -> Character.toString(0x4E00 + 2 * index))
            .collect(joining());
    String tag = prefix + "x".repeat(4_000);
    writeDocuments(List.of("{'tag':['other','" + tag + "','" + tag + "x']}"));

    JsonNode response =
        search("{'aggs':{'tags':{'terms':{'field':'tag','include':'" + prefix + "x{4000}'}}}}");

    assertThat(response.at("/aggregations/tags/buckets").findValuesAsString("key"))
        .containsExactly(tag);
  }

  @Test
  void includePatternsOfARequestShareItsHeap() throws IOException {
    writeDocuments(List.of("{'tag':'other'}"));
    String aggregations =
        IntStream.range(0, 200)
            .mapToObj("'a%d':{'terms':{'field':'tag','include':'abcdefghij{4000}'}}"::formatted)
            .collect(joining(","));
    assertExhaustsHeap(() -> search("{'aggs':{" + aggregations + "}}"));
  }

  @ParameterizedTest
  @ValueSource(strings = {"match_phrase", "match_phrase_prefix"})
  void sloppyPhraseIsCancelledWithinOneDocument(String type) throws IOException {
    writeDocuments(List.of("{'note':'" + "0 ".repeat(100_000) + "'}"));
    assertCancelled(
        () ->
            search(
                "{'query':{'%s':{'note':{'query':'0 0 0 0','slop':9}}}}".formatted(type),
                MAX_CHECK_COUNT));
  }

  @Test
  void hitsOfManyBucketsAreCancelledBetweenFetches() throws IOException {
    writeDocuments(List.of("{'count':1,'tag':['" + listWords(1_000).replace(" ", "','") + "']}"));
    assertCancelled(
        () ->
            search(
                """
                {'size':0,'aggs':{'tags':{'terms':{'field':'tag','size':1000},
                'aggs':{'latest':{'top_metrics':{'metrics':{'field':'count'},'sort':{'count':'desc'}}}}}}}
                """,
                MAX_CHECK_COUNT));
  }

  private JsonNode search(String body) throws IOException {
    return search(body, Integer.MAX_VALUE);
  }

  private JsonNode search(String body, int maxCheckCount) throws IOException {
    SearchRequest request = parseRequest(body);
    try (SearchBudget budget = createBudget(maxCheckCount);
        ShardSnapshot snapshot = shard.engine().acquireSnapshot()) {
      var execution = new SearchExecution(request, budget);
      execution.searchShard(shard.index(), snapshot);
      return SearchableShard.renderResult(
          request, PartialResult.merge(request, List.of(execution.finish())), budget);
    }
  }

  /** Returns a budget that is cancelled after {@code maxCheckCount} checks of its deadline. */
  private SearchBudget createBudget(int maxCheckCount) {
    var checkCount = new AtomicInteger();
    return new SearchBudget(
        resources,
        System.nanoTime() + TimeUnit.HOURS.toNanos(1),
        () -> checkCount.incrementAndGet() > maxCheckCount);
  }

  private void writeDocuments(List<String> sources) throws IOException {
    shard.writeItems(
        sources.stream()
            .map(
                source ->
                    InMemoryShard.createItem(
                        WriteItem.Type.INDEX, null, InMemoryShard.toJson(source)))
            .toList());
  }

  private static SearchRequest parseRequest(String body) {
    return SearchRequest.parse(
        Json.MAPPER.readTree(InMemoryShard.toJson(body)), SearchableShard.NOW_MILLIS, null);
  }

  private static String repeat(String element, int count) {
    return String.join(",", Collections.nCopies(count, element));
  }

  private static String listWords(int count) {
    return IntStream.range(0, count).mapToObj(index -> "w" + index).collect(joining(" "));
  }

  private static void assertExhaustsHeap(ThrowingCallable search) {
    assertThatThrownBy(search)
        .hasFieldOrPropertyWithValue("code", ErrorCode.SEARCH_MEMORY_EXHAUSTED);
  }

  private static void assertStopsFormatting(ThrowingCallable search) {
    var threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    long startBytes = threads.getCurrentThreadAllocatedBytes();
    assertExhaustsHeap(search);
    assertThat(threads.getCurrentThreadAllocatedBytes() - startBytes).isLessThan(20 * HEAP_BYTES);
  }

  private static void assertCancelled(ThrowingCallable search) {
    assertThatThrownBy(search).hasFieldOrPropertyWithValue("code", ErrorCode.SEARCH_CANCELLED);
  }
}
