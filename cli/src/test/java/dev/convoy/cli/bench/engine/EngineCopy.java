package dev.convoy.cli.bench.engine;

import dev.convoy.index.ShardSnapshot;
import dev.convoy.index.engine.ShardEngine;
import dev.convoy.model.RecordBatch;
import dev.convoy.model.ShardId;
import java.io.IOException;
import java.nio.file.Path;

/** A copy in Convoy's engine. */
record EngineCopy(ShardEngine engine) implements MeasuredCopy {
  EngineCopy(Path directory) throws IOException {
    this(ShardEngine.open(directory, new ShardId(0, 0)));
  }

  @Override
  public boolean applyRecord(RecordBatch record) {
    engine.apply(record);
    return engine.shouldFlush();
  }

  @Override
  public void flush() throws IOException {
    engine.flush();
  }

  @Override
  public void merge() throws IOException {
    engine.merge();
  }

  @Override
  public int countVisibleDocuments() throws IOException {
    try (ShardSnapshot snapshot = engine.acquireSnapshot()) {
      return snapshot.getReader().numDocs();
    }
  }

  @Override
  public void close() {
    engine.close();
  }
}
