package dev.convoy.index.search;

import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.index.ShardSnapshot;
import dev.convoy.index.mapping.Mapping;
import dev.convoy.index.search.aggregation.ReferenceAggregator;
import dev.convoy.index.search.aggregator.ShardContext;
import dev.convoy.index.search.common.FieldLookup;
import dev.convoy.index.search.common.IdleCores;
import dev.convoy.index.search.common.JsonOutput;
import dev.convoy.index.search.common.SearchBudget;
import dev.convoy.index.search.common.SearchCache;
import dev.convoy.index.search.common.SearchResources;
import dev.convoy.index.search.hit.HitDecorator;
import dev.convoy.index.search.hit.HitQueue;
import dev.convoy.index.search.hit.TopHits;
import dev.convoy.index.search.query.QueryCompiler;
import dev.convoy.index.search.query.QuerySize;
import dev.convoy.index.search.query.SnapshotSearcher;
import dev.convoy.index.write.InMemoryShard;
import dev.convoy.model.ConvoyException;
import dev.convoy.model.Json;
import dev.convoy.model.MemoryBudget;
import dev.convoy.model.RecordBatch;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

/**
 * Random searches give the answers of {@link ReferenceAggregator} in every layout, with and without
 * caches and slices. {@code -Dseed=N} and {@code -Dcount=N} run other searches.
 */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
final class DifferentialSearchTest {
  private static final long SEED = Long.getLong("seed", 1);
  private static final int SEARCH_COUNT = Integer.getInteger("count", 60);

  /** Enough for slices, sampled hashes and rounded percentiles. */
  private static final int DOCUMENT_COUNT = 150_000;

  private static final int BATCH_SIZE = 5_000;

  private final ExecutorService threads = Executors.newCachedThreadPool();
  private final Map<String, SearchableShard> layouts = new LinkedHashMap<>();

  /** Lends any number of threads, and takes some of them back early. */
  private final IdleCores idleCores =
      new IdleCores() {
        @Override
        public boolean tryStartTask(Runnable task) {
          threads.execute(task);
          return true;
        }

        @Override
        public long getMinTaskNanos() {
          return 0;
        }

        @Override
        public boolean isOversubscribed() {
          return Thread.currentThread().threadId() % 3 == 0;
        }
      };

  private final SearchResources cachedAndSliced =
      createResources(Long.MAX_VALUE, 64 << 20, idleCores);

  /** With this little heap, nested aggregations take several passes. */
  private final SearchResources uncachedAndSerial = createResources(30 << 20, 0, IdleCores.NONE);

  @BeforeAll
  void writeShards(@TempDir Path directory) throws IOException {
    for (String name : List.of("segments and tail", "merged", "sealed", "sorted")) {
      layouts.put(
          name, SearchableShard.openWithMapping(directory.resolve(name), RandomSearches.MAPPING));
    }
    var generator = new RandomSearches(SEED, DOCUMENT_COUNT);
    SearchableShard written = layouts.get("segments and tail");
    for (int start = 0; start < DOCUMENT_COUNT; start += BATCH_SIZE) {
      // The first segment has no deletions.
      boolean deletes = start >= DOCUMENT_COUNT / 5;
      RecordBatch record =
          written.writeItems(
              IntStream.range(start, start + BATCH_SIZE)
                  .mapToObj(number -> generator.generateItem(number, deletes))
                  .toList());
      for (SearchableShard shard : List.copyOf(layouts.values()).subList(1, layouts.size())) {
        shard.engine().apply(record);
      }
      if (List.of(5, 8, 26, 27).contains(start / BATCH_SIZE)) {
        written.engine().flush();
      }
    }
    layouts.get("merged").engine().forceMerge(1);
    SealedSearchTest.sealShard(layouts.get("sealed"), null, false);
    SealedSearchTest.sealShard(layouts.get("sorted"), "user", false);
  }

  @AfterAll
  void closeShards() throws IOException {
    threads.shutdown();
    for (SearchableShard shard : layouts.values()) {
      shard.close();
    }
  }

  @Test
  void hitsAndCountsEqualThoseOfLucenesIterators() throws IOException {
    var generator = new RandomSearches(SEED + 1, DOCUMENT_COUNT);
    for (int i = 0; i < 3 * SEARCH_COUNT; i++) {
      assertLayoutsEqualReference(generator.generateHitSearch());
    }
  }

