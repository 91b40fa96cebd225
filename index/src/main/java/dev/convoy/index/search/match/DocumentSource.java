package dev.convoy.index.search.match;

import java.io.IOException;

/** Produces the candidates of one segment in ascending order. */
@FunctionalInterface
interface DocumentSource {
  /**
   * Writes the next candidates, at most {@code maxCount}. Returns their number, or 0 at the end.
   */
  int readBatch(int[] docs, int maxCount) throws IOException;

  /** Returns the number of unread candidates, or -1 if that takes reading them. */
  default int countRemaining() {
    return -1;
  }

  /** Returns whether {@code doc} is among the candidates that {@link #countRemaining} counts. */
  default boolean isRemaining(int doc) {
    return false;
  }
}
