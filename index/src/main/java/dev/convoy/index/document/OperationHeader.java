package dev.convoy.index.document;

import org.jspecify.annotations.Nullable;

/** The attributes of an operation to encode. See the accessors of {@link Operation}. */
public record OperationHeader(
    Operation.Kind kind,
    @Nullable String id,
    long version,
    long replacedSeqNo,
    @Nullable MergeSection mergeSection) {}
