package dev.convoy.cli.bench;

import com.github.luben.zstd.ZstdCompressCtx;
import com.github.luben.zstd.ZstdDictTrainer;
import dev.convoy.cli.bench.workload.Schema;
import dev.convoy.cli.bench.workload.Workload;
import dev.convoy.index.document.FieldVisitor;
import dev.convoy.index.document.Operation;
import dev.convoy.index.document.OperationHeader;
import dev.convoy.index.document.RecordDecoder;
import dev.convoy.index.document.RecordEncoder;
import dev.convoy.index.mapping.MappedField;
import dev.convoy.model.ByteWriter;
import dev.convoy.model.Json;
import dev.convoy.model.RecordBatch;
import dev.convoy.model.RecordCursor;
import dev.convoy.model.RequestId;
import dev.convoy.model.proto.IndexInfo;
import java.lang.management.ManagementFactory;
import java.util.Arrays;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;

/**
 * Measures the record codec on one-event records, learning included, beside zstd and Jackson.
 *
 * <p>Arguments: schema, minimum event bytes, shard count, event count. Prints one line per pass.
 */
final class CodecBenchmark implements FieldVisitor {
  private static final int PASS_COUNT = 5;
  private static final OperationHeader HEADER =
      new OperationHeader(Operation.Kind.INDEX, null, 1, Operation.NO_SEQ_NO, null);

  private final IndexInfo index;
  private final int shardCount;
  private final int[] shards;
  private final byte[][] sources;
  private long checksum;

  private CodecBenchmark(Schema schema, int minEventBytes, int shardCount, int eventCount) {
    Workload workload = createWorkload(schema, minEventBytes, shardCount, eventCount);
    this.index = IndexInfo.newBuilder().setMappingJson(schema.loadMappings().toString()).build();
    this.shardCount = shardCount;
    this.shards = IntStream.range(0, eventCount).map(workload::getStreamIndex).toArray();
    this.sources =
        IntStream.range(0, eventCount).mapToObj(workload::encodeSource).toArray(byte[][]::new);
  }

  public static void main(String[] arguments) {
    var benchmark =
        new CodecBenchmark(
            Schema.forName(arguments[0]),
            Integer.parseInt(arguments[1]),
            Integer.parseInt(arguments[2]),
            Integer.parseInt(arguments[3]));
    for (int pass = 0; pass < PASS_COUNT; pass++) {
      benchmark.measureCodec();
    }
    benchmark.measureAlternatives();
  }

  static Workload createWorkload(Schema schema, int minEventBytes, int shardCount, int eventCount) {
    // The events span one hour, like a backing index.
    return new Workload(
        new Workload.Parameters(
            schema,
            1,
            "codec",
            shardCount,
            1_799_020_800_000L,
            eventCount / 3600.0,
            0,
            0,
            false,
            minEventBytes));
  }

  private void measureCodec() {
    var decoders = new RecordDecoder[shardCount];
    var encoders = new RecordEncoder[shardCount];
    Arrays.setAll(decoders, _ -> new RecordDecoder());
    Arrays.setAll(encoders, shard -> new RecordEncoder(decoders[shard]));
    long[] ends = new long[shardCount];
    var records = new RecordBatch[sources.length];
    printCpuTime(
        "encode",
        event ->
            records[event] =
                encodeRecord(
                    encoders[shards[event]], index, ends[shards[event]]++, sources[event]));
    int[] offsets = new int[sources.length];
    printCpuTime(
        "scan",
        event -> {
          RecordCursor record = records[event].openCursor();
          record.next();
          decoders[shards[event]].scanRecord(record, scanned -> offsets[event] = scanned.offset());
        });
    var operation = new Operation();
    IntConsumer seek =
        event ->
            operation.readAt(records[event].bytes(), offsets[event], records[event].firstSeqNo());
    checksum = 0;
    printCpuTime(
        "values", seek.andThen(event -> decoders[shards[event]].visitValues(operation, this)));
    printCpuTime(
        "source",
        seek.andThen(
            event -> {
              if (!Arrays.equals(decoders[shards[event]].readSource(operation), sources[event])) {
                throw new IllegalStateException("event " + event + " did not round-trip");
              }
            }));
    System.out.printf(
        "body %.1f B, largest state %d B, checksum %x%n",
        IntStream.range(0, sources.length)
            .map(event -> records[event].bytes().length - offsets[event])
            .average()
            .orElseThrow(),
        decoders[0].saveState().length,
        checksum);
  }

  static RecordBatch encodeRecord(
      RecordEncoder encoder, IndexInfo index, long seqNo, byte[] source) {
    var body = new ByteWriter(64);
    var document =
        encoder.parseSource(source, 0, source.length, encoder.updateMapping(index), index);
    encoder.encodeOperation(seqNo, HEADER, document, new byte[0], body);
    return RecordBatch.ofRecord(seqNo, 1, 1, 1, new RequestId(1, seqNo), body);
  }

  private void measureAlternatives() {
    var trainer = new ZstdDictTrainer(4 << 20, 16 << 10);
    Arrays.stream(sources).forEach(trainer::addSample);
    int[] sizes = new int[sources.length];
    try (var context = new ZstdCompressCtx()) {
      context.setLevel(1).loadDict(trainer.trainSamples());
      printCpuTime(
          "zstd with a dictionary",
          event -> sizes[event] = context.compress(sources[event]).length);
    }
    printCpuTime("Jackson tree", event -> checksum += Json.MAPPER.readTree(sources[event]).size());
    System.out.printf(
        "zstd %.1f B, JSON %.1f B%n",
        Arrays.stream(sizes).average().orElseThrow(),
        Arrays.stream(sources).mapToInt(source -> source.length).average().orElseThrow());
  }

  private void printCpuTime(String label, IntConsumer action) {
    printCpuTime(label, sources.length, () -> IntStream.range(0, sources.length).forEach(action));
  }

  static void printCpuTime(String label, int eventCount, Runnable action) {
    long startNanos = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
    action.run();
    long nanos = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - startNanos;
    System.out.printf("%s %.2f us, ", label, nanos / 1000.0 / eventCount);
  }

  @Override
  public void visitKeyword(MappedField field, byte[] bytes, int offset, int length) {
    visitLong(field, length == 0 ? 0 : length + bytes[offset + length - 1]);
  }

  @Override
  public void visitText(MappedField field, byte[] bytes, int offset, int length) {
    visitKeyword(field, bytes, offset, length);
  }

  @Override
  public void visitLong(MappedField field, long value) {
    checksum = 31 * checksum + value;
  }

  @Override
  public void visitGeoPoint(MappedField field, int latitude, int longitude) {
    visitLong(field, 31L * latitude + longitude);
  }
}
