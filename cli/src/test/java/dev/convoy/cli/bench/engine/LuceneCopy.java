package dev.convoy.cli.bench.engine;

import dev.convoy.index.ShardSnapshot;
import dev.convoy.index.document.FieldVisitor;
import dev.convoy.index.document.Operation;
import dev.convoy.index.document.RecordDecoder;
import dev.convoy.index.engine.column.ColumnLeafReader;
import dev.convoy.index.engine.column.ColumnSet;
import dev.convoy.index.engine.column.History;
import dev.convoy.index.engine.tail.TailHistory;
import dev.convoy.index.engine.tail.TailIndexer;
import dev.convoy.index.mapping.MappedField;
import dev.convoy.model.RecordBatch;
import dev.convoy.model.RecordCursor;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import org.apache.lucene.document.Document;
import org.apache.lucene.document.Field;
import org.apache.lucene.document.KeywordField;
import org.apache.lucene.document.LatLonDocValuesField;
import org.apache.lucene.document.LatLonPoint;
import org.apache.lucene.document.NumericDocValuesField;
import org.apache.lucene.document.SortedNumericDocValuesField;
import org.apache.lucene.document.StoredField;
import org.apache.lucene.document.TextField;
import org.apache.lucene.geo.GeoEncodingUtils;
import org.apache.lucene.index.DirectoryReader;
import org.apache.lucene.index.IndexWriter;
import org.apache.lucene.index.IndexWriterConfig;
import org.apache.lucene.index.LogDocMergePolicy;
import org.apache.lucene.index.SerialMergeScheduler;
import org.apache.lucene.index.SlowCodecReaderWrapper;
import org.apache.lucene.index.SortingCodecReader;
import org.apache.lucene.search.Sort;
import org.apache.lucene.search.SortField;
import org.apache.lucene.search.SortedNumericSortField;
import org.apache.lucene.store.MMapDirectory;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.IOUtils;

/** The alternatives to the engine: the same records, fields and sort in Lucene's own segments. */
final class LuceneCopy implements MeasuredCopy, FieldVisitor {
  private static final int FLUSH_OPERATION_COUNT = 32_768;
  private static final Sort SORT =
      new Sort(new SortedNumericSortField(ColumnSet.TIMESTAMP_FIELD, SortField.Type.LONG, true));

  private final Variant variant;
  private final IndexWriter writer;
  private final RecordDecoder decoder = new RecordDecoder();
  private final Document document = new Document();
  private DirectoryReader reader;
  private TailHistory tail = new TailHistory(0, 0);

  enum Variant {
    /** {@code IndexWriter.addDocument}, with neither sources nor history. */
    INDEX_WRITER,
    /** The same, with sources in stored fields. */
    STORED_SOURCES,
    /** The engine's tail passed to {@code addIndexes}, without history and geo point trees. */
    ADD_INDEXES
  }

  LuceneCopy(Path directory, Variant variant) throws IOException {
    this.variant = variant;
    var mergePolicy = new LogDocMergePolicy();
    mergePolicy.setMergeFactor(6);
    mergePolicy.setNoCFSRatio(0);
    var config =
        new IndexWriterConfig()
            .setIndexSort(SORT)
            .setUseCompoundFile(false)
            .setMaxFullFlushMergeWaitMillis(0)
            .setMergePolicy(mergePolicy)
            .setMergeScheduler(new SerialMergeScheduler());
    writer = new IndexWriter(new MMapDirectory(directory), config);
    reader = DirectoryReader.open(writer);
  }

  @Override
  public boolean applyRecord(RecordBatch batch) {
    for (RecordCursor record = batch.openCursor(); record.next(); ) {
      int recordOffset = record.recordOffset();
      decoder.scanRecord(
          record,
          operation -> {
            tail.addOperation(operation.offset() - recordOffset);
            if (variant != Variant.ADD_INDEXES) {
              addDocument(operation);
            }
          });
      tail.appendRecord(record);
    }
    return tail.getOperationCount() >= FLUSH_OPERATION_COUNT;
  }

  @Override
  public void flush() throws IOException {
    History history = tail.createView();
    if (variant == Variant.ADD_INDEXES && history.operationCount() > 0) {
      var leaf =
          new ColumnLeafReader(
              TailIndexer.forAllFields(Long.MAX_VALUE).indexHistory(history, decoder), null, 0);
      writer.addIndexes(SortingCodecReader.wrap(SlowCodecReaderWrapper.wrap(leaf), SORT));
    }
    tail = new TailHistory(history.end(), history.endDigest());
    writer.commit();
  }

  @Override
  public int countVisibleDocuments() throws IOException {
    DirectoryReader changed = DirectoryReader.openIfChanged(reader);
    if (changed != null) {
      reader.close();
      reader = changed;
    }
    return reader.numDocs();
  }

  @Override
  public void close() throws IOException {
    IOUtils.close(reader, writer, writer.getDirectory());
  }

  @Override
  public void visitKeyword(MappedField field, byte[] bytes, int offset, int length) {
    document.add(
        new KeywordField(
            field.name(),
            BytesRef.deepCopyOf(new BytesRef(bytes, offset, length)),
            Field.Store.NO));
  }

  @Override
  public void visitText(MappedField field, byte[] bytes, int offset, int length) {
    document.add(
        new TextField(
            field.name(),
            new String(bytes, offset, length, StandardCharsets.UTF_8),
            Field.Store.NO));
  }

  @Override
  public void visitLong(MappedField field, long value) {
    document.add(SortedNumericDocValuesField.indexedField(field.name(), value));
  }

  @Override
  public void visitGeoPoint(MappedField field, int encodedLatitude, int encodedLongitude) {
    double latitude = GeoEncodingUtils.decodeLatitude(encodedLatitude);
    double longitude = GeoEncodingUtils.decodeLongitude(encodedLongitude);
    document.add(new LatLonPoint(field.name(), latitude, longitude));
    document.add(new LatLonDocValuesField(field.name(), latitude, longitude));
  }

  private void addDocument(Operation operation) {
    document.clear();
    document.add(new NumericDocValuesField(ShardSnapshot.SEQ_NO_FIELD, operation.seqNo()));
    decoder.visitValues(operation, this);
    if (variant == Variant.STORED_SOURCES) {
      document.add(new StoredField("_source", decoder.readSource(operation)));
    }
    try {
      writer.addDocument(document);
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }
}
