package dev.convoy.cli.bench;

import dev.convoy.cli.bench.workload.Schema;
import dev.convoy.cli.bench.workload.Workload;
import dev.convoy.index.document.Operation;
import dev.convoy.index.document.OperationHeader;
import dev.convoy.index.document.RecordDecoder;
import dev.convoy.index.document.RecordEncoder;
import dev.convoy.index.packing.RecordPacker;
import dev.convoy.index.packing.RecordUnpacker;
import dev.convoy.model.ByteWriter;
import dev.convoy.model.RecordBatch;
import dev.convoy.model.RecordCursor;
import dev.convoy.model.RequestId;
import dev.convoy.model.proto.IndexInfo;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.UUID;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Measures packed records on one session, and checks that each is restored exactly.
 *
 * <p>Arguments: schema, minimum event bytes, whether events have UUIDs, shard count, events per
 * request, events per second, event count. Prints one line per pass.
 */
final class PackingBenchmark {
  private static final int PASS_COUNT = 5;
  private static final int FRAMES_PER_SECOND = 10;

  private final List<Map<Integer, RecordBatch>> frames = new ArrayList<>();
  private final Workload workload;
  private final IndexInfo index;
  private final boolean hasIds;
  private final RecordDecoder[] decoders;
  private final RecordEncoder[] encoders;

  private PackingBenchmark(
      Schema schema, int minEventBytes, boolean hasIds, int shardCount, int rate) {
    this.hasIds = hasIds;
    workload =
        new Workload(
            new Workload.Parameters(
                schema,
                7,
                "packing",
                shardCount,
                1_799_020_800_000L,
                rate,
                0,
                0,
                false,
                minEventBytes));
    index = IndexInfo.newBuilder().setMappingJson(schema.loadMappings().toString()).build();
    decoders =
        IntStream.range(0, shardCount)
            .mapToObj(_ -> new RecordDecoder())
            .toArray(RecordDecoder[]::new);
    encoders = Arrays.stream(decoders).map(RecordEncoder::new).toArray(RecordEncoder[]::new);
  }

  public static void main(String[] arguments) {
    int requestEvents = Integer.parseInt(arguments[4]);
    int rate = Integer.parseInt(arguments[5]);
    int requestCount = Integer.parseInt(arguments[6]) / requestEvents;
    var benchmark =
        new PackingBenchmark(
            Schema.forName(arguments[0]),
            Integer.parseInt(arguments[1]),
            Boolean.parseBoolean(arguments[2]),
            Integer.parseInt(arguments[3]),
            rate);
    for (int request = 0; request < requestCount; request++) {
      if (request % Math.ceilDiv(rate, FRAMES_PER_SECOND * requestEvents) == 0) {
        benchmark.frames.add(new TreeMap<>());
      }
      var requestId = new RequestId(request % 3 + 1, 100_000L + request);
      IntStream.range(request * requestEvents, (request + 1) * requestEvents)
          .boxed()
          .collect(Collectors.groupingBy(event -> benchmark.workload.getStreamIndex(event)))
          .forEach((shard, events) -> benchmark.addRecord(shard, requestId, events));
    }
    for (int pass = 0; pass < PASS_COUNT; pass++) {
      benchmark.measurePass((double) requestCount * requestEvents);
    }
  }

  private void addRecord(int shard, RequestId requestId, List<Integer> events) {
    long firstSeqNo = decoders[shard].getLineage().getEnd();
    long seqNo = firstSeqNo;
    RecordEncoder encoder = encoders[shard];
    var body = new ByteWriter(256);
    for (int event : events) {
      byte[] source = workload.encodeSource(event);
      String id = hasIds ? UUID.randomUUID().toString() : null;
      encoder.encodeOperation(
          seqNo++,
          new OperationHeader(Operation.Kind.INDEX, id, 1, Operation.NO_SEQ_NO, null),
          encoder.parseSource(source, 0, source.length, encoder.updateMapping(index), index),
          new byte[0],
          body);
    }
    RecordBatch record = RecordBatch.ofRecord(firstSeqNo, events.size(), 0, 0, requestId, body);
    RecordCursor cursor = record.openCursor();
    cursor.next();
    decoders[shard].scanRecord(cursor, _ -> {});
    frames
        .getLast()
        .merge(shard, record, (first, second) -> RecordBatch.concatenate(List.of(first, second)));
  }

  private void measurePass(double eventCount) {
    var packer = new RecordPacker();
    var unpacker = new RecordUnpacker();
    long recordBytes = 0;
    long packedBytes = 0;
    long packNanos = 0;
    long unpackNanos = 0;
    for (Map<Integer, RecordBatch> frame : frames) {
      long startNanos = getCpuNanos();
      if (packer.isFull()) {
        packer = packer.createSuccessor();
        unpacker = new RecordUnpacker();
      }
      for (var batch : frame.entrySet()) {
        packer.addBatch(batch.getValue().openCursor(), decoders[batch.getKey()]);
      }
      byte[] block = packer.finishBlock();
      long packedNanos = getCpuNanos();
      List<byte[]> restored = unpacker.readBlock(block, frame.size());
      unpackNanos += getCpuNanos() - packedNanos;
      packNanos += packedNanos - startNanos;
      packedBytes += block.length;
      recordBytes += restored.stream().mapToInt(bytes -> bytes.length).sum();
      if (!Arrays.deepEquals(
          restored.toArray(), frame.values().stream().map(RecordBatch::bytes).toArray())) {
        throw new IllegalStateException("a frame did not round-trip");
      }
    }
    System.out.printf(
        "per event: records %.1f B, packed %.1f B, pack %.2f us, unpack %.2f us%n",
        recordBytes / eventCount,
        packedBytes / eventCount,
        packNanos / 1e3 / eventCount,
        unpackNanos / 1e3 / eventCount);
  }

  private static long getCpuNanos() {
    return ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
  }
}
