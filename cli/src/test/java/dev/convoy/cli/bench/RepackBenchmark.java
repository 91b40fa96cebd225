package dev.convoy.cli.bench;

import dev.convoy.cli.bench.workload.Workload;
import dev.convoy.index.document.ColumnarRepacker;
import dev.convoy.index.document.CompressedBlock;
import dev.convoy.index.document.Operation;
import dev.convoy.index.document.OperationHeader;
import dev.convoy.index.document.RecordDecoder;
import dev.convoy.index.document.RecordEncoder;
import dev.convoy.model.ByteWriter;
import dev.convoy.model.RecordBatch;
import dev.convoy.model.RecordCursor;
import dev.convoy.model.RequestId;
import dev.convoy.model.proto.IndexInfo;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.TreeMap;

/**
 * Measures {@link ColumnarRepacker} on the frames that followers pull every 100 ms at 150,000
 * events per second, and checks that it restores them. Arguments: stream count, then connection
 * counts.
 */
final class RepackBenchmark {
  private static final int EVENT_COUNT = 3_000_000;
  private static final int EVENTS_PER_TICK = 15_000;
  private static final int BULK_SIZE = 1000;
  private static final OperationHeader HEADER =
      new OperationHeader(Operation.Kind.INDEX, null, 1, Operation.NO_SEQ_NO, null);

  private final RecordDecoder[] decoders;
  private final List<TreeMap<Integer, RecordBatch>> ticks = new ArrayList<>();

  private long forwardedCount;
  private long forwardedBytes;
  private long omittedBytes;
  private long encodingNanos;
  private long attemptCount;
  private long mismatchCount;

  private RepackBenchmark(int streamCount) {
    Workload workload = Workload.createFreight(1, streamCount, 10 * EVENTS_PER_TICK);
    String mapping = workload.getParameters().schema().loadMappings().toString();
    IndexInfo index = IndexInfo.newBuilder().setMappingJson(mapping).build();
    decoders = new RecordDecoder[streamCount];
    var encoders = new RecordEncoder[streamCount];
    Arrays.setAll(decoders, _ -> new RecordDecoder());
    Arrays.setAll(encoders, stream -> new RecordEncoder(decoders[stream]));
    long[] ends = new long[streamCount];
    var backups = new RecordEncoder[streamCount];
    Arrays.setAll(backups, stream -> new RecordEncoder(decoders[stream]));
    for (int first = 0; first < EVENT_COUNT; first += BULK_SIZE) {
      if (first % EVENTS_PER_TICK == 0) {
        ticks.add(new TreeMap<>());
      }
      long[] starts = ends.clone();
      var bodies = new TreeMap<Integer, ByteWriter>();
      var sources = new TreeMap<Integer, List<byte[]>>();
      for (int number = first; number < first + BULK_SIZE; number++) {
        int stream = workload.getStreamIndex(number);
        byte[] source = workload.encodeSource(number);
        sources.computeIfAbsent(stream, _ -> new ArrayList<>()).add(source);
        RecordEncoder encoder = encoders[stream];
        encoder.encodeOperation(
            ends[stream]++,
            HEADER,
            encoder.parseSource(source, 0, source.length, encoder.updateMapping(index), index),
            new byte[0],
            bodies.computeIfAbsent(stream, _ -> new ByteWriter(64)));
      }
      int bulk = first / BULK_SIZE;
      bodies.forEach(
          (stream, body) -> {
            int count = (int) (ends[stream] - starts[stream]);
            var requestId = new RequestId(1 + bulk % 3, bulk / 3);
            var record = RecordBatch.ofRecord(starts[stream], count, 1, 1, requestId, body);
            RecordCursor cursor = record.openCursor();
            cursor.next();
            decoders[stream].scanRecord(cursor, _ -> {});
            boolean hasDefinitions =
                decoders[stream].readDefinitions(starts[stream], ends[stream]).length > 0;
            boolean isForwarder = bulk % 3 == 0;
            forwardedBytes += isForwarder ? body.length() : 0;
            forwardedCount += isForwarder ? count : 0;
            if (hasDefinitions
                || (isForwarder
                    && !encodeAgain(
                        backups[stream], sources.get(stream), starts[stream], index, body))) {
              backups[stream] = new RecordEncoder(decoders[stream]);
            }
            ticks
                .getLast()
                .merge(
                    stream, record, (left, right) -> RecordBatch.concatenate(List.of(left, right)));
          });
    }
  }

