package dev.convoy.cli.bench.engine;

import dev.convoy.index.ShardSnapshot;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.apache.lucene.index.Term;
import org.apache.lucene.util.IOConsumer;

/** Measures the time, heap, file descriptors and mappings that many idle shards take on Linux. */
final class IdleShardBenchmark {
  private final EngineCopy[] copies;
  private long baselineHeapBytes;

  IdleShardBenchmark(int shardCount) {
    copies = new EngineCopy[shardCount];
  }

  /** Each shard consists of hard links to {@code segmentFiles}. */
  void measureShards(Path directory, List<Path> segmentFiles) throws IOException {
    for (int shard = 0; shard < copies.length; shard++) {
      Path shardDirectory = Files.createDirectories(directory.resolve("idle-" + shard));
      for (Path file : segmentFiles) {
        Files.createLink(shardDirectory.resolve(file.getFileName()), file);
      }
    }
    baselineHeapBytes = measureHeapBytes();
    measureStep(
        "open", shard -> copies[shard] = new EngineCopy(directory.resolve("idle-" + shard)));
    measureStep("load", shard -> copies[shard].engine().getStatistics());
    measureStep("first term lookup", this::lookUpTerm);
    measureStep("second term lookup", this::lookUpTerm);
    measureStep(
        "first source",
        shard -> {
          try (ShardSnapshot snapshot = copies[shard].engine().acquireSnapshot()) {
            snapshot.readDocument(0);
          }
        });
    measureStep("close", shard -> copies[shard].close());
  }

  private void lookUpTerm(int shard) throws IOException {
    try (ShardSnapshot snapshot = copies[shard].engine().acquireSnapshot()) {
      snapshot.getReader().docFreq(new Term("shipment_id", "FF" + shard));
    }
  }

  private void measureStep(String name, IOConsumer<Integer> step) throws IOException {
    long start = System.nanoTime();
    for (int shard = 0; shard < copies.length; shard++) {
      step.accept(shard);
    }
    System.out.printf(
        "%s: %.1f us/shard, heap %d B/shard, %d descriptors, %d mappings%n",
        name,
        (System.nanoTime() - start) / 1e3 / copies.length,
        (measureHeapBytes() - baselineHeapBytes) / copies.length,
        Path.of("/proc/self/fd").toFile().list().length,
        Files.readAllLines(Path.of("/proc/self/maps")).size());
  }

  static long measureHeapBytes() {
    ManagementFactory.getMemoryMXBean().gc();
    return ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed();
  }
}
