package dev.convoy.index.rows;

import dev.convoy.index.document.SplitSource;
import dev.convoy.model.Branch;
import org.jspecify.annotations.Nullable;

/**
 * One live document of a compacted segment.
 *
 * @param branch the epoch and incarnation in the header of the record that held the document
 * @param id null if it is the generated one
 */
public record Row(
    long seqNo, Branch branch, long version, @Nullable String id, SplitSource source) {}
