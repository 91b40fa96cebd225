package dev.convoy.cli.bench.engine;

import dev.convoy.model.RecordBatch;
import java.io.Closeable;
import java.io.IOException;

/** The operations of a shard copy that {@link EngineBenchmark} times. */
interface MeasuredCopy extends Closeable {
  /** Returns whether a flush is due. */
  boolean applyRecord(RecordBatch record) throws IOException;

  void flush() throws IOException;

  /** Runs the merges that {@link #flush} does not run itself. */
  default void merge() throws IOException {}

  /** Makes every applied record searchable. */
  int countVisibleDocuments() throws IOException;
}
