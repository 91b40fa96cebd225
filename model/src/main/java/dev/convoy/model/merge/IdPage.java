package dev.convoy.model.merge;

import java.util.SortedMap;

/**
 * The ids that a range of a log changed, and the sequence number at which the next range starts.
 */
public record IdPage(SortedMap<Long, String> idsBySeqNo, long end) {}
