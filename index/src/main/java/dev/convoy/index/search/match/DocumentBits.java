package dev.convoy.index.search.match;

import java.io.IOException;

/** Produces the matches of one segment as bits, a window of documents at a time. */
@FunctionalInterface
interface DocumentBits {
  /** The largest number of documents in a window. */
  int MAX_WINDOW_SIZE = 1 << 14;

  /**
   * Sets bit {@code doc - (from & -64)} of {@code words} for each match from {@code from} up to
   * {@code to}, and changes no other bit. Windows ascend, and need not be adjacent.
   */
  void setBits(int from, int to, long[] words) throws IOException;

  /** Like {@link #setBits}, but may omit the matches whose bit in {@code candidates} is clear. */
  default void setCandidateBits(int from, int to, long[] candidates, long[] words)
      throws IOException {
    setBits(from, to, words);
  }
}
