package dev.convoy.index.engine.segment;

import dev.convoy.index.CompactionSpec;
import dev.convoy.index.engine.column.ColumnSet;
import dev.convoy.index.mapping.Mapping;
import dev.convoy.index.rows.Row;
import dev.convoy.index.rows.RowBlockWriter;
import dev.convoy.model.ShardId;
import java.util.Iterator;
import java.util.List;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/**
 * The input of a sealed segment for the sequence numbers from {@code firstSeqNo} to {@code end}.
 *
 * @param mapping the mapping at {@code end}, with the field ordinals of the log
 * @param sources hot or sealed
 * @param isDropped tests the sequence number of each document
 * @param rows called once or twice for each document that is kept, in any order
 * @param sortField ignored unless it is a keyword or numeric field of some document
 * @param keepsAllColumns whether wide fields get columns too
 * @param engineBlocks opaque. It is consumed after each row has been read once.
 * @param referenceFile if the new file equals it, its rows are not decoded
 */
public record SealedContent(
    ShardId shardId,
    long firstSeqNo,
    long end,
    Mapping mapping,
    List<ColumnSet> sources,
    LongPredicate isDropped,
    RowSource rows,
    @Nullable String sortField,
    boolean keepsAllColumns,
    Iterator<byte[]> engineBlocks,
    CompactionSpec.@Nullable ReferenceFile referenceFile) {

  /** Reads a document of one of the {@code sources}. */
  @FunctionalInterface
  public interface RowSource {
    Row readRow(int sourceIndex, int document);

    /** Adds the document to {@code writer}. Returns its row if that took reading it. */
    default @Nullable Row copyRow(int sourceIndex, int document, RowBlockWriter writer) {
      Row row = readRow(sourceIndex, document);
      writer.addRow(row);
      return row;
    }
  }
}
