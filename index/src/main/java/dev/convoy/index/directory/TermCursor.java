package dev.convoy.index.directory;

import java.io.IOException;
import java.util.function.IntUnaryOperator;

/** Iterates over entries in ascending order of {@link TermKey#high}. A key may repeat. */
interface TermCursor {
  /** Advances, and returns false after the last entry. */
  boolean next() throws IOException;

  TermKey getKey();

  /** Adds the current postings with mapped ordinals, except where the new ordinal is negative. */
  void readPostings(IntUnaryOperator ordinalMap, Postings output);
}
