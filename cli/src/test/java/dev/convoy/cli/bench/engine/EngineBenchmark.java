package dev.convoy.cli.bench.engine;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.convoy.cli.bench.workload.Schema;
import dev.convoy.cli.bench.workload.Workload;
import dev.convoy.index.ShardWriter;
import dev.convoy.model.Json;
import dev.convoy.model.RecordBatch;
import dev.convoy.model.RequestId;
import dev.convoy.model.WriteItem;
import dev.convoy.model.proto.IndexInfo;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import org.apache.lucene.util.IORunnable;
import org.apache.lucene.util.IOUtils;
import picocli.CommandLine;
import picocli.CommandLine.Option;

/**
 * Measures one copy's CPU and disk cost per event on one thread, without a network. Bulks of 1,000
 * events are spread over the streams by Zipf. journal/memory-tail.md has the command.
 */
public final class EngineBenchmark implements Callable<Integer> {
  private static final int BULK_SIZE = 1000;
  private static final int EVENTS_PER_SECOND = 300_000;

  @Option(names = "--events")
  int eventCount = 6_000_000;

  @Option(names = "--streams")
  int streamCount = 400;

  @Option(names = "--rounds", description = "the first one warms the JVM up")
  int roundCount = 4;

  @Option(names = "--schema")
  String schemaName = "freight";

  @Option(names = "--client-ids")
  boolean hasClientIds;

  @Option(names = "--event-bytes")
  int minEventBytes;

  @Option(names = "--text-file", description = "extend events with this text, read cyclically")
  Path textFile;

  @Option(names = "--events-per-snapshot", description = "0 for a copy that is never searched")
  int eventsPerSnapshot;

  @Option(names = "--lucene", description = "measure an alternative in place of the engine")
  LuceneCopy.Variant luceneVariant;

  @Option(names = "--idle-shards", description = "then open this many clones of the first stream")
  int idleShardCount;

  private String text;
  private int textOffset;

  private record ShardRecord(int stream, RecordBatch record) {}

  public static void main(String[] arguments) {
    System.exit(new CommandLine(new EngineBenchmark()).execute(arguments));
  }

  @Override
  public Integer call() throws IOException {
    Path directory = Files.createTempDirectory("engine-benchmark");
    try {
      List<ShardRecord> log = prepareLog(directory);
      long byteCount = log.stream().mapToLong(entry -> entry.record.bytes().length).sum();
      System.out.printf(
          "log: %.1f B/event, %.1f events/record%n",
          (double) byteCount / eventCount, (double) eventCount / log.size());
      for (int round = 0; round < roundCount; round++) {
        IOUtils.rm(directory);
        runRound(log, directory);
      }
      if (luceneVariant == null) {
        measureTailHeap(log, directory);
      }
      if (idleShardCount > 0) {
        try (Stream<Path> files = Files.list(directory.resolve("copy-0"))) {
          new IdleShardBenchmark(idleShardCount).measureShards(directory, files.toList());
        }
      }
    } finally {
      IOUtils.rm(directory);
    }
    return 0;
  }

  private List<ShardRecord> prepareLog(Path directory) throws IOException {
    Schema schema = Schema.forName(schemaName);
    var workload =
        new Workload(
            new Workload.Parameters(
                schema,
                1,
                "events",
                streamCount,
                1_800_000_000_000L,
                EVENTS_PER_SECOND,
                0,
                0,
                false,
                textFile == null ? minEventBytes : 0));
    text = textFile == null ? null : new String(Files.readAllBytes(textFile), UTF_8);
    IndexInfo index =
        IndexInfo.newBuilder()
            .setShardCount(1)
            .setMappingVersion(1)
            .setMappingJson(schema.loadMappings().toString())
            .build();
    var primaries = new EngineCopy[streamCount];
    var writers = new ShardWriter[streamCount];
    for (int stream = 0; stream < streamCount; stream++) {
      primaries[stream] = new EngineCopy(directory.resolve("primary-" + stream));
      writers[stream] = primaries[stream].engine().openWriter(1, 1);
    }
    var log = new ArrayList<ShardRecord>();
    long prepareNanos = 0;
    for (int first = 0; first < eventCount; first += BULK_SIZE) {
      for (var entry : createBulk(workload, first).entrySet()) {
        long start = System.nanoTime();
        var prepared =
            (ShardWriter.Prepared)
                writers[entry.getKey()].prepare(
                    new RequestId(1, first / BULK_SIZE), entry.getValue(), index);
        prepareNanos += System.nanoTime() - start;
        log.add(new ShardRecord(entry.getKey(), prepared.record()));
        EngineCopy primary = primaries[entry.getKey()];
        if (primary.applyRecord(prepared.record())) {
          primary.flush();
          primary.merge();
        }
      }
    }
    System.out.printf("prepare, with id lookups: %.2f us/event%n", prepareNanos / 1e3 / eventCount);
    IOUtils.close(primaries);
    return log;
  }

