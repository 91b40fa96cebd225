package dev.convoy.server.fuzz;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.InvalidProtocolBufferException;
import dev.convoy.index.engine.ShardEngine;
import dev.convoy.index.mapping.Mapping;
import dev.convoy.index.search.SearchRequest;
import dev.convoy.index.search.common.FieldDefinitions;
import dev.convoy.index.search.common.ShardReadException;
import dev.convoy.model.ByteReader;
import dev.convoy.model.ByteWriter;
import dev.convoy.model.ConvoyException;
import dev.convoy.model.CorruptDataException;
import dev.convoy.model.Json;
import dev.convoy.model.RecordBatch;
import dev.convoy.model.ShardId;
import dev.convoy.model.format.UnsupportedFormatException;
import dev.convoy.server.read.coordinator.ShardSetCodec;
import dev.convoy.server.read.local.MappingRead;
import dev.convoy.server.read.local.NodeRequest;
import dev.convoy.server.read.local.ReadOutcome;
import dev.convoy.server.read.local.ShardList;
import dev.convoy.server.read.local.ShardSet;
import java.io.File;
import java.io.IOException;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.lang.reflect.Modifier;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.core.JacksonException;

/** Fuzzes the record codec, the segment reader and the decoders of messages. */
@Timeout(value = 60, unit = TimeUnit.MINUTES, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
final class BinaryFuzzTest {
  private static final byte[] SEARCH =
      """
      {"query":{"query_string":{"query":"seal OR 1"}},"sort":["tag","weight"],
       "aggs":{"a":{"terms":{"field":"at"},"aggs":{"b":{"top_hits":{"size":1}}}}}}
      """
          .getBytes(UTF_8);

  /** These read value orders, impacts, positions, cells and minimum sequence numbers. */
  private static final List<byte[]> INDEXED_SEARCHES =
      Stream.of(
              "{'query':{'match':{'text':'w0 w1'}}}",
              "{'query':{'match_phrase':{'text':'w0 w1 w2'}}}",
              "{'query':{'range':{'n':{'gte':8}}},'sort':{'@timestamp':'desc'}}",
              "{'query':{'range':{'n':{'gte':3,'lt':6}}},'size':0,'track_total_hits':true}",
              "{'query':{'range':{'weight':{'gt':100,'lt':900}}},'aggs':{'a':{'max':{'field':'open'}}}}",
              "{'query':{'geo_bounding_box':{'point':{'top':4,'bottom':2,'left':3,'right':9}}}}",
              "{'query':{'range':{'@timestamp':{'gte':1800000009000,'lt':1800000012000}}}}")
          .map(search -> search.replace('\'', '"').getBytes(UTF_8))
          .toList();

  private final Fuzzer fuzzer =
      new Fuzzer(
          error ->
              error instanceof CorruptDataException
                  || error instanceof ShardReadException
                  || error instanceof UnsupportedFormatException
                  || error instanceof ConvoyException
                  || error instanceof JacksonException
                  || error instanceof InvalidProtocolBufferException
                  || error.getCause() instanceof InvalidProtocolBufferException,
          Fuzzer::mutateBinary);

  @TempDir private Path directory;

  @Test
  void recordsFailCleanly() throws IOException {
    try (var shard = FuzzedShard.create(directory.resolve("original"))) {
      fuzzer.runDecoder(
          List.of(shard.records().bytes()),
          3_000,
          bytes -> {
            try (var copy = ShardEngine.open(directory.resolve("copy"), FuzzedShard.SHARD_ID)) {
              copy.apply(new RecordBatch(0, shard.records().operationCount(), bytes));
              FuzzedShard.runSearch(copy, SEARCH);
            }
          });
    }
    fuzzer.assertNoFaults();
  }

  @Test
  void shardSetsAndTheirFailuresFailCleanly() {
    var list = new ShardList(List.of(new ShardId(1, 0), new ShardId(2, 0)), List.of());
    List<ShardSet> sets = List.of(list.selectAll());
    List<byte[]> seeds = new ArrayList<>();
    for (boolean includesShards : List.of(false, true)) {
      var output = new ByteWriter(1);
      ShardSetCodec.writeSets(output, sets, includesShards, true);
      seeds.add(output.toByteArray());
    }
    var codec = new ShardSetCodec(_ -> list);
    fuzzer.runDecoder(seeds, 3_000, bytes -> codec.readSets(new ByteReader(bytes), true));
    var request = new NodeRequest<>(new MappingRead(), List.of(), sets, null, false);
    var outcome = new ByteWriter(1);
    request
        .failAllShards(ConvoyException.shardUnavailable("down"), _ -> true)
        .writeTo(outcome, request.read());
    fuzzer.runDecoder(
        List.of(outcome.toByteArray()),
        3_000,
        bytes -> ReadOutcome.readFrom(new ByteReader(bytes), request).expandSets());
    fuzzer.assertNoFaults();
  }

  @Test
  void segmentFailsCleanlyOrGivesTheSameAnswer() throws IOException {
    fuzzSegment(fuzzer, true, false);
  }

  /** No damage looks like this, so any answer or exception passes if its cost is bounded. */
  @Test
  void malformedSegmentWithValidChecksumsHasABoundedCost() throws IOException {
    fuzzSegment(
        new Fuzzer(
            error -> !(error instanceof VirtualMachineError), BinaryFuzzTest::mutateBelowChecksums),
        false,
        false);
  }

  @Test
  void sealedSegmentFailsCleanlyOrGivesTheSameAnswer() throws IOException {
    fuzzSegment(fuzzer, true, true);
  }

  @Test
  void malformedSealedSegmentWithValidChecksumsHasABoundedCost() throws IOException {
    fuzzSegment(
        new Fuzzer(
            error -> !(error instanceof VirtualMachineError), BinaryFuzzTest::mutateSealedBlock),
        false,
        true);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void searchIndexesFailCleanlyOrGiveTheSameAnswer(boolean isSealed) throws IOException {
    fuzzSegment(fuzzer, true, isSealed, true);
  }

  @Test
  void malformedSearchIndexesWithValidChecksumsHaveABoundedCost() throws IOException {
    fuzzSegment(
        new Fuzzer(
            error -> !(error instanceof VirtualMachineError), BinaryFuzzTest::mutateSealedBlock),
        false,
        true,
        true);
  }

  /**
   * Mutates one block or the trailer, and recomputes its checksum. The first block holds the rows,
   * which end in a second checksum.
   */
  private static byte[] mutateSealedBlock(Random random, byte[] segment) {
    ByteBuffer file = ByteBuffer.wrap(segment.clone()).order(ByteOrder.LITTLE_ENDIAN);
    int target = random.nextInt(segment.length);
    var checksum = new CRC32C();
    int start;
    int end = -Integer.BYTES;
    do {
      start = end + Integer.BYTES;
      checksum.reset();
      for (end = start; file.getInt(end) != ((int) checksum.getValue() ^ start); end++) {
        checksum.update(segment[end]);
      }
      end += start == 0 ? Integer.BYTES : 0;
    } while (end + Integer.BYTES <= target);
    byte[] content = Fuzzer.mutateBinary(random, Arrays.copyOfRange(segment, start, end));
    file.put(start, content, 0, Math.min(content.length, end - start));
    for (int offset : start == 0 ? new int[] {end - Integer.BYTES, end} : new int[] {end}) {
      checksum.reset();
      checksum.update(file.array(), start, offset - start);
      file.putInt(offset, (int) checksum.getValue() ^ start);
    }
    return file.array();
  }

  private void fuzzSegment(Fuzzer segmentFuzzer, boolean comparesAnswers, boolean isSealed)
      throws IOException {
    fuzzSegment(segmentFuzzer, comparesAnswers, isSealed, false);
  }

  private static List<String> runSearches(ShardEngine engine, boolean isLarge) throws IOException {
    List<String> responses = new ArrayList<>();
    for (byte[] search : isLarge ? INDEXED_SEARCHES : List.of(SEARCH)) {
      responses.add(FuzzedShard.runSearch(engine, search));
    }
    return responses;
  }

  private void fuzzSegment(
      Fuzzer segmentFuzzer, boolean comparesAnswers, boolean isSealed, boolean isLarge)
      throws IOException {
    List<String> expected;
    try (var shard = FuzzedShard.create(directory)) {
      if (isLarge) {
        shard.addManyDocuments();
      }
      shard.engine().flush();
      if (isSealed) {
        shard.sealDocuments();
      }
      expected = runSearches(shard.engine(), isLarge);
    }
    Path segment;
    try (Stream<Path> files = Files.list(directory)) {
      segment = files.max(Comparator.comparingLong(file -> file.toFile().length())).orElseThrow();
    }
    segmentFuzzer.runDecoder(
        List.of(Files.readAllBytes(segment)),
        isLarge ? 300 : 2_000,
        bytes -> {
          // The previous file may still be mapped.
          Files.deleteIfExists(segment);
          Files.write(segment, bytes);
          try (var copy = ShardEngine.open(directory, FuzzedShard.SHARD_ID)) {
            List<String> actual = runSearches(copy, isLarge);
            if (comparesAnswers) {
              assertThat(actual).isEqualTo(expected);
            }
          }
        });
    segmentFuzzer.assertNoFaults();
  }

  /**
   * A segment of one page ends with its checksum, its length, two constants and the trailer's
   * checksum.
   */
  private static byte[] mutateBelowChecksums(Random random, byte[] segment) {
    int contentLength = segment.length - 5 * Integer.BYTES;
    byte[] content = Fuzzer.mutateBinary(random, Arrays.copyOf(segment, contentLength));
    ByteBuffer file =
        ByteBuffer.wrap(segment.clone())
            .order(ByteOrder.LITTLE_ENDIAN)
            .put(0, content, 0, Math.min(content.length, contentLength));
    int bodyLength = file.getInt(contentLength + Integer.BYTES);
    var checksum = new CRC32C();
    checksum.update(file.array(), 0, bodyLength);
    file.putInt(contentLength, (int) checksum.getValue());
    checksum.reset();
    checksum.update(file.array(), bodyLength, segment.length - Integer.BYTES - bodyLength);
    return file.putInt(segment.length - Integer.BYTES, (int) checksum.getValue()).array();
  }

  /** Finds the decoders by their signature, so that a new one is covered too. */
  @Test
  void messagesFailCleanly() throws IOException, ClassNotFoundException {
    List<byte[]> seeds = listMessageSeeds();
    List<Method> decoders = listDecoders();
    assertThat(decoders).hasSizeGreaterThan(30);
    for (Method decoder : decoders) {
      decoder.setAccessible(true);
      boolean takesBytes = decoder.getParameterTypes()[0] == byte[].class;
      fuzzer.runDecoder(
          seeds,
          3_000,
          bytes -> {
            try {
              Object input = takesBytes ? bytes : new ByteReader(bytes);
              decoder.invoke(null, input);
            } catch (InvocationTargetException thrown) {
              throw thrown.getCause();
            }
          });
    }
    fuzzer.assertNoFaults();
  }

  /** A version followed by small counts and lengths is a valid message of most types. */
  private List<byte[]> listMessageSeeds() throws IOException {
    List<byte[]> seeds = new ArrayList<>();
    for (int variant = 0; variant < 15; variant++) {
      byte[] seed = new byte[96];
      Arrays.fill(seed, (byte) (variant % 3));
      seed[0] = (byte) (variant / 3);
      seeds.add(seed);
    }
    var request = new ByteWriter(1);
    SearchRequest.parse(Json.MAPPER.readTree(SEARCH), 0, null).writeTo(request);
    var definitions = new FieldDefinitions();
    Mapping.parse(FuzzedShard.INDEX.getMappingJson()).listFields().forEach(definitions::add);
    var fields = new ByteWriter(1);
    definitions.writeTo(fields);
    seeds.addAll(List.of(request.toByteArray(), fields.toByteArray()));
    return seeds;
  }

  private static List<Method> listDecoders() throws IOException, ClassNotFoundException {
    List<Method> decoders = new ArrayList<>();
    for (String module : List.of("model", "protocol", "storage", "transport", "index", "server")) {
      Path root = Path.of("..", module, "src", "main", "java");
      try (Stream<Path> files = Files.walk(root)) {
        for (Path file :
            files.filter(path -> path.toFile().getName().matches("\\w+\\.java")).toList()) {
          String name =
              root.relativize(file)
                  .toString()
                  .replace(".java", "")
                  .replace(File.separatorChar, '.');
          Stream.of(Class.forName(name, false, Fuzzer.class.getClassLoader()).getNestMembers())
              .flatMap(type -> Stream.of(type.getDeclaredMethods()))
              .filter(BinaryFuzzTest::isDecoder)
              .forEach(decoders::add);
        }
      }
    }
    return decoders;
  }

  private static boolean isDecoder(Method method) {
    return Modifier.isStatic(method.getModifiers())
        && !Modifier.isPrivate(method.getModifiers())
        && method.getName().matches("(read|decode|parse).*")
        && method.getParameterCount() == 1
        && Set.of(ByteReader.class, byte[].class).contains(method.getParameterTypes()[0]);
  }
}
