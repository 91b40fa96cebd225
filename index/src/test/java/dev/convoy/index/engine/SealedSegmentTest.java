package dev.convoy.index.engine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.convoy.index.CompactionSpec;
import dev.convoy.index.document.Operation;
import dev.convoy.index.engine.column.ArrayAssertions;
import dev.convoy.index.engine.column.BlockImpacts;
import dev.convoy.index.engine.column.Column;
import dev.convoy.index.engine.column.ColumnSet;
import dev.convoy.index.engine.column.ColumnType;
import dev.convoy.index.engine.column.InvertedIndex;
import dev.convoy.index.engine.column.LongArray;
import dev.convoy.index.engine.column.ValueBounds;
import dev.convoy.index.engine.column.ValueCursor;
import dev.convoy.index.engine.segment.CommitVerifier;
import dev.convoy.index.engine.segment.SealedContent;
import dev.convoy.index.engine.segment.SealedSegment;
import dev.convoy.index.engine.segment.SealedSegmentWriter;
import dev.convoy.index.engine.segment.Segment;
import dev.convoy.index.engine.segment.SegmentName;
import dev.convoy.index.engine.segment.encoding.PagePool;
import dev.convoy.index.rows.Row;
import dev.convoy.index.rows.RowBlockWriter;
import dev.convoy.model.Branch;
import dev.convoy.model.CorruptDataException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiConsumer;
import java.util.function.LongPredicate;
import java.util.stream.IntStream;
import org.apache.lucene.store.FSDirectory;
import org.apache.lucene.util.BytesRef;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A sealed segment has the rows, values and postings of the hot segments that it was made from. */
final class SealedSegmentTest {
  private static final List<byte[]> ENGINE_BLOCKS = List.of(new byte[] {1, 2, 3}, new byte[0]);

  @TempDir Path directory;
  private final List<Segment> hotSegments = new ArrayList<>();
  private final List<SealedSegment> sealedSegments = new ArrayList<>();
  private boolean writesSearchIndexes = true;
  private CompactionSpec.ReferenceFile referenceFile;

  @AfterEach
  void releaseSegments() {
    hotSegments.forEach(Segment::release);
    sealedSegments.forEach(SealedSegment::release);
  }

  @ParameterizedTest
  @CsvSource({"0,", "1,", "2,tag", "3,key", "4,key", "5,number", "6,rare", "8,text", "9,unmapped"})
  void sealingAndResealingPreserveTheKeptDocuments(long seed, String sortField) throws IOException {
    writeHotSegments(seed, 3, 900);
    SealedSegment sealed =
        sealSources(hotSegments, this::readHotRow, seqNo -> seqNo % 7 == 3, sortField);
    assertThat(describeColumns(List.of(sealed), _ -> false))
        .isEqualTo(describeColumns(hotSegments, seqNo -> seqNo % 7 == 3));
    assertSeqNoLookups(sealed);

    LongPredicate isDropped = seqNo -> seqNo % 7 == 3 || seqNo % 500 < 200;
    SealedSegment resealed =
        sealSources(List.of(sealed), (_, document) -> sealed.readRow(document), isDropped, "tag");
    assertThat(describeColumns(List.of(resealed), _ -> false))
        .isEqualTo(describeColumns(hotSegments, isDropped));
    // The name has the checksum, so the bytes are independent of the sources' layout.
    assertThat(resealed.getName())
        .isEqualTo(sealSources(hotSegments, this::readHotRow, isDropped, "tag").getName());
  }

  @ParameterizedTest
  @CsvSource({"0,", "3,key", "5,number"})
  void versionOneIsWrittenWithoutTheCapability(long seed, String sortField) throws IOException {
    writesSearchIndexes = false;
    sealingAndResealingPreserveTheKeptDocuments(seed, sortField);
    byte[] file = Files.readAllBytes(sealedSegments.getLast().getName().resolvePath(directory));
    assertThat(file[file.length - 3 * Integer.BYTES]).isEqualTo((byte) 1);
  }

