package dev.convoy.index.engine;

import dev.convoy.index.document.RecordDecoder;
import dev.convoy.model.MemoryBudget;

/**
 * Counts one engine's dictionaries in the node's budget: the decoder's while a tail or a writer
 * needs it, and the writer's copy. An unneeded decoder is softly reachable. Thread-safe.
 */
final class DictionaryAccount {
  /** The tables of a writer whose dictionary is empty. */
  private static final int WRITER_BYTES = 16 << 10;

  /** Smaller dictionaries do not count as a part of a tail, because flushing would free little. */
  private static final int SMALL_DICTIONARY_BYTES = 128 << 10;

  private final MemoryBudget budget;
  private long decoderBytes;
  private boolean hasTail;
  private boolean hasWriter;
  private long heldBytes;

  DictionaryAccount(MemoryBudget budget) {
    this.budget = budget;
  }

  /** Counts a writer of {@code decoder}, or throws a 429. */
  synchronized void addWriter(RecordDecoder decoder) {
    decoderBytes = decoder.getHeapBytes();
    long addedBytes = Math.max(0, 2 * decoderBytes + WRITER_BYTES - heldBytes);
    budget.reserve(addedBytes);
    heldBytes += addedBytes;
    hasWriter = true;
    // Optional entries leave a part of the budget to new writers and new fields.
    MemoryBudget shared = budget;
    decoder.limitWriterGrowth(() -> shared.getUsedBytes() < shared.getLimitBytes() / 3 * 2);
  }

  synchronized void removeWriter() {
    hasWriter = false;
    updateBudget();
  }

  /** Counts {@code decoder} at its current size. */
  synchronized void addTail(RecordDecoder decoder) {
    decoderBytes = decoder.getHeapBytes();
    hasTail = true;
    updateBudget();
  }

  synchronized void removeTails() {
    hasTail = false;
    updateBudget();
  }

  /** Returns the bytes that count toward the share of the memory tails. */
  synchronized long getTailBytes() {
    return hasTail ? Math.max(0, decoderBytes - SMALL_DICTIONARY_BYTES) : 0;
  }

  private void updateBudget() {
    long neededBytes = hasWriter ? 2 * decoderBytes + WRITER_BYTES : hasTail ? decoderBytes : 0;
    if (neededBytes != heldBytes) {
      budget.forceReserve(neededBytes - heldBytes);
      heldBytes = neededBytes;
    }
  }
}
