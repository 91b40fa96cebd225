package dev.convoy.protocol.compaction;

/** What one copy does next. A failed step changes nothing, and is selected again. */
public sealed interface CompactionStep {
  /** Nothing is due before this running time, unless the copy or its placement changes. */
  record Sleep(long untilMillis) implements CompactionStep {}

  /** A compaction is due, but {@code blocker} still needs the history. Ask again soon. */
  record Wait(Blocker blocker) implements CompactionStep {}

  /** Submit {@code StoreCommand.record_garbage}. */
  record RecordGarbage() implements CompactionStep {}

  /** Log a reset, which orders every region to compact up to it. */
  record LogReset() implements CompactionStep {}

  /** Flush, and store the commit. */
  record Upload() implements CompactionStep {}

  /** Submit {@code StoreCommand.offer_sealing}. It is selected once, even if it fails. */
  record OfferSealing() implements CompactionStep {}

  /** Replace the history below {@code end}. */
  record Compact(long end) implements CompactionStep {}

  /** Delete the store's garbage, then submit {@code StoreCommand.record_collection}. */
  record Collect(String manifestKey) implements CompactionStep {}

  /** Delete the objects that a restore has left, then submit {@code StoreCommand.end_retention}. */
  record EndRetention(String manifestKey, long discardedGeneration) implements CompactionStep {}

  /** Take the sealed files of the stored commit. */
  record Install() implements CompactionStep {}

  /** Who needs history that a compaction would remove. */
  enum Blocker {
    COPY,
    RETENTION_LEASE,
    PINNED_COMMIT,
    OUTSTANDING_TAIL
  }
}