  /** With 256 KiB, the pool takes only arrays of one page, and keeps evicting them. */
  @ParameterizedTest
  @CsvSource({
    "0,,0",
    "0,,262144",
    "0,,67108864",
    "2,key,262144",
    "2,key,67108864",
    "1,tag,67108864"
  })
  void derivedAndPooledColumnsEqualTheirSources(long seed, String sortField, long poolBytes)
      throws IOException {
    writeHotSegments(seed, 2, 7000);
    Map<String, List<Object>> expected = describeColumns(hotSegments, _ -> false);
    SealedSegment sealed = sealSources(hotSegments, this::readHotRow, _ -> false, sortField);
    PagePool.configurePool(poolBytes);
    try {
      assertThat(sealed.getSeqNos().isDerived()).isTrue();
      assertThat(sealed.findColumn("location").values().isDerived()).isEqualTo(seed % 2 == 0);
      for (int round = 0; round < 2; round++) {
        assertThat(describeColumns(List.of(sealed), _ -> false)).isEqualTo(expected);
        for (String field : sealed.listFields()) {
          Column column = sealed.findColumn(field);
          ArrayAssertions.assertScannerReturns(
              column.values(),
              IntStream.range(0, column.documents().valueCount())
                  .mapToLong(column.values()::get)
                  .toArray());
        }
      }
    } finally {
      PagePool.configurePool(64 << 20);
    }
  }

  @Test
  void segmentWithoutDocumentsKeepsTheEngineState() throws IOException {
    writeHotSegments(0, 1, 50);
    SealedSegment sealed = sealSources(hotSegments, this::readHotRow, _ -> true, "tag");

    assertThat(sealed.listFields()).isEmpty();
    assertSeqNoLookups(sealed);
    assertThat(IntStream.range(0, sealed.getEngineBlockCount()).mapToObj(sealed::readEngineBlock))
        .containsExactlyElementsOf(ENGINE_BLOCKS);
  }

  @Test
  void fileThatEqualsAVerifiedOneIsNotDecoded() throws IOException {
    writeHotSegments(0, 1, 50);
    SealedSegment verified = sealSources(hotSegments, this::readHotRow, _ -> false, null);
    referenceFile = path -> Files.mismatch(path, verified.getName().resolvePath(directory)) < 0;
    var callCount = new AtomicInteger();
    SealedContent.RowSource countedRows =
        (source, document) -> {
          callCount.incrementAndGet();
          return readHotRow(source, document);
        };
    sealSources(hotSegments, countedRows, _ -> false, null);
    assertThat(callCount).hasValue(verified.getDocumentCount());

    sealSources(hotSegments, countedRows, _ -> false, "tag");
    assertThat(callCount).hasValue(3 * verified.getDocumentCount());
  }

  /**
   * A leader compares the rows while it writes them, and a follower with another file afterwards.
   */
  @ParameterizedTest
  @CsvSource({"false,50", "false,900", "true,50"})
  void writerRejectsARowThatDiffersFromItsSource(boolean isFollower, int operationCount)
      throws IOException {
    referenceFile = isFollower ? _ -> false : null;
    writeHotSegments(0, 1, operationCount);
    var faultyRows =
        new SealedContent.RowSource() {
          private int remainingCount = hotSegments.getFirst().getDocumentCount();

          @Override
          public Row readRow(int source, int document) {
            return readHotRow(source, document);
          }

          @Override
          public Row copyRow(int source, int document, RowBlockWriter writer) {
            Row row = readRow(source, document);
            long version = --remainingCount == 0 ? row.version() + 1 : row.version();
            writer.addRow(new Row(row.seqNo(), row.branch(), version, row.id(), row.source()));
            return null;
          }
        };

    assertThatThrownBy(() -> sealSources(hotSegments, faultyRows, _ -> false, null))
        .hasMessageContaining("differs from its source");
  }

  @ParameterizedTest
  @CsvSource({"_seq_no,50", "_seq_no,900", "@timestamp,900"})
  void writerRejectsRowsThatDifferFromTheColumns(String field, int operationCount)
      throws IOException {
    writeHotSegments(0, 1, operationCount);
    int lastDocument = hotSegments.getFirst().getDocumentCount() - 1;
    SealedContent.RowSource rows =
        (source, document) -> {
          Row row = readHotRow(source, document);
          if (document < lastDocument) {
            return row;
          }
          return field.equals("_seq_no")
              ? new Row(row.seqNo() + 1, row.branch(), row.version(), row.id(), row.source())
              : new Row(
                  row.seqNo(),
                  row.branch(),
                  row.version(),
                  row.id(),
                  readHotRow(source, 0).source());
        };

    assertThatThrownBy(() -> sealSources(hotSegments, rows, _ -> false, null))
        .hasMessageContaining("do not reproduce the values of field [" + field + "]");
  }

