package dev.convoy.index.engine.segment;

import java.io.IOException;

/** Writes an array of integers in the format of a hot or a sealed segment. */
@FunctionalInterface
interface ArrayWriter {
  void writeArray(long[] values, int count) throws IOException;
}
