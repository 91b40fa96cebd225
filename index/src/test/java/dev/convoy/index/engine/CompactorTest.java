package dev.convoy.index.engine;

import static dev.convoy.index.engine.RandomLog.SHARD_ID;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.convoy.index.CompactionSpec;
import dev.convoy.index.ShardWriter;
import dev.convoy.model.RequestId;
import dev.convoy.model.WriteItem;
import dev.convoy.model.merge.MergeWriter;
import dev.convoy.model.proto.IndexInfo;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

@Timeout(120)
class CompactorTest {
  private static final IndexInfo INDEX =
      RandomLog.INDEX.toBuilder().setMappingJson("{\"dynamic\":false}").build();

  /** The share of a 1 GiB heap. */
  private final EngineResources resources = new EngineResources(Long.MAX_VALUE, 100 << 20);

  @TempDir Path directory;

  @ParameterizedTest
  @CsvSource({"10, false, true", "1000000, false, false", "1000000, true, false"})
  void shardsWithLargeRowsAreSealedOneAtATime(
      int arrayLength, boolean hasSealedSource, boolean expectsOverlap) throws Exception {
    try (ShardEngine first = createShard("first", arrayLength, hasSealedSource);
        ShardEngine second = createShard("second", arrayLength, hasSealedSource)) {
      var firstRow = new CompletableFuture<Void>();
      var secondRow = new CompletableFuture<Void>();
      var released = new CompletableFuture<Void>();
      FutureTask<Void> firstTask = createTask(first, "first", firstRow, released);
      FutureTask<Void> secondTask = createTask(second, "second", secondRow, released);
      Thread.ofPlatform().start(firstTask);
      firstRow.get();
      Thread secondThread = Thread.ofPlatform().start(secondTask);
      if (expectsOverlap) {
        secondRow.get();
      }
      // It waits either for permits or at its first row.
      await()
          .forever()
          .until(() -> secondThread.getState() == Thread.State.WAITING || secondTask.isDone());
      boolean hasOverlapped = secondRow.isDone();
      released.complete(null);
      firstTask.get();
      secondTask.get();

      assertThat(hasOverlapped).isEqualTo(expectsOverlap);
    }
  }

  @Test
  @Timeout(120)
  void flushPassesALargeCompactionAndOneThatWaitsForIt() throws Exception {
    try (ShardEngine first = createShard("first", 1_000_000, false);
        ShardEngine second = createShard("second", 1_000_000, false)) {
      var firstRow = new CompletableFuture<Void>();
      var released = new CompletableFuture<Void>();
      FutureTask<Void> firstTask = createTask(first, "first", firstRow, released);
      FutureTask<Void> secondTask =
          createTask(second, "second", new CompletableFuture<>(), released);
      Thread.ofPlatform().start(firstTask);
      firstRow.get();
      Thread secondThread = Thread.ofPlatform().start(secondTask);
      await().forever().until(() -> secondThread.getState() == Thread.State.WAITING);
      var flush = new FutureTask<>(() -> createShard("third", 10, false));
      Thread.ofPlatform().start(flush);
      try (ShardEngine third = flush.get()) {
        assertThat(third.getFlushedEnd()).isPositive();
      } finally {
        released.complete(null);
      }
      firstTask.get();
      secondTask.get();
    }
  }

  private FutureTask<Void> createTask(
      ShardEngine engine,
      String name,
      CompletableFuture<Void> reachedRow,
      CompletableFuture<Void> released) {
    long end = engine.getAppliedEnd();
    return new FutureTask<>(
        () -> {
          ShardCapture capture = engine.readShard(shard -> shard.captureReset(end));
          Runnable beforeRow =
              () -> {
                reachedRow.complete(null);
                released.join();
              };
          try (var files = new PrefixFiles(directory.resolve(name), end)) {
            new Compactor(SHARD_ID, capture, createSpec(end), resources, beforeRow)
                .writeFiles(files);
          }
          return null;
        });
  }

  private ShardEngine createShard(String name, int arrayLength, boolean hasSealedSource)
      throws IOException {
    ShardEngine engine = ShardEngine.open(directory.resolve(name), SHARD_ID, resources);
    appendDocumentAndReset(engine, "{\"samples\":[" + "1,".repeat(arrayLength) + "1]}");
    if (hasSealedSource) {
      engine.compact(createSpec(engine.getAppliedEnd()));
      appendDocumentAndReset(engine, "{}");
    }
    return engine;
  }

  private static void appendDocumentAndReset(ShardEngine engine, String source) throws IOException {
    byte[] bytes = source.getBytes(UTF_8);
    var item = new WriteItem(WriteItem.Type.INDEX, null, -1, -1, bytes, 0, bytes.length);
    ShardWriter writer = engine.openWriter(1, 1);
    var requestId = new RequestId(1, engine.getAppliedEnd() + 1);
    engine.apply(((ShardWriter.Prepared) writer.prepare(requestId, List.of(item), INDEX)).record());
    engine.apply(
        ((ShardWriter.Prepared) writer.prepareMerge(MergeWriter::putReset, INDEX)).record());
    engine.flush();
  }

  private static CompactionSpec createSpec(long end) {
    return new CompactionSpec(end, null);
  }
}
