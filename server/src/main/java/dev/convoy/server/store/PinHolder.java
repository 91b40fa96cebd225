package dev.convoy.server.store;

import dev.convoy.model.ShardId;
import dev.convoy.model.proto.StoreCommand;
import dev.convoy.model.proto.StoredCommit;
import dev.convoy.protocol.store.ReaderPin;
import java.io.IOException;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** One reader's pin in the cluster whose store it reads. Confined to the reader's thread. */
final class PinHolder {

  private final StoreControl control;
  private final String cluster;
  private final ShardId shardId;
  private final ReaderPin pin = new ReaderPin(UUID.randomUUID().toString());
  private @Nullable Thread renewalThread;

  PinHolder(StoreControl control, String cluster, ShardId shardId) {
    this.control = control;
    this.cluster = cluster;
    this.shardId = shardId;
  }

  /** Returns the pinned commit: the current one at first, then the same until {@link #release}. */
  StoredCommit acquire() throws IOException, InterruptedException {
    StoreCommand request = pin.acquirePin().build();
    StoredCommit commit = TransferPool.waitForResult(submit(request.toBuilder()));
    if (renewalThread == null) {
      renewalThread = Thread.startVirtualThread(() -> renewUntilInterrupted(request));
    }
    return commit;
  }

  /** Does not wait: a pin that cannot be released expires. */
  void release() {
    sendFinalCommands(pin.releasePin());
  }

  /** Asks the shard's primary for a repaired commit, which the next acquisition may return. */
  void reportDamage(DamagedObjectException damage) {
    sendFinalCommands(pin.reportDamage(damage.getObjectName()));
  }

  private void sendFinalCommands(List<StoreCommand.Builder> commands) {
    if (renewalThread != null) {
      renewalThread.interrupt();
      renewalThread = null;
    }
    for (StoreCommand.Builder command : commands) {
      var _ = submit(command);
    }
  }

  private void renewUntilInterrupted(StoreCommand request) {
    try {
      while (true) {
        Thread.sleep(ReaderPin.RENEWAL_INTERVAL);
        var _ = submit(request.toBuilder());
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  private CompletableFuture<StoredCommit> submit(StoreCommand.Builder command) {
    return control.submit(cluster, shardId, command);
  }
}
