package dev.convoy.server.store;

import static dev.convoy.server.store.TestRegion.SHARD;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.convoy.index.engine.block.BlockFileWriter;
import dev.convoy.index.engine.block.SectionType;
import dev.convoy.index.engine.segment.SegmentName;
import dev.convoy.index.search.common.ShardReadException;
import dev.convoy.model.ByteWriter;
import dev.convoy.model.CorruptDataException;
import java.io.RandomAccessFile;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Executors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CommitUploaderTest {
  @Test
  void chunkThatChangesAfterTheVerificationIsNotUploaded(@TempDir Path directory) throws Exception {
    Path path = new SegmentName(0, 1, 0).resolvePath(directory);
    try (var output = new BlockFileWriter(path, BlockFileWriter.LATEST_VERSION)) {
      var content = new ByteWriter(CommitUploader.CHUNK_BYTES + 100);
      content.writeBytes(new byte[CommitUploader.CHUNK_BYTES + 100], 0, content.array().length);
      output.finishSection(new SectionType(1000, 1, false), "", content, false);
      output.finishFile();
    }
    try (var region = new TestRegion("home");
        var executor = Executors.newSingleThreadExecutor()) {
      region.store.beforePut =
          () -> {
            try (var file = new RandomAccessFile(path.toFile(), "rw")) {
              file.seek(CommitUploader.CHUNK_BYTES + 50);
              file.write(1);
            }
          };
      var uploader =
          new CommitUploader("primary", new TransferPool(executor, ByteSemaphore.ofCount(1)));
      var writer =
          new CommitWriter(
              region.control,
              new CommitRepository(region.store),
              SHARD,
              region.getPlacement().getTerm(),
              region.control.getState().version(),
              true);

      assertThatThrownBy(() -> uploader.upload(SHARD, new TestCommit(1, List.of(path)), writer))
          .isInstanceOf(ShardReadException.class)
          .hasCauseInstanceOf(CorruptDataException.class);
      assertThat(region.store.objects).hasSize(1);
    }
  }
}
