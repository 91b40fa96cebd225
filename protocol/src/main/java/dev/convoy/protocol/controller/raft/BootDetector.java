package dev.convoy.protocol.controller.raft;

import dev.convoy.model.proto.ControllerStatus;
import dev.convoy.protocol.controller.leadership.Boots;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether a new Raft leader follows one of the cluster's {@link Boots}, or only a
 * controller failover. It is a failover if a majority of the controllers has run since it witnessed
 * the recorded boot. Thread-safe.
 */
public final class BootDetector {
  private final int memberCount;
  private int answerCount;
  private int witnessCount;
  private int copyCount;

  public BootDetector(int memberCount) {
    this.memberCount = memberCount;
  }

  /**
   * Takes one member's status, or null if the request failed. Call it once per member, the leader
   * included.
   *
   * @return whether {@link #isBoot} is final
   */
  public synchronized boolean recordAnswer(@Nullable ControllerStatus status) {
    if (status != null && status.getBootWitnessed()) {
      witnessCount++;
    }
    if (status != null && status.getHasCopiedFiles()) {
      copyCount++;
    }
    return ++answerCount == memberCount || !isBoot();
  }

  public synchronized boolean isBoot() {
    return witnessCount <= memberCount / 2;
  }

  /** Returns whether this is a boot in which copied Raft files can lack a committed entry. */
  public synchronized boolean isBootFromCopies() {
    return isBoot() && copyCount > memberCount / 2;
  }
}
