package dev.convoy.index.engine.tail;

import dev.convoy.index.MalformedRecordException;
import dev.convoy.index.ShardSnapshot;
import dev.convoy.index.document.FieldVisitor;
import dev.convoy.index.document.Operation;
import dev.convoy.index.document.RecordDecoder;
import dev.convoy.index.document.WordSequence;
import dev.convoy.index.engine.column.Column;
import dev.convoy.index.engine.column.ColumnSet;
import dev.convoy.index.engine.column.ColumnType;
import dev.convoy.index.engine.column.History;
import dev.convoy.index.mapping.FieldType;
import dev.convoy.index.mapping.MappedField;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Predicate;
import org.apache.lucene.util.BytesRef;
import org.jspecify.annotations.Nullable;

/**
 * Turns a tail's operations into columns. It runs only when a search or a flush needs them, so a
 * copy that nobody searches indexes each tail in one cache-friendly pass. Thread-safe.
 */
public final class TailIndexer {

  private static final ThreadLocal<TermBatch> BATCH = ThreadLocal.withInitial(TermBatch::new);

  /** The values and bytes between two checks of {@link #maxHeapBytes}. */
  private static final int HEAP_CHECK_INTERVAL = 1 << 17;

  /** Null in {@link Scope#IDS}. */
  private final @Nullable Predicate<MappedField> selection;

  private final long maxHeapBytes;
  private final List<ColumnBuilder> builders = new ArrayList<>();
  private final Map<String, Integer> builderIndexes = new HashMap<>();
  private Map<String, Integer> publishedIndexes = Map.of();
  private @Nullable ColumnBuilder[] buildersByOrdinal = new ColumnBuilder[0];
  private final NumberColumnBuilder seqNos =
      new NumberColumnBuilder(ShardSnapshot.SEQ_NO_FIELD, ColumnType.SEQ_NO);
  private @Nullable KeywordColumnBuilder ids;
  private int operationCount;
  private int documentCount;
  private volatile long heapBytes;

  /** Set once the columns have exceeded {@link #maxHeapBytes}. No builder is kept from then on. */
  private @Nullable PartitionedColumns partitionedColumns;

  /** Set if an operation left its document half indexed. */
  private @Nullable RuntimeException failure;

  /** The columns that an indexer builds besides the sequence numbers. */
  public enum Scope {
    ALL_FIELDS,
    IDS
  }

  private TailIndexer(@Nullable Predicate<MappedField> selection, long maxHeapBytes) {
    this.selection = selection;
    this.maxHeapBytes = maxHeapBytes;
    registerBuilder(ShardSnapshot.SEQ_NO_FIELD, seqNos);
  }

  /** Columns that take more than {@code maxHeapBytes} together are built a few at a time. */
  public static TailIndexer forAllFields(long maxHeapBytes) {
    return new TailIndexer(TailIndexer::hasColumn, maxHeapBytes);
  }

  public static TailIndexer forIds() {
    return new TailIndexer(null, Long.MAX_VALUE);
  }

  /** {@code ordinals} must name only fields for which {@link #hasColumn} holds. */
  static TailIndexer forFields(BitSet ordinals) {
    return new TailIndexer(field -> ordinals.get(field.ordinal()), Long.MAX_VALUE);
  }

  static boolean hasColumn(MappedField field) {
    return field.indexed() || (field.hasDocValues() && field.type() != FieldType.TEXT);
  }

  /** Positions {@code operation} at {@code index} of a {@link TailHistory} view, and returns it. */
  static Operation readOperation(History history, int index, Operation operation) {
    byte[] bytes = ((TailHistory.HeapBytes) history.bytes()).array();
    int offset = (int) history.operationOffsets().get(index);
    return operation.readAt(bytes, offset, history.firstSeqNo() + index);
  }

  /** Returns the columns of a {@link TailHistory} view that is no shorter than the previous one. */
  public synchronized ColumnSet indexHistory(History history, RecordDecoder decoder) {
    if (failure == null) {
      try {
        if (partitionedColumns == null && tryIndexOperations(history, decoder)) {
          return buildColumns();
        }
        if (partitionedColumns == null || !partitionedColumns.covers(history)) {
          partitionedColumns = new PartitionedColumns(history, decoder, maxHeapBytes);
        }
        return partitionedColumns;
      } catch (RuntimeException thrown) {
        failure = thrown;
      }
    }
    throw new MalformedRecordException(
        "failed to index operation " + (history.firstSeqNo() + operationCount), failure);
  }

  /** May be called by any thread. */
  public long getHeapBytes() {
    return heapBytes;
  }

  /** Returns false, and drops the builders, if they exceed {@link #maxHeapBytes}. */
  private boolean tryIndexOperations(History history, RecordDecoder decoder) {
    try {
      indexOperations(history, decoder);
      return true;
    } catch (HeapLimitException exceeded) {
      BATCH.remove();
      builders.clear();
      buildersByOrdinal = new ColumnBuilder[0];
      ids = null;
      heapBytes = maxHeapBytes;
      return false;
    }
  }

  private void indexOperations(History history, RecordDecoder decoder) {
    var operation = new Operation();
    var visitor = new Visitor();
    visitor.batch.start();
    for (; operationCount < history.operationCount(); operationCount++) {
      if (readOperation(history, operationCount, operation).kind() == Operation.Kind.INDEX) {
        indexDocument(operation, decoder, visitor);
      }
    }
    visitor.batch.finish();
  }

