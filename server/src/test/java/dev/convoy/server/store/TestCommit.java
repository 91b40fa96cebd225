package dev.convoy.server.store;

import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.index.CommitFiles;
import dev.convoy.index.ShardIndex;
import dev.convoy.model.HighWaterMarks;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;

/** A commit of arbitrary files. */
record TestCommit(long end, List<Path> files) implements CommitFiles {
  @Override
  public long getEnd() {
    return end;
  }

  @Override
  public HighWaterMarks getMarks() {
    return HighWaterMarks.EMPTY;
  }

  @Override
  public long getDigest() {
    return -end;
  }

  @Override
  public List<Path> listFiles() {
    return files;
  }

  @Override
  public void close() {}

  ShardIndex toIndex() {
    return TestRegion.createStub(
        ShardIndex.class, Map.of("acquireCommit", _ -> this, "getFlushedEnd", _ -> end));
  }

  void assertCopiedTo(Path directory) throws IOException {
    assertThat(directory.toFile().list()).hasSameSizeAs(files);
    for (Path file : files) {
      assertThat(Files.mismatch(file, directory.resolve(file.getFileName()))).isEqualTo(-1);
    }
  }
}
