package dev.convoy.server.store;

import dev.convoy.model.ShardId;
import dev.convoy.model.proto.StoreCommand;
import dev.convoy.model.proto.StoredCommit;
import dev.convoy.protocol.controller.StoreCommands;
import java.io.IOException;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** One reader's pin in the cluster whose store it reads. Confined to the reader's thread. */
final class PinHolder {
  private static final int RENEWALS_PER_DURATION = 5;

  private final StoreControl control;
  private final String cluster;
  private final ShardId shardId;
  private String holder = UUID.randomUUID().toString();
  private @Nullable Thread renewalThread;

  PinHolder(StoreControl control, String cluster, ShardId shardId) {
    this.control = control;
    this.cluster = cluster;
    this.shardId = shardId;
  }

  /** Returns the pinned commit: the current one at first, then the same until {@link #release}. */
  StoredCommit acquire() throws IOException, InterruptedException {
    StoreCommand request = StoreCommand.newBuilder().setAcquirePin(holder).build();
    StoredCommit commit = TransferPool.waitForResult(submit(request.toBuilder()));
    if (renewalThread == null) {
      renewalThread = Thread.startVirtualThread(() -> renewUntilInterrupted(request));
    }
    return commit;
  }

  /** Does not wait: a pin that cannot be released expires. */
  void release() {
    if (renewalThread != null) {
      renewalThread.interrupt();
      renewalThread = null;
      var _ = submit(StoreCommand.newBuilder().setReleasePin(holder));
      // The release may be applied after the next acquisition, so that needs another holder.
      holder = UUID.randomUUID().toString();
    }
  }

  /** Asks the shard's primary for a repaired commit, which the next acquisition may return. */
  void reportDamage(DamagedObjectException damage) {
    var _ = submit(StoreCommand.newBuilder().setReportDamage(damage.getObjectName()));
    release();
  }

  private void renewUntilInterrupted(StoreCommand request) {
    try {
      while (true) {
        Thread.sleep(StoreCommands.PIN_DURATION.dividedBy(RENEWALS_PER_DURATION));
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
