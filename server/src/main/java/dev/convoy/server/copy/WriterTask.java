package dev.convoy.server.copy;

import dev.convoy.index.ShardWriter;
import dev.convoy.model.proto.IndexInfo;
import java.io.IOException;

/** A step that has a primary's writer to itself. It runs again after a mapping update. */
@FunctionalInterface
public interface WriterTask {
  ShardWriter.Preparation prepare(ShardWriter writer, IndexInfo index) throws IOException;
}
