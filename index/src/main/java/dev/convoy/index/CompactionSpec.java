package dev.convoy.index;

import org.jspecify.annotations.Nullable;

/**
 * The arguments of one compaction.
 *
 * @param end the end of a reset record
 * @param sortField the field by which documents are ordered, or null for time order
 * @param purgeEnd tombstones whose last operation precedes this sequence number are dropped
 */
public record CompactionSpec(long end, @Nullable String sortField, long purgeEnd) {}
