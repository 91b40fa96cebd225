package dev.convoy.protocol.replication;

import dev.convoy.protocol.replication.log.LogWindow;
import dev.convoy.protocol.replication.log.StalledVoters;
import java.time.Duration;
import java.util.Collection;
import java.util.HashSet;
import java.util.Set;

/**
 * Limits the {@link LogWindow}s of a node's copies together, as measured at each tick. Records that
 * commit in time are not limited here, because the host slows their sources down.
 */
final class WindowMemory {
  private static final long MAX_CONFIRMATION_AGE_NANOS = Duration.ofSeconds(2).toNanos();

  private final ReplicationSettings settings;
  private long stalledBytes;
  private long otherBytes;
  private StalledVoters stalledVoters = StalledVoters.NONE;

  WindowMemory(ReplicationSettings settings) {
    this.settings = settings;
  }

  /** {@code activeCopies} is enough, because the window of an idle copy is empty. */
  void measureWindows(Collection<ShardCopy> activeCopies) {
    stalledBytes = 0;
    otherBytes = 0;
    for (ShardCopy copy : activeCopies) {
      if (copy.log.isStalled()) {
        stalledBytes += copy.log.getWindow().getByteCount();
      } else {
        otherBytes += copy.log.getWindow().getByteCount();
      }
    }
    stalledVoters =
        stalledBytes > settings.nodeBufferedBytes() / 2
            ? findStalledVoters(activeCopies)
            : StalledVoters.NONE;
  }

  /** Names nobody while the stalled records take little memory. */
  StalledVoters getStalledVoters() {
    return stalledVoters;
  }

  /** Returns how many bytes of applied records each copy may keep for lagging subscribers. */
  int getRetainedBytes() {
    return stalledBytes + otherBytes > settings.nodeBufferedBytes() ? 0 : settings.retainedBytes();
  }

  /** Returns whether no primary may take records, because any of them may stall next. */
  boolean isExhausted() {
    return stalledBytes > 2 * settings.nodeBufferedBytes();
  }

  /** Returns whether a follower's primary may pull. Those that commit are the last to stop. */
  boolean mayPull(ShardCopy copy, long nowNanos) {
    Primary primary = copy.findActivePrimary();
    if (primary == null
        || isExhausted()
        || copy.log.getWindow().getByteCount() > settings.maxBufferedBytes()) {
      return false;
    }
    return stalledBytes <= settings.nodeBufferedBytes()
        || (!copy.log.isStalled()
            && !stalledVoters.blocksCommits(copy.getPlacement())
            && primary.findConfirmedAtNanos(nowNanos) >= nowNanos - MAX_CONFIRMATION_AGE_NANOS);
  }

  private static StalledVoters findStalledVoters(Collection<ShardCopy> activeCopies) {
    Set<String> nodeNames = new HashSet<>();
    for (ShardCopy copy : activeCopies) {
      Primary primary = copy.findActivePrimary();
      if (primary != null && copy.log.isStalled()) {
        primary.collectStalledVoters(nodeNames);
      }
    }
    return new StalledVoters(nodeNames);
  }
}
