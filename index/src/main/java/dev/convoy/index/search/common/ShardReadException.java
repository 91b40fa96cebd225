package dev.convoy.index.search.common;

import dev.convoy.model.CorruptDataException;
import dev.convoy.model.ShardId;
import java.io.IOException;
import java.io.UncheckedIOException;
import org.apache.lucene.util.IOSupplier;
import org.jspecify.annotations.Nullable;

/** The data of one copy could not be read. Names the shard, because a read may span many. */
public final class ShardReadException extends RuntimeException {
  private final ShardId shardId;
  private final Exception failure;

  private ShardReadException(ShardId shardId, Exception failure) {
    super("failed to read shard " + shardId + ": " + failure, failure);
    this.shardId = shardId;
    this.failure = failure;
  }

  /** Runs {@code read}, attributing I/O errors and corruption to {@code shardId}. */
  public static <T extends @Nullable Object> T attributeFailure(
      ShardId shardId, IOSupplier<T> read) {
    try {
      return read.get();
    } catch (IOException | UncheckedIOException | CorruptDataException failure) {
      throw new ShardReadException(shardId, failure);
    } catch (InternalError fault) {
      // The JVM reports an unreadable mapped page in this way.
      throw new ShardReadException(
          shardId, new CorruptDataException("a segment file is unreadable: " + fault.getMessage()));
    }
  }

  public ShardId getShardId() {
    return shardId;
  }

  public Exception getFailure() {
    return failure;
  }
}
