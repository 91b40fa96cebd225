package dev.convoy.index.write;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import dev.convoy.index.ShardSnapshot.StoredDocument;
import dev.convoy.index.ShardStatistics;
import dev.convoy.index.ShardWriter.MappingUpdateRequired;
import dev.convoy.index.ShardWriter.Preparation;
import dev.convoy.index.ShardWriter.Prepared;
import dev.convoy.index.document.FieldVisitor;
import dev.convoy.index.document.Operation;
import dev.convoy.index.document.RecordDecoder;
import dev.convoy.index.document.RecordFold;
import dev.convoy.index.document.SplitSource;
import dev.convoy.index.document.WordSequence;
import dev.convoy.index.mapping.MappedField;
import dev.convoy.index.mapping.Mapping;
import dev.convoy.model.LogLineage;
import dev.convoy.model.RecordBatch;
import dev.convoy.model.RecordCursor;
import dev.convoy.model.RequestId;
import dev.convoy.model.ShardId;
import dev.convoy.model.WriteItem;
import dev.convoy.model.WriteResult;
import dev.convoy.model.merge.DocumentRecord;
import dev.convoy.model.merge.IdPage;
import dev.convoy.model.merge.RecordSnapshot;
import dev.convoy.model.proto.IndexInfo;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.SortedMap;
import org.apache.lucene.geo.GeoEncodingUtils;
import org.junit.jupiter.api.Assertions;
import org.junit.jupiter.api.function.ThrowingSupplier;

/** A real writer and decoder, with maps in place of the engine and the controller. */
public final class InMemoryShard implements DocumentLookup {
  public static final ShardId SHARD_ID = new ShardId(0x1234_5678_9ABCL, 0);

  final Map<String, StoredDocument> liveDocuments = new HashMap<>();
  RecordDecoder decoder = new RecordDecoder();
  IndexInfo index;
  PrimaryWriter writer;

  /** Takes effect at the next {@link #restart}. */
  WriteLimits limits = new WriteLimits();

  /** Documents that count as applied before the first operation. */
  long omittedDocumentCount;

  private final List<Operation> operations = new ArrayList<>();
  private long term;

  public InMemoryShard(String mappingJson) {
    this(IndexInfo.newBuilder().setMappingJson(Mapping.parse(mappingJson).toJson()));
  }

  public InMemoryShard(IndexInfo.Builder index) {
    this.index = index.setUuid(SHARD_ID.indexUuid()).setMappingVersion(1).build();
    restart(1);
  }

  /** Lets tests spell JSON with single quotes. */
  public static String toJson(String singleQuoted) {
    return singleQuoted.replace('\'', '"');
  }

  /** The source lies inside a larger buffer, as in a bulk request. */
  public static WriteItem createItem(WriteItem.Type type, String id, byte[] source) {
    byte[] buffer = new byte[source.length + 6];
    System.arraycopy(source, 0, buffer, 3, source.length);
    return new WriteItem(type, id, WriteItem.UNCONDITIONAL, 0, buffer, 3, source.length);
  }

  public static WriteItem createItem(WriteItem.Type type, String id, String singleQuoted) {
    return createItem(type, id, toJson(singleQuoted).getBytes(UTF_8));
  }

  /** Reloads the decoder from its saved state and opens a writer for the next term. */
  public void restart(long epoch) {
    decoder = RecordDecoder.load(decoder.saveState());
    writer = new PrimaryWriter(SHARD_ID, epoch, ++term, decoder, this, limits);
  }

  public Prepared prepare(WriteItem... items) {
    return prepareWithMappingUpdates(
        () -> writer.prepare(new RequestId(1, 1), List.of(items), index));
  }

  public List<WriteResult> write(WriteItem... items) {
    Prepared prepared = prepare(items);
    if (prepared.record() != null) {
      apply(prepared.record());
    }
    return prepared.results();
  }

  /** Writes one document and returns its sequence number, or throws its error. */
  public long appendDocument(byte[] source) {
    return switch (write(createItem(WriteItem.Type.CREATE, null, source)).getFirst()) {
      case WriteResult.Success success -> success.seqNo();
      case WriteResult.Failure failure -> throw failure.error();
    };
  }

  /** Stores a document as a merge does, without the checks of a client's write. */
  long mergeDocument(String id, byte[] source) {
    RecordBatch record =
        prepareWithMappingUpdates(
                () ->
                    writer.prepareMerge(
                        merge -> merge.putDocument(id, ByteString.copyFrom(source)), index))
            .record();
    apply(record);
    return record.firstSeqNo();
  }

  public void apply(RecordBatch batch) {
    for (RecordCursor record = batch.openCursor(); record.next(); ) {

      decoder.scanRecord(record, operation -> applyOperation(record, operation));
    }
  }

  public void putMapping(String json) {
    setMapping(getMapping().merge(Mapping.parse(json)));
  }

  public Mapping getMapping() {
    return Mapping.parse(index.getMappingJson());
  }

  public int measureDecoderState() {
    return decoder.saveState().length;
  }

  public int measureOperation(long seqNo) {
    return operations.get((int) seqNo).endOffset() - operations.get((int) seqNo).offset();
  }

  public byte[] readSource(long seqNo) {
    Operation operation = operations.get((int) seqNo);
    byte[] source = decoder.readSource(operation);
    Assertions.assertEquals(
        source.length <= 768 ? 0 : source.length, operation.largeSourceLength(), 255.0);
    return source;
  }

