package dev.convoy.index.packing;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.convoy.index.document.RecordDecoder;
import dev.convoy.index.write.InMemoryShard;
import dev.convoy.model.CorruptDataException;
import dev.convoy.model.RecordBatch;
import dev.convoy.model.RecordCursor;
import dev.convoy.model.WriteItem;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.UUID;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RecordPackerTest {
  private final Random random = new Random(1);

  @ParameterizedTest
  @ValueSource(ints = {4, 40, 1000})
  void restoresAnyOperationWithAnyDictionary(int fieldCount) {
    List<Shard> shards = Stream.generate(Shard::new).limit(3).toList();
    var packer = new RecordPacker();
    var unpacker = new RecordUnpacker();
    for (int block = 0; block < 100; block++) {
      List<byte[]> expected = new ArrayList<>();
      for (Shard shard : shards) {
        RecordBatch batch =
            shard.writeItems(Stream.generate(() -> sampleItem(fieldCount)).limit(10));
        // The decoder is another shard's, or has not yet scanned the batch.
        packer.addBatch(
            batch.openCursor(), (random.nextBoolean() ? shard : shards.getFirst()).decoder);
        shard.scanBatch(batch);
        expected.add(batch.bytes());
      }
      assertThat(unpacker.readBlock(packer.finishBlock(), shards.size()))
          .containsExactlyElementsOf(expected);
    }
  }

  @Test
  void successorFindsTheKeyOfRepeatedValues() {
    var shard = new Shard();
    RecordBatch batch =
        shard.writeItems(
            random
                .ints(3000, 0, 50)
                .mapToObj(
                    device -> new Random(device).longs(3, 1_000_000_000, 9_000_000_000L).toArray())
                .map(
                    values ->
                        "{'trace':%d,'device':%d,'owner':%d,'site':%d}"
                            .formatted(
                                random.nextInt(100_000, 999_999), values[0], values[1], values[2]))
                .map(source -> InMemoryShard.createItem(WriteItem.Type.CREATE, null, source)));
    shard.scanBatch(batch);
    Function<RecordPacker, Double> measureBytes =
        packer -> {
          packer.addBatch(batch.openCursor(), shard.decoder);
          byte[] block = packer.finishBlock();
          assertThat(new RecordUnpacker().readBlock(block, 1).getFirst()).isEqualTo(batch.bytes());
          return (double) block.length / batch.operationCount();
        };

    var first = new RecordPacker();
    assertThat(measureBytes.apply(first)).isGreaterThan(14);
    assertThat(measureBytes.apply(first.createSuccessor())).isLessThan(4.5);
  }

  @Test
  void successorOmitsUnrepeatedValuesFromItsRows() {
    var layout = new RowLayout();
    for (long fieldKey = 0; fieldKey < 30; fieldKey++) {
      RowLayout.Cell cell = layout.getCell(fieldKey, 32);
      cell.sampleCount = 1000;
      cell.matchCount = fieldKey < 2 ? 900 : 0;
    }
    assertThat(layout.getCell(29, 32).offset).isEqualTo(-1);

    RowLayout successor = layout.createSuccessor();

    assertThat(successor.getCell(0, 32).offset).isZero();
    assertThat(successor.getCell(2, 32).offset).isEqualTo(-1);
    assertThat(successor.getCell(29, 32).offset).isEqualTo(4);
  }

  @Test
  void restoresBatchesOfMoreShardsThanStreams() {
    var shard = new Shard();
    RecordBatch batch = shard.writeItems(Stream.generate(() -> sampleItem(3)).limit(3));
    var packer = new RecordPacker();
    List<RecordDecoder> decoders =
        Stream.generate(RecordDecoder::new).limit(2 * PackingModel.MAX_STREAM_COUNT).toList();
    for (RecordDecoder decoder : decoders) {
      for (RecordCursor record = batch.openCursor(); record.next(); ) {
        decoder.scanRecord(record, _ -> {});
      }
      packer.addBatch(batch.openCursor(), decoder);
    }

    assertThat(new RecordUnpacker().readBlock(packer.finishBlock(), decoders.size()))
        .containsOnly(batch.bytes());
  }

  @Test
  void damagedBlockFailsOnlyAsCorrupt() {
    var shard = new Shard();
    RecordBatch batch = shard.writeItems(Stream.generate(() -> sampleItem(4)).limit(30));
    shard.scanBatch(batch);
    var packer = new RecordPacker();
    packer.addBatch(batch.openCursor(), shard.decoder);
    byte[] block = packer.finishBlock();

    List<Throwable> failures = new ArrayList<>();
    for (int trial = 0; trial < 4 * block.length; trial++) {
      byte[] damaged = block.clone();
      damaged[trial % block.length] = (byte) random.nextInt();
      failures.add(catchThrowable(() -> new RecordUnpacker().readBlock(damaged, 1)));
    }

    assertThat(failures)
        .filteredOn(failure -> failure != null)
        .isNotEmpty()
        .hasOnlyElementsOfType(CorruptDataException.class);
  }

  private WriteItem sampleItem(int fieldCount) {
    String source =
        random
            .ints(random.nextInt(12), 0, fieldCount)
            .distinct()
            .sorted()
            .mapToObj(field -> "'f" + field + "':" + sampleValue(field + random.nextInt(2)))
            .collect(Collectors.joining(",", "{", "}"));
    String id = new UUID(1, random.nextInt(50)).toString();
    return switch (random.nextInt(8)) {
      case 0 -> InMemoryShard.createItem(WriteItem.Type.DELETE, id, "");
      case 1, 2 -> InMemoryShard.createItem(WriteItem.Type.INDEX, id, source);
      default -> InMemoryShard.createItem(WriteItem.Type.CREATE, null, source);
    };
  }

  private String sampleValue(int kind) {
    return switch (kind % 8) {
      case 0 -> Long.toString(random.nextLong() >> random.nextInt(64));
      case 1 -> "'device-" + (1_000_000 + 7919 * random.nextInt(30)) + "'";
      case 2 ->
          "'"
              + Instant.ofEpochMilli(1_800_000_000_000L + (random.nextInt() >> random.nextInt(32)))
              + "'";
      case 3 -> Double.toString(random.nextGaussian());
      case 4 -> "'" + new UUID(random.nextLong(), random.nextLong()) + "'";
      case 5 -> random.ints(random.nextInt(400), 0, 999).boxed().toList().toString();
      case 6 -> "'" + random.ints(12, 10, 99).boxed().toList() + "'";
      default ->
          random
              .ints(random.nextInt(80), 'g', 'z')
              .mapToObj(letter -> Character.toString(letter).repeat(4))
              .collect(Collectors.joining(" ", "'", "'"));
    };
  }

  private static final class Shard {
    final RecordDecoder decoder = new RecordDecoder();
    private final InMemoryShard primary = new InMemoryShard("{\"dynamic\":false}");

    RecordBatch writeItems(Stream<WriteItem> items) {
      RecordBatch batch = primary.prepare(items.toArray(WriteItem[]::new)).record();
      primary.apply(batch);
      return batch;
    }

    void scanBatch(RecordBatch batch) {
      for (RecordCursor record = batch.openCursor(); record.next(); ) {
        decoder.scanRecord(record, _ -> {});
      }
    }
  }
}