  @Test
  void prunedRankingsEqualThoseOfScoringEveryMatch() throws IOException {
    var generator = new RandomSearches(SEED + 4, DOCUMENT_COUNT);
    for (int i = 0; i < 3 * SEARCH_COUNT; i++) {
      assertLayoutsEqualReference(generator.generateRankingSearch());
    }
  }

  @Test
  void aggregationsEqualThoseOfBucketObjects() throws IOException {
    var generator = new RandomSearches(SEED + 2, DOCUMENT_COUNT);
    for (int i = 0; i < SEARCH_COUNT; i++) {
      assertLayoutsEqualReference(generator.generateAggregationSearch());
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "'terms':{'field':'kind'},'aggs':{'b':{'percentiles':{'field':'price'}},'c':{'cardinality':{'field':'user'}}}",
        "'terms':{'field':'tags','size':40},'aggs':{'b':{'terms':{'field':'user','size':3},'aggs':{'c':{'sum':{'field':'noise'}}}}}",
        "'terms':{'field':'user','size':30},'aggs':{'b':{'terms':{'field':'wide'}},'c':{'top_hits':{'sort':'price'}}}",
        "'date_histogram':{'field':'@timestamp','calendar_interval':'day','time_zone':'Europe/Rome'},'aggs':{'b':{'stats':{'field':'price'}}}",
        "'terms':{'field':'kind','missing':'none'}",
        "'percentiles':{'field':'wide'}",
        "'cardinality':{'field':'user'}",
        "'max':{'field':'price'}"
      })
  void aggregationOfAllDocumentsEqualsThatOfBucketObjects(String aggregation) throws IOException {
    assertLayoutsEqualReference("{'size':0,'aggs':{'a':{" + aggregation + "}}}");
  }

  /** The pairs of both levels take about 20 MB at once. */
  @Test
  void nestedTermsOfManyValuesFitASmallHeapWithAndWithoutSlices() throws IOException {
    String body =
        "{'size':0,'aggs':{'a':{'terms':{'field':'tags','size':40},'aggs':{'b':{'terms':{'field':'price','size':2,'shard_size':2,'order':{'m.sum':'desc'}},'aggs':{'m':{'stats':{'field':'status'}}}}}}}}";
    SearchableShard shard = layouts.get("merged");
    String expected = search(shard, body, cachedAndSliced);

    assertThat(search(shard, body, createResources(8 << 20, 0, IdleCores.NONE)))
        .isEqualTo(expected);
    assertThat(search(shard, body, createResources(8 << 20, 0, idleCores))).isEqualTo(expected);
  }

  @Test
  void cachedOrdinalsStayRightWhileSegmentsAreAddedAndMerged(@TempDir Path directory)
      throws IOException {
    var generator = new RandomSearches(SEED + 3, 20_000);
    SearchResources resources = createResources(Long.MAX_VALUE, 64 << 20, idleCores);
    try (var shard = SearchableShard.openWithMapping(directory, RandomSearches.MAPPING)) {
      for (int start = 0; start < 20_000; start += 500) {
        shard.writeItems(
            IntStream.range(start, start + 500)
                .mapToObj(number -> generator.generateItem(number, true))
                .toList());
        if (start % 1_500 == 0) {
          shard.engine().flush();
        }
        if (start % 7_000 == 6_500) {
          shard.engine().forceMerge(2);
        }
        for (String body :
            List.of(
                "{'size':0,'aggs':{'a':{'terms':{'field':'user','size':40,'shard_size':40,'order':{'_count':'asc'}}},'b':{'terms':{'field':'rare','order':{'_key':'desc'},'shard_size':10}},'c':{'cardinality':{'field':'user'}}}}",
                generator.generateAggregationSearch())) {
          assertThat(search(shard, body, resources))
              .as(body)
              .isEqualTo(searchReference(shard, body));
        }
      }
    }
  }