  /** Returns {@code field=value} for each indexed value. */
  public List<String> readValues(long seqNo) {
    var values = new ArrayList<String>();
    visitValues(seqNo, new FormattingVisitor(values));
    return values;
  }

  public void visitValues(long seqNo, FieldVisitor visitor) {
    decoder.visitValues(operations.get((int) seqNo), visitor);
  }

  public SplitSource splitSource(long seqNo) {
    return decoder.splitSource(operations.get((int) seqNo));
  }

  public SplitSource.Cursor openCursor(long seqNo) {
    return decoder.openCursor(operations.get((int) seqNo));
  }

  /** Returns the mapping with the field ordinals of the log. */
  public Mapping getLoggedMapping() {
    return decoder.getMapping();
  }

  /** Returns a visitor that adds to {@code values} what {@link #readValues} lists. */
  public static FieldVisitor createFormattingVisitor(List<String> values) {
    return new FormattingVisitor(values);
  }

  /** Returns the words of the text values that are stored as words. */
  public List<String> readWords(long seqNo) {
    var result = new ArrayList<String>();
    decoder.visitValues(
        operations.get((int) seqNo),
        new FormattingVisitor(new ArrayList<>()) {
          @Override
          public boolean visitWords(MappedField field, WordSequence words) {
            for (int word = 0; word < words.getWordCount(); word++) {
              result.add(words.readWord(word).utf8ToString());
            }
            return true;
          }
        });
    return result;
  }

  @Override
  public long getAppliedEnd() {
    return omittedDocumentCount + operations.size();
  }

  @Override
  public StoredDocument findDocument(String id) {
    return liveDocuments.get(id);
  }

  @Override
  public RecordSnapshot acquireRecords() {
    LogLineage lineage = decoder.getLineage();
    return new RecordSnapshot() {
      @Override
      public LogLineage getLineage() {
        return lineage;
      }

      @Override
      public DocumentRecord findRecord(String id) {
        return RecordFold.applyOperations(
            DocumentRecord.createAbsent(id),
            operations.stream().filter(operation -> id.equals(operation.id())).iterator(),
            lineage,
            decoder,
            /* tracksAllOperations= */ false);
      }

      @Override
      public ByteString findRemovedSource(DocumentRecord removed) {
        throw new UnsupportedOperationException();
      }

      @Override
      public SortedMap<Long, String> listIdsBySeqNo(RecordBatch records) {
        throw new UnsupportedOperationException();
      }

      @Override
      public IdPage listIds(long fromSeqNo, int maxBytes) {
        throw new UnsupportedOperationException();
      }

      @Override
      public void close() {}
    };
  }

  @Override
  public ShardStatistics getStatistics() {
    return new ShardStatistics(omittedDocumentCount + liveDocuments.size(), 0, 0, 0);
  }

  Prepared prepareWithMappingUpdates(ThrowingSupplier<Preparation> attempt) {
    Preparation preparation = Assertions.assertDoesNotThrow(attempt);
    if (preparation instanceof MappingUpdateRequired(String mappingJson)) {
      setMapping(getMapping().mergeDynamic(Mapping.parse(mappingJson)));
      preparation = Assertions.assertDoesNotThrow(attempt);
    }
    return (Prepared) preparation;
  }

  private void setMapping(Mapping mapping) {
    index =
        index.toBuilder()
            .setMappingJson(mapping.toJson())
            .setMappingVersion(index.getMappingVersion() + 1)
            .build();
  }

  private void applyOperation(RecordCursor record, Operation operation) {
    long seqNo = operation.seqNo();
    operations.add(new Operation().readAt(record.array(), operation.offset(), seqNo));
    String id = operation.resolveId(SHARD_ID, decoder.getLineage().getBranch(record));
    StoredDocument replaced =
        switch (operation.kind()) {
          case INDEX ->
              liveDocuments.put(
                  id,
                  new StoredDocument(
                      id, seqNo, record.term(), operation.version(), readSource(seqNo)));
          case DELETE -> liveDocuments.remove(id);
          case NOOP -> null;
        };
    Assertions.assertEquals(replaced == null ? -1 : replaced.seqNo(), operation.replacedSeqNo());
  }

  private static class FormattingVisitor implements FieldVisitor {
    private final List<String> values;

    FormattingVisitor(List<String> values) {
      this.values = values;
    }

    @Override
    public void visitKeyword(MappedField field, byte[] bytes, int offset, int length) {
      values.add(field.name() + "=" + new String(bytes, offset, length, UTF_8));
    }

    @Override
    public void visitText(MappedField field, byte[] bytes, int offset, int length) {
      visitKeyword(field, bytes, offset, length);
    }

    @Override
    public void visitLong(MappedField field, long value) {
      String text =
          field.type().isFloatingPoint()
              ? Double.toString(field.type().decodeDouble(value))
              : Long.toString(value);
      values.add(field.name() + "=" + text);
    }

    @Override
    public void visitGeoPoint(MappedField field, int latitude, int longitude) {
      values.add(
          String.format(
              Locale.ROOT,
              "%s=%.3f/%.3f",
              field.name(),
              GeoEncodingUtils.decodeLatitude(latitude),
              GeoEncodingUtils.decodeLongitude(longitude)));
    }
  }
}
