package dev.convoy.index.rows;

import static dev.convoy.index.document.DocumentValidationTest.readResource;
import static dev.convoy.index.write.InMemoryShard.createFormattingVisitor;
import static dev.convoy.index.write.InMemoryShard.toJson;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.convoy.index.document.RecordCodecTest;
import dev.convoy.index.document.SplitSource;
import dev.convoy.index.mapping.MappedField;
import dev.convoy.index.mapping.Mapping;
import dev.convoy.index.write.InMemoryShard;
import dev.convoy.model.Branch;
import dev.convoy.model.CorruptDataException;
import java.io.IOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import java.util.UUID;
import org.apache.lucene.util.BitUtil;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RowBlockTest {
  private static final Branch BRANCH = new Branch(1, Branch.MIN_INCARNATION);

  private final Random random = new Random(1);
  private final List<Row> rows = new ArrayList<>();
  private final List<byte[]> blocks = new ArrayList<>();
  private InMemoryShard shard = new InMemoryShard(RecordCodecTest.KEYWORD_MAPPING);
  private RowDictionary dictionary;

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void randomDocumentsAndMetadataRoundTrip(long seed) {
    random.setSeed(seed);
    addRandomRows(3000);
    checkRoundTrip();
  }

  @Test
  void everyFieldTypeGivesTheValuesOfTheLog() throws IOException {
    shard = new InMemoryShard(readResource("mapping.json"));
    List<String> lines = readResource("accepted.csv").lines().skip(1).toList();
    // A value is a literal when it first occurs, and has a template afterwards.
    for (int round = 0; round < 3; round++) {
      lines.forEach(line -> addRow(line.substring(0, line.indexOf(" |"))));
    }
    checkRoundTrip();
  }

  /** Values of one pattern follow each other, with every padding, length and sign. */
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void transcodedValuesEqualParsedOnes(long seed) {
    random.setSeed(seed);
    shard =
        new InMemoryShard(
            toJson(
                "{'properties':{'k':{'type':'keyword'},'t':{'type':'date','ignore_malformed':true}}}"));
    List<String> patterns =
        List.of(
            "D",
            "-D",
            "D.D",
            "-D.D",
            "aD",
            "D-D",
            "D.D.D.D",
            "x D y D z D",
            "H",
            "aDH",
            "H-H",
            "ok",
            "no",
            "179876160D",
            "2027-01-0NT1N:0N:5N",
            "2027-01-0N 1N:0N:5N.D",
            "2027-01-0NT1N:0N:5N.NNNZ");
    for (int run = 0; run < 500; run++) {
      String pattern = patterns.get(random.nextInt(patterns.size()));
      int maxLength = 1 + random.nextInt(random.nextBoolean() ? 4 : 21);
      for (int count = random.nextInt(20); count > 0; count--) {
        var value = new StringBuilder();
        for (int index = 0; index < pattern.length(); index++) {
          char symbol = pattern.charAt(index);
          switch (symbol) {
            case 'N' -> value.append(random.nextInt(1, 10));
            case 'D', 'H' ->
                random
                    .ints(
                        random.nextInt(Math.max(1, maxLength - 2), maxLength + 1),
                        -3,
                        symbol == 'D' ? 10 : 16)
                    .forEach(digit -> value.append(Character.forDigit(Math.max(0, digit), 16)));
            default -> value.append(symbol);
          }
        }
        addRow(toJson("{'k':'%1$s','t':'%1$s'}".formatted(value)));
      }
    }
    checkRoundTrip();
  }

  @Test
  void numbersKeepTheirSpellingAndValue() {
    shard =
        new InMemoryShard(
            toJson(
                """
                {'properties':{'d':{'type':'double'},'f':{'type':'float'},'k':{'type':'keyword'},
                 'l':{'type':'long','ignore_malformed':true,'fields':{'b':{'type':'byte','ignore_malformed':true}}}}}
                """));
    String[] numbers =
        ("0 -0 0.0 -0.0 -0.5 0.05 1.10 1e3 1E+3 127 128 127.9 -128.9 999999999999999 9007199254740993"
                + " 999999999999999999 -999999999999999999 9223372036854775807 -9223372036854775808"
                + " 0.30000000000000004 0.00000000000000001 12345678901234567890123")
            .split(" ", -1);
    for (int count = 0; count < 1000; count++) {
      String number = numbers[random.nextInt(numbers.length)];
      String keyword = "0".repeat(random.nextInt(3)) + number;
      addRow(toJson("{'d':%1$s,'f':'%1$s','l':%1$s,'k':'%2$s'}".formatted(number, keyword)));
    }
    checkRoundTrip();
  }

  @Test
  void laterMappingChangeDoesNotAlterAnEarlierRow() {
    shard = new InMemoryShard(toJson("{'properties':{'k':{'type':'keyword','ignore_above':3}}}"));
    addRow(toJson("{'k':'pallet'}"));
    shard.putMapping(toJson("{'properties':{'k':{'type':'keyword'}}}"));
    addRow(toJson("{'k':'pallet'}"));
    checkRoundTrip();
    assertThat(readField(openBlock(blocks.getFirst()), shard.getLoggedMapping().getField(0)))
        .containsExactly(List.of(), List.of("k=pallet"));
  }

  @Test
  void largeDocumentsEndTheirBlock() {
    shard = new InMemoryShard(toJson("{'dynamic':false}"));
    addRow(toJson("{'text':'" + "parcel ".repeat(100_000) + "'}"));
    addRow(toJson("{'array':[" + "1,'a',".repeat(100_000) + "2]}"));
    addRow("{" + " ".repeat(100_000) + "}");
    addRow("{}");
    checkRoundTrip();
    assertThat(blocks).hasSize(4);
  }

  @Test
  void dictionaryStaysBoundedWhenKeysAndWordsKeepChanging() {
    shard = new InMemoryShard(toJson("{'dynamic':false}"));
    for (int count = 0; count < 20_000; count++) {
      String word = Long.toString(new Random(count / 2).nextLong(), 36);
      addRow(toJson("{'%1$s':'%1$s'}".formatted(word)));
    }
    checkRoundTrip();
    assertThat(dictionary.getHeapBytes()).isLessThan(1 << 20);
  }

  @Test
  void sortedEventCostsLittleMoreThanItsRandomBits() {
    for (int count = 0; count < 12_800; count++) {
      var shipment = new Random(random.nextInt(1280) * 0x9E3779B97F4A7C15L);
      addRow(
          toJson(
              "{'time':'%s','k1':'FF%010d','k2':'S-%08x','speed':%d}"
                  .formatted(
                      Instant.ofEpochMilli(1_800_000_000_000L + count * 80L + random.nextInt(80)),
                      shipment.nextLong(10_000_000_000L),
                      shipment.nextInt(),
                      random.nextInt(128))));
    }
    rows.sort(Comparator.comparing(row -> shard.readValues(row.seqNo()).get(1)));
    checkRoundTrip();
    // The time has 20 bits, the speed 7, and a tenth of a shipment 6.
    assertThat(blocks.stream().mapToInt(block -> block.length).sum()).isLessThan(5 * rows.size());
  }

  @Test
  void freeTextKeepsItsSpacesAndCostsAboutOneCodePerWord() {
    List<String> words = new ArrayList<>(List.of("", "\\n", "é", "x".repeat(30), "y".repeat(31)));
    random.longs(2000, 0, Long.MAX_VALUE).forEach(value -> words.add(Long.toString(value, 36)));
    for (int count = 0; count < 1000; count++) {
      List<String> text = random.ints(100, 0, words.size()).mapToObj(words::get).toList();
      addRow(toJson("{'k':'" + String.join(" ", text) + "'}"));
    }
    checkRoundTrip();
    assertThat(blocks.stream().mapToInt(block -> block.length).sum()).isLessThan(250 * rows.size());
  }

  @Test
  void verificationDetectsAnotherSourceOrVersion() {
    addRow(toJson("{'k':1.0}"));
    addRow(toJson("{'k':1.00}"));
    checkRoundTrip();
    RowBlock block = openBlock(blocks.getFirst());
    for (Row other :
        List.of(
            new Row(0, BRANCH, 1, null, rows.getLast().source()),
            new Row(1, BRANCH, 1, null, rows.getFirst().source()),
            new Row(0, new Branch(9, 9), 1, null, rows.getFirst().source()),
            new Row(0, BRANCH, 1, "id", rows.getFirst().source()),
            new Row(
                0,
                BRANCH,
                1,
                null,
                new SplitSource.Builder().build(rows.getFirst().source().getBytes())),
            new Row(0, BRANCH, 2, null, rows.getFirst().source()))) {
      assertThatThrownBy(() -> block.verifyRow(0, other)).isInstanceOf(CorruptDataException.class);
    }
  }

  @Test
  void damageIsCorruptionEvenUnderAValidChecksum() {
    addRandomRows(20);
    checkRoundTrip();
    for (int round = 0; round < 5000; round++) {
      byte[] bytes = blocks.getFirst().clone();
      int length = bytes.length - Integer.BYTES;
      bytes[random.nextInt(length)] ^= (byte) (1 + random.nextInt(255));
      assertThatThrownBy(() -> openBlock(bytes)).hasMessageContaining("checksum");

      BitUtil.VH_LE_INT.set(bytes, length, RowBlockWriter.computeChecksum(bytes, 0, length));
      Throwable failure =
          catchThrowable(
              () -> {
                RowBlock block = openBlock(bytes);
                readField(block, shard.getLoggedMapping().getField(0));
                for (int row = 0; row < block.getRowCount(); row++) {
                  block.readRow(row);
                }
              });
      if (failure != null) {
        assertThat(failure).isInstanceOf(CorruptDataException.class);
      }
    }
  }

  private void addRow(String source) {
    long seqNo = shard.appendDocument(source.getBytes(UTF_8));
    rows.add(new Row(seqNo, BRANCH, 1, null, shard.splitSource(seqNo)));
    assertThat(rows.getLast().source().getBytes()).isEqualTo(source.getBytes(UTF_8));
  }

  private void addRandomRows(int count) {
    for (int index = 0; index < count; index++) {
      addRow(
          index > 0 && random.nextInt(3) == 0
              ? new String(rows.get(random.nextInt(index)).source().getBytes(), UTF_8)
              : RecordCodecTest.generateObject(random, 0));
      String[] ids = {
        null, "scans-3-" + index, "\1\2é\0" + index, new UUID(random.nextLong(), index).toString()
      };
      Row row = rows.removeLast();
      rows.add(
          new Row(
              row.seqNo(),
              new Branch(1 + random.nextInt(2), 1L << random.nextInt(53)),
              1 + random.nextInt(3),
              ids[random.nextInt(ids.length)],
              row.source()));
    }
  }

  private void checkRoundTrip() {
    var writer = new RowBlockWriter();
    // It takes the log's variables instead of the text, and must write the same bytes.
    var transcodingWriter = new RowBlockWriter();
    for (int index = 0; index < rows.size(); index++) {
      Row row = rows.get(index);
      writer.addRow(row);
      transcodingWriter.addRow(
          row.seqNo(), row.branch(), row.version(), row.id(), shard.openCursor(row.seqNo()));
      assertThat(transcodingWriter.isFull()).isEqualTo(writer.isFull());
      if (writer.isFull() || index == rows.size() - 1) {
        blocks.add(writer.finishBlock());
        assertThat(transcodingWriter.finishBlock()).isEqualTo(blocks.getLast());
      }
    }
    assertThat(transcodingWriter.finishDictionary()).isEqualTo(writer.finishDictionary());
    dictionary = RowDictionary.parse(writer.finishDictionary());
    int firstRow = 0;
    for (byte[] bytes : blocks) {
      RowBlock block = openBlock(bytes);
      checkBlock(block, rows.subList(firstRow, firstRow + block.getRowCount()));
      firstRow += block.getRowCount();
    }
    assertThat(firstRow).isEqualTo(rows.size());
  }

  private void checkBlock(RowBlock block, List<Row> expected) {
    Mapping mapping = shard.getLoggedMapping();
    List<List<String>> logged =
        expected.stream().map(row -> shard.readValues(row.seqNo())).toList();
    for (int row = 0; row < expected.size(); row++) {
      int randomRow = random.nextInt(expected.size());
      block.verifyRow(randomRow, expected.get(randomRow));
      Row actual = block.readRow(row);
      assertThat(actual).isEqualTo(expected.get(row));
      List<String> values = new ArrayList<>();
      actual.source().visitValues(mapping, createFormattingVisitor(values));
      assertThat(values).isEqualTo(logged.get(row));
    }
    for (int ordinal = 0; ordinal < mapping.listFieldNames().size(); ordinal++) {
      MappedField field = mapping.getField(ordinal);
      String prefix = field.name() + "=";
      assertThat(readField(block, field))
          .isEqualTo(
              logged.stream()
                  .map(values -> values.stream().filter(value -> value.startsWith(prefix)).toList())
                  .toList());
    }
  }

  private List<List<String>> readField(RowBlock block, MappedField field) {
    List<String> values = new ArrayList<>();
    List<Integer> starts = new ArrayList<>();
    block.visitField(
        shard.getLoggedMapping(),
        field,
        _ -> starts.add(values.size()),
        createFormattingVisitor(values));
    starts.add(values.size());
    List<List<String>> valuesByRow = new ArrayList<>();
    for (int row = 0; row < block.getRowCount(); row++) {
      valuesByRow.add(values.subList(starts.get(row), starts.get(row + 1)));
    }
    return valuesByRow;
  }

  /** The block lies inside a larger buffer. */
  private RowBlock openBlock(byte[] block) {
    byte[] buffer = new byte[block.length + 5];
    System.arraycopy(block, 0, buffer, 3, block.length);
    return new RowBlock(dictionary, buffer, 3, block.length);
  }
}
