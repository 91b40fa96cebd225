package dev.convoy.storage.wal;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.TRUNCATE_EXISTING;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The zero-filled file of a busy log's next segment. Extending a segment takes ten times as long as
 * a commit, and far longer while the file system writes other files, so it is done ahead on another
 * thread. Confined to the log's writer.
 */
final class SpareSegment {
  static final String FILE_NAME = "spare.tmp";

  /** A log whose segments stay smaller writes too little to be worth the space. */
  static final long MIN_USED_BYTES = 16 << 20;

  /** A segment of a node ends soon after 32 MiB. */
  static final long FILE_BYTES = 34 << 20;

  private static final Logger LOG = LoggerFactory.getLogger(SpareSegment.class);

  private final Path path;
  private final Executor executor;

  /** Completes with whether the file is complete. */
  private @Nullable CompletableFuture<Boolean> preparation;

  /** Deletes the file of an earlier boot, which may be incomplete. */
  SpareSegment(Path directory, Executor executor) throws IOException {
    this.path = directory.resolve(FILE_NAME);
    this.executor = executor;
    Files.deleteIfExists(path);
  }

  /** {@code usedBytes} is the write position in the current segment. */
  void prepareIfDue(long usedBytes) {
    if (preparation == null && usedBytes >= MIN_USED_BYTES) {
      preparation = CompletableFuture.supplyAsync(this::tryFillFile, executor);
    }
  }

  /** Returns the file, which the caller must rename, or null if it is not ready. Never waits. */
  @Nullable Path pollFile() {
    if (preparation == null || !preparation.isDone()) {
      return null;
    }
    boolean isComplete = preparation.join();
    preparation = null;
    return isComplete ? path : null;
  }

  private boolean tryFillFile() {
    try (FileChannel channel = FileChannel.open(path, CREATE, TRUNCATE_EXISTING, WRITE)) {
      // Small steps keep the disk's queue short for the log's own fsyncs.
      for (long size = 0; size < FILE_BYTES; ) {
        size = SegmentWriter.appendZeros(channel, size, size + SegmentWriter.ZERO_FILL_BYTES);
      }
      return true;
    } catch (IOException failure) {
      boolean isDeleted = path.toFile().delete();
      LOG.debug("Cannot prepare {}; deleted: {}", path, isDeleted, failure);
      return false;
    }
  }
}