  @Test
  void finalResultsRenderLikeMergeableOnes() throws IOException {
    var generator = new RandomSearches(SEED + 5, DOCUMENT_COUNT);
    SearchableShard shard = layouts.get("segments and tail");
    for (int i = 0; i < SEARCH_COUNT; i++) {
      SearchRequest request =
          parseRequest("{'from':3," + generator.generateAggregationSearch().substring(1));
      List<JsonNode> responses = new ArrayList<>();
      for (boolean isFinal : List.of(true, false)) {
        try (ShardSnapshot snapshot = shard.engine().acquireSnapshot();
            SearchBudget budget = SearchableShard.createBudget()) {
          var execution = new SearchExecution(request, budget, isFinal);
          execution.searchShard(shard.index(), snapshot);
          responses.add(SearchableShard.renderResult(request, execution.finish(), budget));
        }
      }
      assertThat(responses.getFirst()).as(request.body().toString()).isEqualTo(responses.getLast());
    }
  }

  private void assertLayoutsEqualReference(String body) throws IOException {
    String expected = searchReference(layouts.get("merged"), body);
    for (Map.Entry<String, SearchableShard> layout : layouts.entrySet()) {
      for (SearchResources resources :
          List.of(uncachedAndSerial, cachedAndSliced, cachedAndSliced)) {
        assertThat(search(layout.getValue(), body, resources))
            .as("%s: %s", layout.getKey(), body)
            .isEqualTo(expected);
      }
    }
  }

  private static String search(SearchableShard shard, String body, SearchResources resources)
      throws IOException {
    SearchRequest request = parseRequest(body);
    try (ShardSnapshot snapshot = shard.engine().acquireSnapshot();
        var budget =
            new SearchBudget(
                resources, System.nanoTime() + TimeUnit.HOURS.toNanos(1), () -> false)) {
      var execution = new SearchExecution(request, budget);
      execution.searchShard(shard.index(), snapshot);
      return renderResult(request, execution.finish());
    } catch (ConvoyException error) {
      throw new AssertionError(body, error);
    }
  }

  private static String searchReference(SearchableShard shard, String body) throws IOException {
    SearchRequest request = parseRequest(body);
    try (ShardSnapshot snapshot = shard.engine().acquireSnapshot();
        SearchBudget budget = SearchableShard.createBudget()) {
      var lookup = new FieldLookup(Mapping.parse(shard.index().getMappingJson()), null);
      SearchPlan plan = SearchPlan.compile(request, lookup, new QuerySize());
      var context =
          new ShardContext(
              new SnapshotSearcher(snapshot, shard.index(), List.of(), budget),
              lookup,
              budget,
              List.of());
      List<ReferenceAggregator.Match> matches =
          ReferenceAggregator.findMatches(
              context.getSearcher(),
              QueryCompiler.compile(request.query(), lookup, request.nowMillis(), new QuerySize()));
      TopHits hits =
          ReferenceAggregator.collectHits(
                  request.hits(),
                  plan.hits(),
                  context,
                  request.hits().size() == 0 ? List.of() : matches)
              .fetchDocuments(
                  _ -> HitQueue.Source.create(context.getSearcher(), HitDecorator.NONE), budget);
      byte[] aggregations =
          ReferenceAggregator.aggregateMatches(request.aggregations(), context, matches);
      return renderResult(
          request,
          new PartialResult(
              hits, matches.size(), List.of(aggregations), lookup.getAggregatedFields()));
    }
  }

  /** Each shard result counts twice, so that the bounds of errors are rendered too. */
  private static String renderResult(SearchRequest request, PartialResult result) {
    var doubled = new ArrayList<>(result.shardAggregations());
    doubled.addAll(result.shardAggregations());
    var output = new JsonOutput(1);
    output.getGenerator().writeStartObject();
    result.renderHits(output, request, false);
    try (SearchBudget budget = SearchableShard.createBudget()) {
      new PartialResult(result.hits(), result.matchCount(), doubled, result.fields())
          .renderAggregations(output, request, budget, false);
      output.getGenerator().writeEndObject();
      return new String(output.finish().toByteArray(), StandardCharsets.UTF_8);
    }
  }

  private static SearchRequest parseRequest(String body) {
    return SearchRequest.parse(
        Json.MAPPER.readTree(InMemoryShard.toJson(body)), SearchableShard.NOW_MILLIS, null);
  }

  private static SearchResources createResources(long heapBytes, long cacheBytes, IdleCores cores) {
    return new SearchResources(
        new MemoryBudget("searches", heapBytes), new SearchCache(cacheBytes), cores, () -> {});
  }
}
