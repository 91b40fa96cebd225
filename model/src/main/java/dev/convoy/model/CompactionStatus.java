package dev.convoy.model;

/**
 * What a compaction could remove from one copy.
 *
 * @param historyStart the end of the compacted prefix, or 0
 * @param lastResetEnd the end of the last reset record, or 0
 * @param garbageCount the documents that operations from {@code historyStart} on have replaced or
 *     deleted
 * @param lastGarbageEnd the end of the last segment or tail, compacted ones included, that replaced
 *     or deleted a document, or 0. No reset lies between that operation and this end.
 * @param tombstoneCount an upper bound on the number of tombstones
 * @param emptyOperationCount the operations from {@code historyStart} on that add no document, such
 *     as no-op updates and deletes
 */
public record CompactionStatus(
    long historyStart,
    long lastResetEnd,
    long liveCount,
    long garbageCount,
    long lastGarbageEnd,
    long tombstoneCount,
    long emptyOperationCount) {}
