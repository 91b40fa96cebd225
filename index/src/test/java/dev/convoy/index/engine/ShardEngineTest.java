package dev.convoy.index.engine;

import static dev.convoy.index.engine.LuceneOracle.assertMatchesModel;
import static dev.convoy.index.engine.RandomLog.SHARD_ID;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.convoy.index.ShardIndex;
import dev.convoy.index.ShardSnapshot;
import dev.convoy.index.ShardWriter;
import dev.convoy.index.engine.column.ColumnSet;
import dev.convoy.model.HistorySlice;
import dev.convoy.model.RecordBatch;
import dev.convoy.model.RequestId;
import dev.convoy.model.WriteItem;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.apache.lucene.index.IndexReader;
import org.apache.lucene.index.Term;
import org.apache.lucene.search.IndexSearcher;
import org.apache.lucene.search.PrefixQuery;
import org.apache.lucene.util.IORunnable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ShardEngineTest {
  @TempDir Path directory;

  @ParameterizedTest
  @ValueSource(longs = {0, 1, 2, 3})
  void tailsSegmentsAndMergesMatchIndexWriter(long seed) throws IOException {
    try (var log = new RandomLog(directory, seed)) {
      ShardEngine engine = log.getPrimary();
      for (int operationCount : new int[] {1, 130, 1200}) {
        log.appendOperations(operationCount);
        assertMatchesModel(engine, log);
        log.appendOperations(operationCount);
        assertMatchesModel(engine, log);
        engine.flush();
      }
      assertMatchesModel(engine, log);
      engine.forceMerge(1);
      assertThat(engine.getStatistics().segmentCount()).isOne();
      assertThat(engine.getStatistics().deletedCount()).isZero();
      log.appendOperations(100);
      assertMatchesModel(engine, log);
    }
  }

  @Test
  void forcedMergeIgnoresWritesThatFollowItsStart() throws Exception {
    try (var log = new RandomLog(directory, 2)) {
      ShardEngine engine = log.getPrimary();
      log.appendOperations(200);
      engine.forceMerge(1);
      var merge =
          new FutureTask<>(
              () -> {
                engine.forceMerge(1);
                return engine.getStatistics();
              });
      synchronized (engine.mergeLock) {
        long threadId = Thread.ofPlatform().start(merge).threadId();
        while (!engine
            .mergeLock
            .toString()
            .equals(ManagementFactory.getThreadMXBean().getThreadInfo(threadId).getLockName())) {
          Thread.sleep(1);
        }
        log.appendOperations(200);
        engine.flush();
      }
      assertThat(merge.get().segmentCount()).isEqualTo(2);
      assertThat(merge.get().deletedCount()).isPositive();
      assertMatchesModel(engine, log);
    }
  }

  @Test
  void snapshotIsUnchangedByLaterWritesMergesAndClose() throws IOException {
    var log = new RandomLog(directory, 7);
    log.appendOperations(300);
    log.getPrimary().flush();
    log.appendOperations(300);
    var documents = Map.copyOf(log.getLiveDocuments());
    try (ShardSnapshot snapshot = log.getPrimary().acquireSnapshot()) {
      log.appendOperations(1000);
      log.getPrimary().forceMerge(1);
      log.close();
      assertMatchesModel(snapshot, documents, log.getUsedIds());
    }
    assertThatThrownBy(log.getPrimary()::acquireSnapshot).hasMessageContaining("closed");
  }

  @Test
  void applyAndIndexBoundsTheBacklogOfTheNextSearch() throws IOException {
    try (var log = new RandomLog(directory.resolve("primary"), 2);
        var copy = ShardEngine.open(directory.resolve("copy"), SHARD_ID)) {
      log.appendOperations(3000);
      assertThat(log.getPrimary().getSearchBacklog()).isGreaterThanOrEqualTo(3000);
      List<RecordBatch> records = log.getRecords();
      copy.applyAndIndex(RecordBatch.concatenate(records.subList(0, records.size() / 2)));
      assertThat(copy.getSearchBacklog()).isZero();
      for (RecordBatch record : records.subList(records.size() / 2, records.size())) {
        copy.applyAndIndex(record);
        assertThat(copy.getSearchBacklog()).isLessThanOrEqualTo(256);
      }
      assertThat(copy.pollSearched()).isFalse();
      assertMatchesModel(copy, log);
      assertThat(copy.pollSearched()).isTrue();
      assertThat(copy.pollSearched()).isFalse();
    }
  }

  @Test
  void idsWithTheSameTermAreDifferentDocuments() throws IOException {
    assertThat(ColumnSet.computeIdTerm("id85616")).isEqualTo(ColumnSet.computeIdTerm("id1251081"));
    try (var log = new RandomLog(directory, 0)) {
      log.appendDocument("id85616");
      log.appendDocument("id1251081");
      assertMatchesModel(log.getPrimary(), log);
      log.getPrimary().flush();
      assertMatchesModel(log.getPrimary(), log);
    }
  }

  @Test
  void unindexedTailReportsTheHeapOfItsColumns() throws IOException {
    try (var log = new RandomLog(directory, 0)) {
      ShardEngine engine = log.getPrimary();
      log.appendOperations(3000);
      long reservedBytes = engine.getUnflushedBytes();
      engine.acquireSnapshot().close();
      assertThat(engine.getUnflushedBytes()).isLessThan(2 * reservedBytes);
    }
  }

  @Test
  void compressibleDocumentsFillATailByTheirDecodedSize() throws IOException {
    byte[] source =
        ("{\"text\":\"" + "abcdefghijklmnopqrstuvwxyz ".repeat(40_000) + "\"}")
            .getBytes(StandardCharsets.UTF_8);
    var item =
        new WriteItem(
            WriteItem.Type.INDEX, null, WriteItem.UNCONDITIONAL, 0, source, 0, source.length);
    try (var engine = ShardEngine.open(directory, SHARD_ID)) {
      ShardWriter writer = engine.openWriter(1, 1);
      for (int number = 0; number < 60; number++) {
        engine.apply(
            ((ShardWriter.Prepared)
                    writer.prepare(new RequestId(1, number), List.of(item), RandomLog.INDEX))
                .record());
      }
      assertThat(engine.shouldFlush()).isTrue();
      engine.flush();
      assertThat(engine.getStatistics().segmentCount()).isGreaterThan(1);
      assertThat(engine.getStatistics().documentCount()).isEqualTo(60);
    }
  }

  @Test
  void emptyShardCreatesNoFile() throws IOException {
    try (var engine = ShardEngine.open(directory.resolve("shard"), SHARD_ID);
        ShardSnapshot snapshot = engine.acquireSnapshot()) {
      engine.forceMerge(1);
      assertThat(snapshot.getReader().maxDoc()).isZero();
      assertThat(snapshot.getMapping()).isNull();
      assertThat(engine.acquireCommit()).isNull();
      assertThat(engine.readHistory(0, 100).digestBefore()).isZero();
      assertThat(engine.getUnflushedBytes()).isZero();
    }
    assertThat(directory).isEmptyDirectory();
  }

  @Test
  void historyReturnsVerbatimRecordsWithDigests() throws IOException {
    try (var log = new RandomLog(directory, 2)) {
      ShardEngine engine = log.getPrimary();
      for (int round = 0; round < 9; round++) {
        engine.flush();
        engine.merge();
        log.appendOperations(200);
      }
      assertThat(engine.getStatistics().segmentCount()).isLessThan(8);
      RecordBatch whole = RecordBatch.concatenate(log.getRecords());
      var random = new SplittableRandom(1);
      long digest = 0;
      for (RecordBatch record : log.getRecords()) {
        int maxBytes = random.nextInt(random.nextBoolean() ? 300 : 30_000);
        HistorySlice slice = engine.readHistory(record.firstSeqNo(), maxBytes);
        assertThat(slice.digestBefore()).isEqualTo(digest);
        assertThat(slice.batch().bytes())
            .isEqualTo(whole.slice(record.firstSeqNo(), slice.batch().end()).bytes())
            .hasSizeBetween(record.bytes().length, Math.max(maxBytes, record.bytes().length));
        if (record.operationCount() > 1) {
          assertThat(engine.readHistory(record.firstSeqNo() + 1, maxBytes)).isNull();
        }
        digest = record.extendDigest(digest);
      }
      assertThat(engine.readHistory(whole.end(), 1).digestBefore()).isEqualTo(digest);
      assertThat(engine.readHistory(whole.end() + 1, 1)).isNull();
    }
  }

  @Test
  void idleShardsAreUnloadedAndKeepTheirWriters() throws IOException {
    var resources = new EngineResources(/* loadedSegmentBytes= */ 0, Long.MAX_VALUE);
    try (var log = new RandomLog(ShardEngine.open(directory, SHARD_ID, resources), 3)) {
      log.appendOperations(200);
      log.getPrimary().flush();
      IndexReader loadedReader = getCachedReader(log.getPrimary());
      assertThat(getCachedReader(log.getPrimary())).isSameAs(loadedReader);
      try (var other = ShardEngine.open(directory.resolve("other"), SHARD_ID, resources)) {
        other.apply(log.getRecords().getFirst());
        assertThat(getCachedReader(log.getPrimary())).isNotSameAs(loadedReader);
        assertThat(other.getUnflushedBytes()).isPositive();
      }
      log.appendOperations(200);
      assertMatchesModel(log.getPrimary(), log);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 40, 150})
  void concurrentSnapshotsAreExactPrefixes(int recordsPerBatch) throws Exception {
    try (var log = new RandomLog(directory.resolve("primary"), 11);
        var copy = ShardEngine.open(directory.resolve("copy"), SHARD_ID);
        var executor = Executors.newCachedThreadPool()) {
      var liveCounts = new HashMap<>(Map.of(0L, 0));
      while (log.getPrimary().getAppliedEnd() < 6000) {
        log.appendOperations(1);
        liveCounts.put(log.getPrimary().getAppliedEnd(), log.getLiveDocuments().size());
      }
      var isDone = new AtomicBoolean();
      IORunnable search = () -> assertSnapshotIsConsistent(copy, liveCounts);
      List<Future<Object>> tasks =
          Stream.<IORunnable>of(copy::flush, copy::merge, search, search)
              .map(
                  task ->
                      executor.submit(
                          () -> {
                            while (!isDone.get()) {
                              task.run();
                              Thread.sleep(1);
                            }
                            return null;
                          }))
              .toList();
      try {
        for (List<RecordBatch> records :
            log.getRecords().stream().gather(Gatherers.windowFixed(recordsPerBatch)).toList()) {
          copy.applyAndIndex(RecordBatch.concatenate(records));
          search.run();
        }
      } finally {
        isDone.set(true);
      }
      for (Future<Object> task : tasks) {
        task.get();
      }
      assertMatchesModel(copy, log);
    }
  }

  private static IndexReader getCachedReader(ShardIndex engine) throws IOException {
    try (ShardSnapshot snapshot = engine.acquireSnapshot()) {
      return snapshot.getReader();
    }
  }

  private static void assertSnapshotIsConsistent(ShardIndex engine, Map<Long, Integer> liveCounts)
      throws IOException {
    long appliedEnd = engine.getAppliedEnd();
    try (ShardSnapshot snapshot = engine.acquireSnapshot()) {
      assertThat(snapshot.getEnd()).isGreaterThanOrEqualTo(appliedEnd);
      int count =
          new IndexSearcher(snapshot.getReader()).count(new PrefixQuery(new Term("tag", "tag")));
      assertThat(count)
          .isEqualTo(liveCounts.get(snapshot.getEnd()))
          .isEqualTo(snapshot.getReader().numDocs());
      assertThat(engine.readHistory(appliedEnd, 1000)).isNotNull();
    }
  }
}
