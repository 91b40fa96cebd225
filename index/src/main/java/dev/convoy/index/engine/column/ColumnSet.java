package dev.convoy.index.engine.column;

import dev.convoy.index.ShardSnapshot;
import dev.convoy.model.Sha256;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Objects;
import org.apache.lucene.util.BytesRef;
import org.jspecify.annotations.Nullable;

/** The columns of one leaf: a segment, or a prefix of a memory tail. Immutable and thread-safe. */
public interface ColumnSet {
  /** The field by which segments are sorted. */
  String TIMESTAMP_FIELD = "@timestamp";

  /** The keyword field that holds the {@link #computeIdTerm terms} of explicit ids. */
  String ID_FIELD = "_id";

  int ID_TERM_BYTES = 5;

  /** Returns a hash, since the history holds the id itself. Different ids may share a term. */
  static BytesRef computeIdTerm(String id) {
    return new BytesRef(Sha256.computeHash(id.getBytes(StandardCharsets.UTF_8)), 0, ID_TERM_BYTES);
  }

  /** Stands for the columns of documents without explicit ids, in a segment that omits them. */
  record Omitted(int documentCount) implements ColumnSet {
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
      return List.of();
    }

    @Override
    public @Nullable Column findColumn(String field) {
      return null;
    }
  }

  /** Returns the number of documents, deleted ones included. */
  int getDocumentCount();

  /** Returns whether each document has one timestamp and their order is descending. */
  boolean isSortedByTimestamp();

  List<String> listFields();

  @Nullable Column findColumn(String field);

  /** Opens every column, which the first search of each would otherwise do. */
  default void preloadColumns() {
    listFields().forEach(this::findColumn);
  }

  /** Returns a small object that identifies these columns, or null if they are short-lived. */
  default @Nullable Object getCacheKey() {
    return null;
  }

  /**
   * Loads the timestamps and sequence numbers of the first {@code count} of {@code documents}
   * together, so that their cache misses or disk reads overlap. Requires {@link
   * #isSortedByTimestamp}.
   */
  default void prefetchHits(int[] documents, int count) {
    long[] discarded = new long[count];
    getSeqNos().gather(documents, count, discarded);
    Objects.requireNonNull(findColumn(TIMESTAMP_FIELD))
        .values()
        .gather(documents, count, discarded);
  }

  /** Returns each document's sequence number. Requires at least one document. */
  default LongArray getSeqNos() {
    return Objects.requireNonNull(findColumn(ShardSnapshot.SEQ_NO_FIELD)).values();
  }
}
