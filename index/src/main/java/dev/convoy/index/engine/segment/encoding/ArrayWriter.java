package dev.convoy.index.engine.segment.encoding;

import java.io.IOException;

/** Writes an array of integers in the format of a hot or a sealed segment. */
@FunctionalInterface
public interface ArrayWriter {
  void writeArray(long[] values, int count) throws IOException;
}
