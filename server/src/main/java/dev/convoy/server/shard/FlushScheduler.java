package dev.convoy.server.shard;

import dev.convoy.model.CatalogSize;
import dev.convoy.model.ClusterState;
import java.util.Comparator;
import java.util.List;

/** Polls the maintenance of the active copies, and keeps their memory tails within the budget. */
final class FlushScheduler {
  private final ShardContext context;

  FlushScheduler(ShardContext context) {
    this.context = context;
  }

  void tick() {
    long nowNanos = System.nanoTime();
    // The catalog and the copies take their heap from the share of the tails, but never all of it.
    ClusterState state = context.metadata.getState();
    long tailBytes =
        Math.min(
            context.budgets.catalogBytes,
            state.catalogSize().getTotalBytes()
                + (long) CatalogSize.CHANGE_BYTES * state.changes().size()
                + (long) CatalogSize.HOSTED_COPY_BYTES * context.copies.listAll().size());
    List<HostedCopy> activeCopies =
        context.protocol.getReplication().listActiveShards().stream()
            .map(context.copies::get)
            .toList();
    for (HostedCopy copy : activeCopies) {
      copy.maintenance.poll(nowNanos);
      tailBytes += copy.getIndex().getUnflushedBytes();
      if (copy.applier.hasQueuedRecords()) {
        context.applies.execute(copy.applier::applyOrDelegate);
      }
    }
    context.memory.setTailBytes(tailBytes);
    if (tailBytes > context.budgets.tailFlushBytes) {
      flushLargestTails(activeCopies, tailBytes - context.budgets.tailFlushBytes);
    }
  }

  private static void flushLargestTails(List<HostedCopy> activeCopies, long excessBytes) {
    record Tail(HostedCopy copy, long byteCount) {}
    List<Tail> tails =
        activeCopies.stream()
            .map(copy -> new Tail(copy, copy.getIndex().getUnflushedBytes()))
            .sorted(Comparator.comparingLong(Tail::byteCount).reversed())
            .toList();
    long releasedBytes = 0;
    for (int index = 0; index < tails.size() && releasedBytes < excessBytes; index++) {
      tails.get(index).copy.maintenance.startFlush();
      releasedBytes += tails.get(index).byteCount;
    }
  }
}
