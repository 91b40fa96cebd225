package dev.convoy.index.engine.segment;

import dev.convoy.index.engine.column.ColumnSet;
import dev.convoy.index.engine.column.History;

/**
 * What a segment or a complete tail contributes to a new segment.
 *
 * @param purgedCount the documents of {@code history} that merges have dropped from {@code columns}
 * @param requiredEnd see {@link Segment#getRequiredEnd}
 * @param replacedSeqNos the documents, here or earlier, that these operations replaced or deleted
 */
public record SegmentContent(
    History history,
    ColumnSet columns,
    int purgedCount,
    long requiredEnd,
    long[] replacedSeqNos,
    DecoderState decoderState) {}
