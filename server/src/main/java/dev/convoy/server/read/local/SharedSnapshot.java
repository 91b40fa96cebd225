package dev.convoy.server.read.local;

import dev.convoy.index.ShardSnapshot;
import io.netty.util.AbstractReferenceCounted;
import io.netty.util.ReferenceCounted;
import java.io.IOException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A snapshot that closes once every search and point in time that uses it has released it. */
final class SharedSnapshot extends AbstractReferenceCounted {
  private static final Logger LOGGER = LoggerFactory.getLogger(SharedSnapshot.class);

  private final ShardSnapshot snapshot;

  SharedSnapshot(ShardSnapshot snapshot) {
    this.snapshot = snapshot;
  }

  ShardSnapshot getSnapshot() {
    return snapshot;
  }

  @Override
  public ReferenceCounted touch(Object hint) {
    return this;
  }

  @Override
  protected void deallocate() {
    try {
      snapshot.close();
    } catch (IOException e) {
      LOGGER.warn("failed to close a snapshot of shard {}", snapshot.getShardId(), e);
    }
  }
}
