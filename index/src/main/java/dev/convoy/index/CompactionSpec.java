package dev.convoy.index;

import org.jspecify.annotations.Nullable;

/**
 * The arguments of one compaction.
 *
 * @param end the end of a reset record
 * @param sortField the field by which documents are ordered, or null for time order
 * @param keepsAllColumns whether to favor search speed over size, as for a plain index
 */
public record CompactionSpec(long end, @Nullable String sortField, boolean keepsAllColumns) {
  /** Seals a generation. */
  public CompactionSpec(long end, @Nullable String sortField) {
    this(end, sortField, false);
  }
}