  /** Returns whether the backup that forwarded {@code sources} derives the primary's body. */
  private boolean encodeAgain(
      RecordEncoder backup,
      List<byte[]> sources,
      long firstSeqNo,
      IndexInfo index,
      ByteWriter expected) {
    var body = new ByteWriter(expected.length());
    long start = getCpuNanos();
    long seqNo = firstSeqNo;
    for (byte[] source : sources) {
      var document =
          backup.parseSource(source, 0, source.length, backup.updateMapping(index), index);
      backup.encodeOperation(seqNo++, HEADER, document, new byte[0], body);
    }
    encodingNanos += getCpuNanos() - start;
    boolean isEqual = Arrays.equals(body.toByteArray(), expected.toByteArray());
    // The primary sends a checksum in place of the body.
    omittedBytes += (isEqual ? body.length() : 0) - Integer.BYTES;
    mismatchCount += isEqual ? 0 : 1;
    attemptCount++;
    return isEqual;
  }

  public static void main(String[] arguments) {
    var benchmark = new RepackBenchmark(Integer.parseInt(arguments[0]));
    System.out.printf(
        "per forwarded event: body %.1f B, omitted %.1f B, encoding %.2f us; %d of %d records differed%n",
        (double) benchmark.forwardedBytes / benchmark.forwardedCount,
        (double) benchmark.omittedBytes / benchmark.forwardedCount,
        benchmark.encodingNanos / 1e3 / benchmark.forwardedCount,
        benchmark.mismatchCount,
        benchmark.attemptCount);
    for (int pass = 0; pass < 3; pass++) {
      Arrays.stream(arguments).skip(1).map(Integer::parseInt).forEach(benchmark::measureFrames);
    }
  }

  private void measureFrames(int connectionCount) {
    long plainBytes = 0;
    long zstdBytes = 0;
    long packedBytes = 0;
    long packNanos = 0;
    long restoreNanos = 0;
    for (int connection = 0; connection < connectionCount; connection++) {
      var sender = new ColumnarRepacker();
      var receiver = new ColumnarRepacker();
      for (TreeMap<Integer, RecordBatch> tick : ticks) {
        var expected = new ArrayList<byte[]>();
        long start = getCpuNanos();
        for (int stream = connection; stream < decoders.length; stream += connectionCount) {
          if (tick.containsKey(stream)) {
            sender.addBatch(tick.get(stream), decoders[stream]);
            expected.add(tick.get(stream).bytes());
          }
        }
        byte[] frame = sender.finishFrame();
        long middle = getCpuNanos();
        List<byte[]> restored = frame.length == 0 ? List.of() : receiver.restoreFrame(frame);
        restoreNanos += getCpuNanos() - middle;
        packNanos += middle - start;
        if (!Arrays.deepEquals(restored.toArray(), expected.toArray())) {
          throw new IllegalStateException("connection " + connection + " changed a frame");
        }
        var plain = new ByteWriter(1024);
        expected.forEach(bytes -> plain.writeBytes(bytes, 0, bytes.length));
        var block = new ByteWriter(1024);
        CompressedBlock.writeTo(block, plain.array(), plain.length());
        plainBytes += plain.length();
        zstdBytes += block.length();
        packedBytes += frame.length;
      }
    }
    double count = EVENT_COUNT;
    System.out.printf(
        "%d connections: plain %.1f B, zstd %.1f B, columns %.1f B; pack %.2f us, restore %.2f us%n",
        connectionCount,
        plainBytes / count,
        zstdBytes / count,
        packedBytes / count,
        packNanos / count / 1e3,
        restoreNanos / count / 1e3);
  }

  private static long getCpuNanos() {
    return ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
  }
}
