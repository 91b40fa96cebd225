package dev.convoy.index.search;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import dev.convoy.index.engine.EngineResources;
import dev.convoy.index.engine.ShardEngine;
import dev.convoy.index.search.common.IdleCores;
import dev.convoy.index.search.common.SearchBudget;
import dev.convoy.index.search.common.SearchCache;
import dev.convoy.index.search.common.SearchResources;
import dev.convoy.index.write.InMemoryShard;
import dev.convoy.model.ByteReader;
import dev.convoy.model.ByteWriter;
import dev.convoy.model.ConvoyException;
import dev.convoy.model.ErrorCode;
import dev.convoy.model.Json;
import dev.convoy.model.MemoryBudget;
import dev.convoy.model.ShardId;
import dev.convoy.model.WriteItem;
import dev.convoy.model.proto.IndexInfo;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.apache.lucene.util.IOUtils;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Shards reuse their aggregations only while the answer is the same, and slices of shards change
 * none.
 */
final class ResultCacheTest {
  private static final long START_MILLIS = 1_000_000_000_000L;
  private static final int GENERATION_COUNT = 4;
  private static final int DOCUMENT_COUNT = 20_000;
  private static final String TAGS =
      "'aggs':{'t':{'terms':{'field':'tag'},'aggs':{'s':{'sum':{'field':'count'}}}}}";

  private final SearchCache cache = new SearchCache(16 << 20);
  private Runnable preemptionPoint = () -> {};
  private final List<SearchableShard> generations = new ArrayList<>();

  /** Runs each slice at once, so it takes all parts. */
  private final IdleCores idleCores =
      new IdleCores() {
        @Override
        public boolean tryStartTask(Runnable task) {
          CompletableFuture.runAsync(task, runnable -> Thread.ofPlatform().start(runnable)).join();
          return true;
        }

        @Override
        public boolean isOversubscribed() {
          return false;
        }
      };

  /** Generation g has the timestamps from {@code START_MILLIS + g * DOCUMENT_COUNT} on. */
  @BeforeEach
  void writeGenerations(@TempDir Path directory) throws IOException {
    var resources = new EngineResources(64 << 20, 64 << 20);
    resources.setErasureListener(cache::removeShard);
    for (int generation = 0; generation < GENERATION_COUNT; generation++) {
      IndexInfo index =
          SearchableShard.INDEX.toBuilder()
              .setUuid(generation + 1)
              .setName("events-" + generation)
              .build();
      var shard =
          new SearchableShard(
              index,
              ShardEngine.open(
                  directory.resolve(index.getName()), new ShardId(index.getUuid(), 0), resources));
      generations.add(shard);
      shard.writeItems(
          IntStream.range(generation * DOCUMENT_COUNT, (generation + 1) * DOCUMENT_COUNT)
              .mapToObj(
                  time ->
                      createItem(
                          time % 100 == 0 ? "d" + time : null,
                          "{'@timestamp':%d,'tag':'t%d','count':%d}"
                              .formatted(START_MILLIS + time, time % 7, time % 11)))
              .toList());
      shard.engine().flush();
    }
  }

  @AfterEach
  void closeGenerations() throws IOException {
    for (SearchableShard shard : generations) {
      shard.close();
    }
    assertThat(cache.getUsedBytes()).isZero();
  }

  @Test
  void slidingRangeAddsEntriesOnlyForTheGenerationThatItCuts() throws IOException {
    String body =
        "{'size':0,'query':{'range':{'@timestamp':{'gte':%1$d}}},'aggs':{'h':{'date_histogram':{'field':'@timestamp','fixed_interval':'5s','extended_bounds':{'min':%1$d}}}}}";
    assertCacheChangesNothing(body.formatted(START_MILLIS + 100));
    long firstBytes = cache.getUsedBytes();
    assertCacheChangesNothing(body.formatted(START_MILLIS + 200));
    long secondBytes = cache.getUsedBytes();
    assertCacheChangesNothing(body.formatted(START_MILLIS + 200));

    assertThat(secondBytes - firstBytes).isBetween(1L, firstBytes / (GENERATION_COUNT - 1));
    assertThat(cache.getUsedBytes()).isEqualTo(secondBytes);
  }

  @Test
  void requestsThatDifferShareNoEntry() throws IOException {
    for (String query :
        List.of(
            "{'match_all':{}}",
            "{'term':{'tag':'t1'}}",
            "{'term':{'tag':'t2'}}",
            "{'bool':{'must_not':{'term':{'tag':'t2'}}}}",
            "{'prefix':{'tag':'t2'}}",
            "{'prefix':{'tag':'t'}}",
            "{'ids':{'values':['d100']}}",
            "{'ids':{'values':['d200','d300']}}",
            "{'term':{'_index':'events-1'}}",
            "{'constant_score':{'filter':{'term':{'tag':'t1'}},'boost':2}}",
            "{'range':{'@timestamp':{'gte':1000000030000,'lt':1000000050000}}}",
            "{'range':{'@timestamp':{'gte':1000000030000,'lt':1000000050001}}}")) {
      for (String output :
          List.of(
              "'size':0," + TAGS,
              "'sort':{'@timestamp':'desc'}," + TAGS,
              TAGS,
              "'size':0,'aggs':{'h':{'top_hits':{}}}")) {
        assertCacheChangesNothing("{'query':%s,%s}".formatted(query, output));
      }
    }
  }