  private void indexDocument(Operation operation, RecordDecoder decoder, Visitor visitor) {
    seqNos.addValue(documentCount, operation.seqNo());
    String id = operation.id();
    if (id != null) {
      if (ids == null) {
        ids = new KeywordColumnBuilder(ColumnSet.ID_FIELD);
        registerBuilder(ColumnSet.ID_FIELD, ids);
      }
      BytesRef term = ColumnSet.computeIdTerm(id);
      visitor.batch.addTerm(ids, documentCount, term.bytes, term.offset, term.length);
    }
    if (selection != null) {
      decoder.visitValues(operation, visitor);
    }
    documentCount++;
  }

  private ColumnSet buildColumns() {
    var columns = new Column[builders.size()];
    long byteCount = 0;
    for (int index = 0; index < columns.length; index++) {
      columns[index] = builders.get(index).buildColumn();
      byteCount += builders.get(index).getHeapBytes();
    }
    heapBytes = byteCount;
    if (publishedIndexes.size() < builderIndexes.size()) {
      publishedIndexes = new HashMap<>(builderIndexes);
    }
    return new TailColumns(documentCount, publishedIndexes, columns);
  }

  private ColumnBuilder getBuilder(MappedField field) {
    ColumnBuilder builder =
        field.ordinal() < buildersByOrdinal.length ? buildersByOrdinal[field.ordinal()] : null;
    return builder != null ? builder : createBuilder(field);
  }

  private ColumnBuilder createBuilder(MappedField field) {
    ColumnBuilder builder =
        switch (field.type()) {
          case KEYWORD, IP -> new KeywordColumnBuilder(field.name());
          case TEXT -> new TextColumnBuilder(field);
          case GEO_POINT -> new NumberColumnBuilder(field.name(), ColumnType.GEO_POINT);
          case LONG, INTEGER -> new NumberColumnBuilder(field.name(), ColumnType.INTEGRAL);
          default -> new NumberColumnBuilder(field.name(), ColumnType.NUMERIC);
        };
    if (field.ordinal() >= buildersByOrdinal.length) {
      buildersByOrdinal = Arrays.copyOf(buildersByOrdinal, 2 * field.ordinal() + 1);
    }
    buildersByOrdinal[field.ordinal()] = builder;
    registerBuilder(field.name(), builder);
    return builder;
  }

  private void registerBuilder(String field, ColumnBuilder builder) {
    builderIndexes.put(field, builders.size());
    builders.add(builder);
  }

  private final class Visitor implements FieldVisitor.OfInlineTerms {
    final TermBatch batch = BATCH.get();

    private long uncheckedCount;

    @Override
    public boolean acceptsField(MappedField field) {
      return Objects.requireNonNull(selection).test(field);
    }

    @Override
    public void visitKeyword(MappedField field, byte[] bytes, int offset, int length) {
      if (admitValue(field, length)) {
        batch.addTerm(
            (KeywordColumnBuilder) getBuilder(field), documentCount, bytes, offset, length);
      }
    }

    @Override
    public void visitInlineKeyword(MappedField field, long low, long high) {
      if (admitValue(field, TermKeys.MAX_INLINE_BYTES)) {
        batch.addInlineTerm((KeywordColumnBuilder) getBuilder(field), documentCount, low, high);
      }
    }

    @Override
    public void visitInlineTokens(MappedField field, long[] words, int tokenCount) {
      if (admitValue(field, tokenCount * Long.BYTES)) {
        ((TextColumnBuilder) getBuilder(field))
            .addInlineTokens(documentCount, words, tokenCount, batch);
      }
    }

    @Override
    public void visitText(MappedField field, byte[] bytes, int offset, int length) {
      if (admitValue(field, length)) {
        ((TextColumnBuilder) getBuilder(field))
            .addValue(documentCount, bytes, offset, length, batch);
      }
    }

    @Override
    public boolean visitWords(MappedField field, WordSequence words) {
      return !admitValue(field, words.getWordCount())
          || ((TextColumnBuilder) getBuilder(field)).addWords(documentCount, words, batch);
    }

    @Override
    public void visitLong(MappedField field, long value) {
      if (admitValue(field, 0)) {
        ((NumberColumnBuilder) getBuilder(field)).addValue(documentCount, value);
      }
    }

    @Override
    public void visitGeoPoint(MappedField field, int latitude, int longitude) {
      visitLong(field, ((long) latitude << Integer.SIZE) | Integer.toUnsignedLong(longitude));
    }

    private boolean admitValue(MappedField field, int length) {
      uncheckedCount += length + 1;
      if (uncheckedCount > HEAP_CHECK_INTERVAL) {
        checkHeapLimit();
      }
      return acceptsField(field);
    }

    private void checkHeapLimit() {
      uncheckedCount = 0;
      if (builders.stream().mapToLong(ColumnBuilder::getHeapBytes).sum() > maxHeapBytes) {
        throw new HeapLimitException();
      }
    }
  }

  private static final class HeapLimitException extends RuntimeException {
    HeapLimitException() {
      super(null, null, false, false);
    }
  }

  private record TailColumns(int documentCount, Map<String, Integer> indexes, Column[] columns)
      implements ColumnSet {
    @Override
    public int getDocumentCount() {
      return documentCount;
    }

    @Override
    public boolean isSortedByTimestamp() {
      return false;
    }

    @Override
    public List<String> listFields() {
      return List.copyOf(indexes.keySet());
    }

    @Override
    public @Nullable Column findColumn(String field) {
      Integer index = indexes.get(field);
      return index == null ? null : columns[index];
    }
  }
}
