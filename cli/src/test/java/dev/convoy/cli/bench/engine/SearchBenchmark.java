package dev.convoy.cli.bench.engine;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.convoy.cli.bench.workload.Schema;
import dev.convoy.cli.bench.workload.Search;
import dev.convoy.cli.bench.workload.Workload;
import dev.convoy.index.CompactionSpec;
import dev.convoy.index.ShardSnapshot;
import dev.convoy.index.ShardWriter;
import dev.convoy.index.search.PartialResult;
import dev.convoy.index.search.SearchExecution;
import dev.convoy.index.search.SearchRequest;
import dev.convoy.index.search.common.JsonOutput;
import dev.convoy.index.search.common.SearchBudget;
import dev.convoy.index.search.common.SearchResources;
import dev.convoy.model.ByteWriter;
import dev.convoy.model.Json;
import dev.convoy.model.RequestId;
import dev.convoy.model.WriteItem;
import dev.convoy.model.merge.MergeWriter;
import dev.convoy.model.proto.IndexInfo;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.zip.CRC32C;
import org.apache.lucene.util.IOUtils;
import picocli.CommandLine;
import picocli.CommandLine.Option;

/**
 * Measures the CPU time of parsing, executing and rendering searches of one stream, on one thread
 * and without a network. Equal checksums show that two versions gave the same responses.
 */
public final class SearchBenchmark implements Callable<Integer> {
  private static final SearchResources RESOURCES = SearchResources.createUnlimited();
  private static final int BULK_SIZE = 1000;
  private static final long END_MILLIS = 1_800_000_000_000L;

  @Option(names = "--events", description = "in all generations")
  int eventCount = 3_600_000;

  @Option(names = "--generations", description = "one hour each; the last keeps its memory tail")
  int generationCount = 1;

  @Option(names = "--schema")
  String schemaName = "freight";

  @Option(names = "--searches", description = "per round")
  int searchCount = 10_000;

  @Option(names = "--rounds", description = "the first ones warm the JVM up")
  int roundCount = 8;

  @Option(names = "--bodies", description = "a file with one search per line, in place of the mix")
  Path bodiesFile;

  @Option(names = "--seal", description = "seal every generation")
  boolean sealsGenerations;

  @Option(names = "--sort-field", description = "of the sealed files")
  String sortField;

  @Option(names = "--dir", required = true, description = "later runs reuse its segments")
  Path directory;

  private final List<Generation> newestFirst = new ArrayList<>();
  private final CRC32C checksum = new CRC32C();

  private record Generation(IndexInfo index, EngineCopy copy) {}

  public static void main(String[] arguments) {
    System.exit(new CommandLine(new SearchBenchmark()).execute(arguments));
  }

  @Override
  public Integer call() throws IOException {
    var workload =
        new Workload(
            new Workload.Parameters(
                Schema.forName(schemaName),
                1,
                "events",
                1,
                END_MILLIS,
                1,
                eventCount,
                Duration.ofHours(generationCount).toMillis(),
                false,
                0));
    try {
      for (int generation = 0; generation < generationCount; generation++) {
        newestFirst.addFirst(loadGeneration(workload, generation));
      }
      for (int round = 0; round < roundCount; round++) {
        if (bodiesFile == null) {
          runMix(workload, round);
        } else {
          runBodies();
        }
      }
    } finally {
      newestFirst.forEach(generation -> generation.copy.close());
    }
    return 0;
  }

  private Generation loadGeneration(Workload workload, int generation) throws IOException {
    IndexInfo index =
        IndexInfo.newBuilder()
            .setName("events-%06d".formatted(generation))
            .setShardCount(1)
            .setMappingVersion(1)
            .setMappingJson(workload.getParameters().schema().loadMappings().toString())
            .build();
    var copy = new EngineCopy(directory.resolve(index.getName()));
    ShardWriter writer = copy.engine().openWriter(1, 1);
    long end = (generation + 1L) * eventCount / generationCount;
    long start = (long) generation * eventCount / generationCount;
    for (long first = start + copy.engine().getAppliedEnd(); first < end; first += BULK_SIZE) {
      List<WriteItem> items = new ArrayList<>();
      for (long number = first; number < Math.min(end, first + BULK_SIZE); number++) {
        byte[] source = workload.encodeSource(number);
        items.add(
            new WriteItem(
                WriteItem.Type.CREATE, null, WriteItem.UNCONDITIONAL, 0, source, 0, source.length));
      }
      var prepared = (ShardWriter.Prepared) writer.prepare(new RequestId(1, first), items, index);
      if (copy.applyRecord(prepared.record())) {
        copy.flush();
        copy.merge();
      }
    }
    if (sealsGenerations && copy.engine().getHistoryStart() == 0) {
      copy.applyRecord(
          ((ShardWriter.Prepared) writer.prepareMerge(MergeWriter::putReset, index)).record());
      copy.engine().compact(new CompactionSpec(writer.getPreparedEnd(), sortField));
      System.out.printf(
          "sealed: %.2f B per event%n",
          (double) copy.engine().getStatistics().sizeBytes() / (end - start));
    } else if (generation < generationCount - 1) {
      copy.flush();
    }
    return new Generation(index, copy);
  }

  private void runMix(Workload workload, int round) throws IOException {
    Map<String, LongSummaryStatistics> nanosByType = new TreeMap<>();
    for (int number = round * searchCount; number < (round + 1) * searchCount; number++) {
      Search search = workload.createSearch(number, eventCount);
      long nanos = measureSearch(workload.formatSearchBody(search));
      for (String name : List.of("all", search.type().name())) {
        nanosByType.computeIfAbsent(name, _ -> new LongSummaryStatistics()).accept(nanos);
      }
    }
    nanosByType.forEach(
        (name, nanos) -> System.out.printf("%s %.0f, ", name, nanos.getAverage() / 1e3));
    System.out.printf("us per search; checksum %08x%n", checksum.getValue());
  }

  private void runBodies() throws IOException {
    for (String body : Files.readAllLines(bodiesFile)) {
      checksum.reset();
      long nanos = measureSearch(body);
      System.out.printf("%,10d us %08x %s%n", nanos / 1000, checksum.getValue(), body);
    }
  }

  /** Returns the CPU time in nanoseconds. */
  private long measureSearch(String body) throws IOException {
    byte[] bodyBytes = body.getBytes(UTF_8);
    long startNanos = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
    SearchRequest request = SearchRequest.parse(Json.MAPPER.readTree(bodyBytes), END_MILLIS, null);
    List<ShardSnapshot> snapshots = new ArrayList<>();
    try (var budget =
        new SearchBudget(
            RESOURCES, System.nanoTime() + Duration.ofMinutes(1).toNanos(), () -> false)) {
      var execution = new SearchExecution(request, budget);
      for (Generation generation : newestFirst) {
        snapshots.add(generation.copy.engine().acquireSnapshot());
        execution.searchShard(generation.index, snapshots.getLast());
      }
      PartialResult result = execution.finish();
      var output = new JsonOutput(result.hits().estimateBytes());
      output.getGenerator().writeStartObject();
      result.renderHits(output, request, false);
      result.renderAggregations(output, request, budget, false);
      ByteWriter response = output.finish();
      checksum.update(response.array(), 0, response.length());
    } finally {
      IOUtils.close(snapshots);
    }
    return ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - startNanos;
  }
}