  @Test
  void slicesOfShardsFindTheSameHits() throws IOException {
    for (String output :
        List.of(
            "'sort':[{'count':'desc'},'tag'],'size':30",
            "'sort':{'count':'asc'},'from':50,'track_total_hits':15000",
            "'sort':'@timestamp','collapse':{'field':'tag'}",
            "'sort':{'_doc':'desc'},'track_total_hits':true",
            "'size':0,'track_total_hits':true")) {
      assertCacheChangesNothing("{'query':{'wildcard':{'tag':'*3'}},%s}".formatted(output));
      assertCacheChangesNothing("{'query':{'range':{'count':{'gt':2}}},%s}".formatted(output));
    }
  }

  @Test
  void shardWhoseSliceRunsOutOfHeapIsSearchedAgain() throws IOException {
    Thread searchingThread = Thread.currentThread();
    var checkCount = new AtomicInteger();
    preemptionPoint =
        () -> {
          if (!Thread.currentThread().equals(searchingThread)
              && checkCount.incrementAndGet() % 20 == 0) {
            throw new ConvoyException(ErrorCode.SEARCH_MEMORY_EXHAUSTED, "injected");
          }
        };

    assertCacheChangesNothing("{'sort':{'count':'desc'},'size':30," + TAGS + "}");
    assertThat(checkCount.get()).isGreaterThanOrEqualTo(20);
  }

  @Test
  void writesAndDeletionsAreVisibleAtOnce() throws IOException {
    String body = "{'size':0," + TAGS + "}";
    String before = assertCacheChangesNothing(body);
    generations
        .getFirst()
        .writeItems(List.of(InMemoryShard.createItem(WriteItem.Type.DELETE, "d100", "")));
    String afterDeletion = assertCacheChangesNothing(body);
    generations.getLast().writeItems(List.of(createItem(null, "{'tag':'t1'}")));
    generations.getLast().engine().flush();

    assertThat(List.of(before, afterDeletion, assertCacheChangesNothing(body)))
        .doesNotHaveDuplicates();
    assertCacheChangesNothing(
        "{'size':0,'query':{'range':{'@timestamp':{'gte':100000}}}," + TAGS + "}");
  }

  @Test
  void aggregationsThatReadTheClockAndUncachedRequestsLeaveNoEntry() throws IOException {
    assertCacheChangesNothing(
        "{'size':0,'aggs':{'r':{'date_range':{'field':'@timestamp','ranges':[{'to':'now-1h'}]}}}}");
    var _ = search("{'query':{'range':{'count':{'gt':3}}}," + TAGS + "}", false);
    var _ =
        search("{'size':0,'track_total_hits':true,'query':{'range':{'count':{'gt':3}}}}", false);

    assertThat(cache.getUsedBytes()).isZero();
  }

  @Test
  void compactionDropsTheShardsEntries() throws IOException {
    assertCacheChangesNothing(
        "{'size':0,'aggs':{'h':{'top_hits':{}},'c':{'cardinality':{'field':'tag'}}}}");
    assertThat(cache.getUsedBytes()).isPositive();
    for (SearchableShard shard : generations) {
      SealedSearchTest.sealShard(shard, null, false);
    }

    assertThat(cache.getUsedBytes()).isZero();
  }

  @Test
  void searchThatRacesWithACompactionLeavesNoEntry() throws IOException {
    var isFirstCheck = new AtomicBoolean(true);
    preemptionPoint =
        () -> {
          if (isFirstCheck.getAndSet(false)) {
            for (SearchableShard shard : generations) {
              assertThatCode(() -> SealedSearchTest.sealShard(shard, null, false))
                  .doesNotThrowAnyException();
            }
          }
        };
    String body = "{'size':0,'aggs':{'h':{'top_hits':{}},'c':{'cardinality':{'field':'tag'}}}}";

    String expected = search(body, true);
    assertThat(isFirstCheck).isFalse();
    assertThat(cache.getUsedBytes()).isZero();
    assertThat(search(body, true)).isEqualTo(expected);
    assertThat(cache.getUsedBytes()).isPositive();
  }

  private String assertCacheChangesNothing(String body) throws IOException {
    String expected = search(body, false);
    assertThat(List.of(search(body, true), search(body, true))).as(body).containsOnly(expected);
    return expected;
  }

  /** Only a search with the cache uses slices. */
  private String search(String body, boolean usesCache) throws IOException {
    var wire = new ByteWriter(1);
    SearchRequest.parse(
            Json.MAPPER.readTree(InMemoryShard.toJson(body)), SearchableShard.NOW_MILLIS, null)
        .withCache(usesCache)
        .writeTo(wire);
    SearchRequest request = SearchRequest.readFrom(new ByteReader(wire.toByteArray()));
    var resources =
        new SearchResources(
            new MemoryBudget("searches", 64 << 20),
            cache,
            usesCache ? idleCores : IdleCores.NONE,
            preemptionPoint);
    List<SearchExecution.Shard> shards = new ArrayList<>();
    try (var budget =
        new SearchBudget(resources, System.nanoTime() + TimeUnit.HOURS.toNanos(1), () -> false)) {
      for (SearchableShard shard : generations.reversed()) {
        shards.add(new SearchExecution.Shard(shard.index(), shard.engine().acquireSnapshot()));
      }
      var execution = new SearchExecution(request, budget);
      execution.searchShards(shards, shards.size());
      return SearchableShard.renderResult(request, execution.finish(), budget).toString();
    } finally {
      IOUtils.close(shards.stream().map(SearchExecution.Shard::snapshot).toList());
    }
  }

  private static WriteItem createItem(String id, String source) {
    return InMemoryShard.createItem(WriteItem.Type.INDEX, id, InMemoryShard.toJson(source));
  }
}