  @Test
  void damageIsReportedOrLeavesTheContentUnchanged() throws IOException {
    writeHotSegments(1, 1, 60);
    SealedSegment intact = sealSources(hotSegments, this::readHotRow, _ -> false, "tag");
    List<Object> expected = readContent(intact.getName());
    Path path = intact.getName().resolvePath(directory);
    CommitVerifier.verifyFile(path);
    byte[] original = Files.readAllBytes(path);
    var random = new SplittableRandom(1);
    int detectedCount = 0;
    for (int round = 0; round < 400; round++) {
      int offset = random.nextInt(round % 4 == 0 ? original.length - 24 : 0, original.length);
      byte[] damaged = original.clone();
      damaged[offset] ^= (byte) (1 << random.nextInt(Byte.SIZE));
      Files.write(path, round % 10 == 0 ? Arrays.copyOf(damaged, offset) : damaged);

      assertThatThrownBy(() -> CommitVerifier.verifyFile(path))
          .isInstanceOf(CorruptDataException.class);
      try {
        assertThat(readContent(intact.getName())).isEqualTo(expected);
      } catch (CorruptDataException _) {
        detectedCount++;
      }
    }
    assertThat(detectedCount).isGreaterThan(300);
  }

  @Test
  void intactPrefixFallsBackToTheSourcesOfADamagedFile() throws IOException {
    writeHotSegments(0, 2, 50);
    Path path =
        sealSources(hotSegments, this::readHotRow, _ -> false, null)
            .getName()
            .resolvePath(directory);
    assertThat(CommitVerifier.listIntactPrefix(directory, RandomLog.SHARD_ID))
        .containsExactly(path);

    Files.write(path, new byte[100], StandardOpenOption.WRITE);
    assertThat(CommitVerifier.listIntactPrefix(directory, RandomLog.SHARD_ID))
        .isEqualTo(hotSegments.stream().map(hot -> hot.getName().resolvePath(directory)).toList());
  }

  private void writeHotSegments(long seed, int segmentCount, int operationCount)
      throws IOException {
    try (var log = new RandomLog(directory, seed)) {
      for (int index = 0; index < segmentCount; index++) {
        log.appendOperations(operationCount);
        log.getPrimary().flush();
      }
    }
    for (String fileName : FSDirectory.listAll(directory)) {
      SegmentName name = SegmentName.parse(fileName);
      if (name != null) {
        hotSegments.add(Segment.open(directory, name, RandomLog.SHARD_ID));
      }
    }
    hotSegments.sort(Comparator.comparingLong(segment -> segment.getName().firstSeqNo()));
  }

  private Row readHotRow(int sourceIndex, int document) {
    Segment segment = hotSegments.get(sourceIndex);
    long seqNo = segment.getSeqNos().get(document);
    var operation = new Operation();
    operation.readAt(segment.getHistory().copyOperation(seqNo), 0, seqNo);
    return new Row(
        seqNo,
        new Branch(1, 1),
        operation.version(),
        operation.id(),
        segment.getDecoder().splitSource(operation));
  }

  private SealedSegment sealSources(
      List<? extends ColumnSet> sources,
      SealedContent.RowSource rows,
      LongPredicate isDropped,
      String sortField)
      throws IOException {
    long end = hotSegments.getLast().getName().end();
    Path path = directory.resolve("sealing");
    var content =
        new SealedContent(
            RandomLog.SHARD_ID,
            0,
            end,
            hotSegments.getLast().getDecoder().getMapping(),
            List.copyOf(sources),
            isDropped,
            rows,
            sortField,
            false,
            ENGINE_BLOCKS.iterator(),
            referenceFile);
    var name =
        new SegmentName(
            0, end, SealedSegmentWriter.writeFile(path, content, writesSearchIndexes), end);
    Files.move(path, name.resolvePath(directory), StandardCopyOption.REPLACE_EXISTING);
    sealedSegments.add(SealedSegment.open(directory, name, RandomLog.SHARD_ID));
    return sealedSegments.getLast();
  }

  private List<Object> readContent(SegmentName name) throws IOException {
    SealedSegment sealed = SealedSegment.open(directory, name, RandomLog.SHARD_ID);
    try {
      return List.of(
          IntStream.range(0, sealed.getDocumentCount()).mapToObj(sealed::readRow).toList(),
          describeColumns(List.of(sealed), _ -> false));
    } finally {
      sealed.release();
    }
  }

