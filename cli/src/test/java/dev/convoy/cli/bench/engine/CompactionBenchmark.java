package dev.convoy.cli.bench.engine;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.convoy.cli.bench.workload.Schema;
import dev.convoy.cli.bench.workload.Workload;
import dev.convoy.index.CompactionSpec;
import dev.convoy.index.ShardStatistics;
import dev.convoy.index.ShardWriter;
import dev.convoy.model.RequestId;
import dev.convoy.model.WriteItem;
import dev.convoy.model.merge.MergeWriter;
import dev.convoy.model.proto.IndexInfo;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.stream.IntStream;
import org.apache.lucene.util.IOUtils;
import picocli.CommandLine;
import picocli.CommandLine.Option;

/**
 * Measures the CPU time of compacting one shard, and its size before and afterwards.
 * journal/compaction-engine.md has the command.
 */
public final class CompactionBenchmark implements Callable<Integer> {
  private static final int BULK_SIZE = 100;

  @Option(names = "--operations")
  int operationCount = 2_000_000;

  @Option(names = "--ids", description = "write this many ids repeatedly; 0 generates them")
  int idCount;

  @Option(names = "--updates", description = "change one field instead of replacing the document")
  boolean sendsUpdates;

  @Option(names = "--sort-field")
  String sortField;

  private final Schema schema = Schema.forName("freight");
  private final Workload workload =
      new Workload(
          new Workload.Parameters(schema, 1, "events", 1, 1_800_000_000_000L, 750, 0, 0, false, 0));

  public static void main(String[] arguments) {
    System.exit(new CommandLine(new CompactionBenchmark()).execute(arguments));
  }

  @Override
  public Integer call() throws IOException {
    for (int round = 0; round < 3; round++) {
      Path directory = Files.createTempDirectory("compaction-benchmark");
      try (var copy = new EngineCopy(directory)) {
        runRound(copy);
      } finally {
        IOUtils.rm(directory);
      }
    }
    return 0;
  }

  private void runRound(EngineCopy copy) throws IOException {
    IndexInfo index =
        IndexInfo.newBuilder()
            .setShardCount(1)
            .setMappingJson(schema.loadMappings().toString())
            .build();
    ShardWriter writer = copy.engine().openWriter(1, 1L << 50);
    for (int first = 0; first < operationCount; first += BULK_SIZE) {
      List<WriteItem> items =
          IntStream.range(first, first + BULK_SIZE).mapToObj(this::createItem).toList();
      if (copy.applyRecord(
          ((ShardWriter.Prepared) writer.prepare(new RequestId(1, first), items, index))
              .record())) {
        copy.flush();
        copy.merge();
      }
    }
    copy.applyRecord(
        ((ShardWriter.Prepared) writer.prepareMerge(MergeWriter::putReset, index)).record());
    copy.flush();
    ShardStatistics before = copy.engine().getStatistics();
    long startNanos = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
    copy.engine().compact(new CompactionSpec(writer.getPreparedEnd(), sortField));
    long cpuNanos = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - startNanos;
    System.out.printf(
        "%d documents: %.1f MB to %.1f MB, %.1f us/document%n",
        before.documentCount(),
        before.sizeBytes() / 1e6,
        copy.engine().getStatistics().sizeBytes() / 1e6,
        cpuNanos / 1e3 / before.documentCount());
  }

  private WriteItem createItem(int number) {
    boolean isRepeated = idCount > 0 && number >= idCount;
    String id =
        idCount == 0
            ? null
            : "id-" + (isRepeated ? new SplittableRandom(number).nextInt(idCount) : number);
    boolean isUpdate = isRepeated && sendsUpdates;
    byte[] source =
        isUpdate
            ? ("{\"doc\":{\"weight_kg\":" + number % 9973 + "}}").getBytes(UTF_8)
            : workload.encodeSource(number);
    return new WriteItem(
        isUpdate ? WriteItem.Type.UPDATE : WriteItem.Type.INDEX,
        id,
        WriteItem.UNCONDITIONAL,
        0,
        source,
        0,
        source.length);
  }
}
