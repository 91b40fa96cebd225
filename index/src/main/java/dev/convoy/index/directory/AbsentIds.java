package dev.convoy.index.directory;

import java.util.concurrent.atomic.AtomicLongArray;

/**
 * The fingerprints of recent ids that no run of one view has. A create checks its id in several
 * generations, and only the first check on a node then reads the runs. Thread-safe.
 */
final class AbsentIds {
  private static final int SLOT_COUNT = 1 << 14;

  final TermDirectory.View view;

  /** A slot is 0, or the complement of a prefix. */
  private final AtomicLongArray slots = new AtomicLongArray(SLOT_COUNT);

  AbsentIds(TermDirectory.View view) {
    this.view = view;
  }

  boolean contains(TermKey key) {
    return slots.get(selectSlot(key)) == ~key.getPrefix();
  }

  void add(TermKey key) {
    slots.lazySet(selectSlot(key), ~key.getPrefix());
  }

  private static int selectSlot(TermKey key) {
    return (int) key.getPrefix() & (SLOT_COUNT - 1);
  }
}