  /** Opens the file again, so that no hint of an earlier read answers a lookup. */
  private void assertSeqNoLookups(SealedSegment written) throws IOException {
    SealedSegment sealed = SealedSegment.open(directory, written.getName(), RandomLog.SHARD_ID);
    sealedSegments.add(sealed);
    var documents = new TreeMap<Long, Integer>();
    for (int document = 0; document < sealed.getDocumentCount(); document++) {
      documents.put(sealed.readRow(document).seqNo(), document);
    }
    for (long seqNo = 0; seqNo < sealed.getName().end() + 2; seqNo++) {
      assertThat(sealed.findDocument(seqNo)).isEqualTo(documents.getOrDefault(seqNo, -1));
      assertThat(sealed.findNextSeqNo(seqNo))
          .isEqualTo(Objects.requireNonNullElse(documents.ceilingKey(seqNo), -1L));
    }
  }

  /** Returns the values and postings by field and sequence number, and checks the block bounds. */
  private static Map<String, List<Object>> describeColumns(
      List<? extends ColumnSet> sources, LongPredicate isDropped) {
    var entries = new HashMap<String, List<Object>>();
    for (ColumnSet source : sources) {
      for (String field : source.listFields()) {
        BiConsumer<Integer, Object> collector =
            (document, entry) -> {
              long seqNo = source.getSeqNos().get(document);
              if (!isDropped.test(seqNo)) {
                entries.computeIfAbsent(field + "/" + seqNo, _ -> new ArrayList<>()).add(entry);
              }
            };
        Column column = source.findColumn(field);
        visitValues(column, source.getDocumentCount(), collector);
        if (column.terms() != null) {
          visitPostings(column.terms(), collector);
        }
        if (column.type() == ColumnType.TEXT) {
          assertImpactsBoundTheDocuments(column);
        }
      }
    }
    return entries;
  }

  private static void visitValues(
      Column column, int maxDoc, BiConsumer<Integer, Object> collector) {
    ValueCursor cursor = column.documents().openCursor();
    ValueBounds bounds = column.bounds();
    for (int document = cursor.nextDoc(); document < maxDoc; document = cursor.nextDoc()) {
      for (int index = 0; index < cursor.getValueCount(); index++) {
        long value = column.values().get(cursor.getStart() + index);
        collector.accept(
            document,
            column.type() == ColumnType.KEYWORD
                ? BytesRef.deepCopyOf(column.terms().openTermReader().readTerm((int) value))
                : value);
        if (bounds != null) {
          int block = document >>> bounds.blockShift();
          assertThat(value).isBetween(bounds.getMinimum(block), bounds.getMaximum(block));
        }
      }
    }
  }

  private static void visitPostings(InvertedIndex terms, BiConsumer<Integer, Object> collector) {
    for (int id = 0; id < terms.getStatistics().termCount(); id++) {
      BytesRef term = BytesRef.deepCopyOf(terms.openTermReader().readTerm(id));
      assertThat(terms.findTerm(term)).isEqualTo(id);
      assertThat(terms.findTerm(new BytesRef(Arrays.copyOf(term.bytes, term.length + 2))))
          .isEqualTo(-1);
      InvertedIndex.Postings postings = terms.getPostings(id);
      var documents = new HashSet<Integer>();
      for (int index = postings.from(); index < postings.to(); index++) {
        int document = (int) postings.documents().get(index);
        documents.add(document);
        collector.accept(
            document,
            List.of(term, postings.positions() == null ? -1 : postings.positions().get(index)));
      }
      assertThat(documents).isNotEmpty().hasSize(postings.docFreq());
    }
  }

  private static void assertImpactsBoundTheDocuments(Column column) {
    InvertedIndex terms = column.terms();
    ValueCursor norms = column.documents().openCursor();
    for (int id = 0; id < terms.getStatistics().termCount(); id++) {
      InvertedIndex.Postings postings = terms.getPostings(id);
      LongArray documents = postings.documents();
      for (int index = postings.from(); index < postings.to(); index++) {
        long document = documents.get(index);
        int frequency =
            documents.findLowerBound(index, postings.to(), document + 1)
                - documents.findLowerBound(postings.from(), index, document);
        int impact = (int) terms.getImpacts().get(index >>> BlockImpacts.BLOCK_SHIFT);
        assertThat(norms.advanceExact((int) document)).isTrue();
        assertThat(BlockImpacts.getMaxFrequency(impact))
            .isGreaterThanOrEqualTo(Math.min(frequency, BlockImpacts.SATURATED_FREQUENCY));
        assertThat(BlockImpacts.computeMinNorm(impact, frequency))
            .isLessThanOrEqualTo((int) column.values().get(norms.getStart()) & 0xFF);
      }
    }
  }
}
