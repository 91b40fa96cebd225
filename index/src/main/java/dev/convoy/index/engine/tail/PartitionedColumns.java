package dev.convoy.index.engine.tail;

import dev.convoy.index.document.FieldVisitor;
import dev.convoy.index.document.Operation;
import dev.convoy.index.document.RecordDecoder;
import dev.convoy.index.engine.column.Column;
import dev.convoy.index.engine.column.ColumnAccount;
import dev.convoy.index.engine.column.ColumnSet;
import dev.convoy.index.engine.column.History;
import dev.convoy.index.mapping.MappedField;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The columns of a tail that does not fit the heap at once, as when an earlier release logged an
 * array under hundreds of multi-fields. It keeps one partition of the fields, and scans the
 * operations again for any other. Partitions follow the order of names, in which a flush writes.
 */
final class PartitionedColumns implements ColumnSet {
  // Upper bounds of a column's heap, spare capacity included.
  private static final int NUMBER_BYTES = 20;
  private static final int TERM_BYTES = 64;
  private static final int TEXT_BYTES_PER_BYTE = 16;

  private final History history;
  private final RecordDecoder decoder;
  private final ColumnSet idColumns;
  private final List<String> fields;

  /** The ordinals of the fields that are built together with each field. */
  private final Map<String, BitSet> partitionsByField = new HashMap<>();

  private final Map<String, Long> bytesByField = new HashMap<>();

  // Guarded by this.
  private @Nullable ColumnSet partition;
  private Object buildId = new Object();

  PartitionedColumns(History history, RecordDecoder decoder, long maxPartitionBytes) {
    this.history = history;
    this.decoder = decoder;
    idColumns = TailIndexer.forIds().indexHistory(history, decoder);
    long[] bytesByOrdinal = estimateColumnBytes(history, decoder);
    List<MappedField> indexedFields =
        decoder.getMapping().listFields().stream()
            .filter(field -> field.ordinal() < bytesByOrdinal.length)
            .filter(field -> TailIndexer.hasColumn(field) && bytesByOrdinal[field.ordinal()] > 0)
            .sorted(Comparator.comparing(MappedField::name))
            .toList();
    var ordinals = new BitSet();
    long partitionBytes = 0;
    for (MappedField field : indexedFields) {
      partitionBytes += bytesByOrdinal[field.ordinal()];
      if (partitionBytes > maxPartitionBytes) {
        ordinals = new BitSet();
        partitionBytes = bytesByOrdinal[field.ordinal()];
      }
      ordinals.set(field.ordinal());
      partitionsByField.put(field.name(), ordinals);
      bytesByField.put(field.name(), bytesByOrdinal[field.ordinal()]);
    }
    fields =
        Stream.concat(
                idColumns.listFields().stream(), indexedFields.stream().map(MappedField::name))
            .toList();
  }

  boolean covers(History other) {
    return history.operationCount() == other.operationCount();
  }

  @Override
  public int getDocumentCount() {
    return idColumns.getDocumentCount();
  }

  @Override
  public boolean isSortedByTimestamp() {
    return false;
  }

  @Override
  public List<String> listFields() {
    return fields;
  }

  @Override
  public @Nullable Column findColumn(String field) {
    BitSet ordinals = partitionsByField.get(field);
    return ordinals == null ? idColumns.findColumn(field) : loadColumn(field, ordinals);
  }

  private synchronized @Nullable Column loadColumn(String field, BitSet ordinals) {
    if (partition == null || partition.findColumn(field) == null) {
      // Frees the previous partition before the next is built.
      partition = null;
      partition = TailIndexer.forFields(ordinals).indexHistory(history, decoder);
      buildId = new Object();
    }
    ColumnAccount.chargeColumn(buildId, field, bytesByField.getOrDefault(field, 0L));
    return partition.findColumn(field);
  }

  private static long[] estimateColumnBytes(History history, RecordDecoder decoder) {
    long[] bytesByOrdinal = new long[decoder.getMapping().listFields().size()];
    var visitor =
        new FieldVisitor() {
          @Override
          public void visitKeyword(MappedField field, byte[] bytes, int offset, int length) {
            bytesByOrdinal[field.ordinal()] += TERM_BYTES + 2L * length;
          }

          @Override
          public void visitText(MappedField field, byte[] bytes, int offset, int length) {
            bytesByOrdinal[field.ordinal()] += TERM_BYTES + (long) TEXT_BYTES_PER_BYTE * length;
          }

          @Override
          public void visitLong(MappedField field, long value) {
            bytesByOrdinal[field.ordinal()] += NUMBER_BYTES;
          }

          @Override
          public void visitGeoPoint(MappedField field, int latitude, int longitude) {
            bytesByOrdinal[field.ordinal()] += NUMBER_BYTES;
          }
        };
    var operation = new Operation();
    for (int index = 0; index < history.operationCount(); index++) {
      if (TailIndexer.readOperation(history, index, operation).kind() == Operation.Kind.INDEX) {
        decoder.visitValues(operation, visitor);
      }
    }
    return bytesByOrdinal;
  }
}
