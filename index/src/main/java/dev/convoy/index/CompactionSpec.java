package dev.convoy.index;

import java.io.IOException;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/**
 * The arguments of one compaction.
 *
 * @param end the end of a reset record
 * @param sortField the field by which documents are ordered, or null for time order
 * @param keepsAllColumns whether to favor search speed over size, as for a plain index
 * @param referenceFile null if no other region is known to have compacted up to {@code end}
 */
public record CompactionSpec(
    long end,
    @Nullable String sortField,
    boolean keepsAllColumns,
    @Nullable ReferenceFile referenceFile) {
  /**
   * Another region's sealed file for everything below {@code end}, whose rows are proven to equal
   * the history. The file holds that history's digest, so an equal file needs no second proof.
   */
  @FunctionalInterface
  public interface ReferenceFile {
    boolean hasSameBytes(Path file) throws IOException;
  }

  public CompactionSpec(long end, @Nullable String sortField, boolean keepsAllColumns) {
    this(end, sortField, keepsAllColumns, null);
  }

  /** Seals a generation. */
  public CompactionSpec(long end, @Nullable String sortField) {
    this(end, sortField, false);
  }
}
