package dev.convoy.protocol.replication;

import dev.convoy.model.ShardId;
import dev.convoy.protocol.replication.log.RecoveredCopy;
import dev.convoy.protocol.replication.message.ReplicationEvent;

/** Applies the {@link CopyFailurePolicy} to a copy that has just failed. */
final class CopyFailures {
  private CopyFailures() {}

  static void handleViolation(NodeContext node, CopyInvariantException violation) {
    ShardCopy copy = node.copies.get(violation.shardId);
    if (copy == null) {
      throw violation;
    }
    copy.emitEvent(ReplicationEvent.Type.INVARIANT_VIOLATION, violation.toString());
    handleFailure(
        node, new CopyFailure(copy.shardId, copy.host.getCopyId(), true, violation.toString()));
  }

  /**
   * Ignores a copy that has been replaced or is about to be, and one that cannot hold anything yet.
   */
  static void handleFailure(NodeContext node, CopyFailure failure) {
    ShardId shardId = failure.shardId();
    ShardCopy copy = node.copies.get(shardId);
    if (copy == null
        || copy.host.getCopyId() != failure.copyId()
        || copy.intake.isBeingReplaced()
        || node.damagedShards.isSettingAside(shardId)) {
      return;
    }
    if (CopyFailurePolicy.shouldSetAside(
        failure, copy.getPlacement(), copy.getIndex(), node.nodeName, copy.host.getFlushedEnd())) {
      copy.emitEvent(ReplicationEvent.Type.DAMAGE, "setting the copy aside: " + failure.cause());
      // If the cause is a committed record, the backups must fail on it now. One that had not
      // applied it would be elected and give it back to this copy, without end.
      copy.feeds.forEach(Feed::sendCommittedEnd);
      setAside(node, failure, copy.host.getFlushedEnd());
      CopyHost replacement = node.host.createCopy(shardId);
      copy.handleEvent(
          () ->
              copy.replaceWith(
                  new RecoveredCopy(shardId, replacement.getCopyId(), 0, 0), replacement, false));
    } else if (node.damagedShards.markDegraded(failure)) {
      copy.emitEvent(
          ReplicationEvent.Type.DAMAGE, "the only copy stays in service: " + failure.cause());
    }
  }

  static void setAside(NodeContext node, CopyFailure failure, long flushedEnd) {
    node.damagedShards.setAside(
        failure,
        flushedEnd,
        () -> {
          ShardCopy replacement = node.copies.get(failure.shardId());
          if (replacement != null) {
            node.runGuarded(() -> replacement.handleEvent(replacement::reconcileRole));
          }
        });
  }
}