  private Map<Integer, List<WriteItem>> createBulk(Workload workload, int firstEventNumber) {
    var random = new SplittableRandom(firstEventNumber);
    var items = new HashMap<Integer, List<WriteItem>>();
    for (int number = firstEventNumber;
        number < Math.min(eventCount, firstEventNumber + BULK_SIZE);
        number++) {
      byte[] source = workload.encodeSource(number);
      source = text == null ? source : appendText(source);
      String id = hasClientIds ? new UUID(random.nextLong(), random.nextLong()).toString() : null;
      items
          .computeIfAbsent(workload.getStreamIndex(number), _ -> new ArrayList<>())
          .add(
              new WriteItem(
                  WriteItem.Type.CREATE, id, WriteItem.UNCONDITIONAL, 0, source, 0, source.length));
    }
    return items;
  }

  private byte[] appendText(byte[] source) {
    int length = minEventBytes - source.length;
    int start = textOffset + length > text.length() ? 0 : textOffset;
    textOffset = start + length;
    String details = Json.MAPPER.writeValueAsString(text.substring(start, textOffset));
    return (new String(source, 0, source.length - 1, UTF_8) + ",\"details\":" + details + "}")
        .getBytes(UTF_8);
  }

  private void runRound(List<ShardRecord> log, Path directory) throws IOException {
    var copies = new MeasuredCopy[streamCount];
    for (int stream = 0; stream < streamCount; stream++) {
      Path path = directory.resolve("copy-" + stream);
      copies[stream] =
          luceneVariant == null ? new EngineCopy(path) : new LuceneCopy(path, luceneVariant);
    }
    var random = new SplittableRandom(2);
    long[] refreshSeconds = new long[streamCount];
    long processStart = getProcessCpuNanos();
    long threadStart = getThreadCpuNanos();
    long flushNanos = 0;
    long mergeNanos = 0;
    long appliedCount = 0;
    for (ShardRecord entry : log) {
      MeasuredCopy copy = copies[entry.stream];
      if (copy.applyRecord(entry.record)) {
        flushNanos += measureCpuNanos(copy::flush);
        mergeNanos += measureCpuNanos(copy::merge);
      }
      appliedCount += entry.record.operationCount();
      // Lucene refreshes at most once per nominal second; the engine does so for every search.
      if (eventsPerSnapshot > 0
          && random.nextInt(eventsPerSnapshot) < entry.record.operationCount()
          && (luceneVariant == null
              || refreshSeconds[entry.stream] < appliedCount / EVENTS_PER_SECOND)) {
        refreshSeconds[entry.stream] = appliedCount / EVENTS_PER_SECOND;
        copy.countVisibleDocuments();
      }
    }
    long documentCount = 0;
    for (MeasuredCopy copy : copies) {
      flushNanos += measureCpuNanos(copy::flush);
      documentCount += copy.countVisibleDocuments();
      copy.close();
    }
    if (documentCount != eventCount) {
      throw new IllegalStateException("found " + documentCount + " of " + eventCount + " events");
    }
    double scale = 1e-3 / eventCount;
    System.out.printf(
        "us/event: process %.2f, apply and snapshots %.2f, flush %.2f, merge %.2f; disk %.1f B/event%n",
        (getProcessCpuNanos() - processStart) * scale,
        (getThreadCpuNanos() - threadStart - flushNanos - mergeNanos) * scale,
        flushNanos * scale,
        mergeNanos * scale,
        (double) sumFileSizes(directory) / eventCount);
  }

  /** Measures the live heap of tails that are filled up to their first flush, then indexed. */
  private void measureTailHeap(List<ShardRecord> log, Path directory) throws IOException {
    long baselineBytes = IdleShardBenchmark.measureHeapBytes();
    var copies = new EngineCopy[streamCount];
    for (int stream = 0; stream < streamCount; stream++) {
      copies[stream] = new EngineCopy(directory.resolve("tail-" + stream));
    }
    for (ShardRecord entry : log) {
      if (!copies[entry.stream].engine().shouldFlush()) {
        copies[entry.stream].applyRecord(entry.record);
      }
    }
    long documentCount = 0;
    long reportedBytes = 0;
    for (EngineCopy copy : copies) {
      documentCount += copy.countVisibleDocuments();
      reportedBytes += copy.engine().getUnflushedBytes();
    }
    System.out.printf(
        "tail heap: %d B/event live, %d reported; %d records offered%n",
        (IdleShardBenchmark.measureHeapBytes() - baselineBytes) / documentCount,
        reportedBytes / documentCount,
        log.size());

    IOUtils.close(copies);
  }

  private static long sumFileSizes(Path directory) throws IOException {
    try (Stream<Path> files = Files.walk(directory)) {
      return files.filter(Files::isRegularFile).mapToLong(file -> file.toFile().length()).sum();
    }
  }

  private static long measureCpuNanos(IORunnable action) throws IOException {
    long start = getThreadCpuNanos();
    action.run();
    return getThreadCpuNanos() - start;
  }

  private static long getThreadCpuNanos() {
    return ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
  }

  private static long getProcessCpuNanos() {
    return ProcessHandle.current().info().totalCpuDuration().orElseThrow().toNanos();
  }
}
