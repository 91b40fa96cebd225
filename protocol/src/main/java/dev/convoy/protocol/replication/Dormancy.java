package dev.convoy.protocol.replication;

import java.time.Duration;

/**
 * Spaces out the probes of a {@link ReceiverSession} whose copies are all frozen and idle. They
 * need no vouch, and a node with a week of generations has such sessions with most other nodes.
 *
 * <p>Probes pause only after one was answered, which proves that neither side has lost a frame. Any
 * event of a copy resumes them.
 */
final class Dormancy {
  /** How much longer than usual the source keeps the session. */
  static final long INTERVAL_NANOS = Duration.ofSeconds(45).toNanos();

  /** The send time of the first probe that announced the next pause. */
  private long announcedAtNanos = CopyStatus.NEVER;

  private boolean isAnswered;

  /** Call it at each tick at which the session may pause. */
  boolean isProbeDue(long nowNanos) {
    if (announcedAtNanos == CopyStatus.NEVER || nowNanos - announcedAtNanos >= INTERVAL_NANOS) {
      announcedAtNanos = nowNanos;
      isAnswered = false;
    }
    return !isAnswered;
  }

  /** A vouch is never dated later than its probe. */
  void onVouch(long freshAtNanos) {
    isAnswered |= announcedAtNanos != CopyStatus.NEVER && freshAtNanos >= announcedAtNanos;
  }

  void reset() {
    announcedAtNanos = CopyStatus.NEVER;
    isAnswered = false;
  }
}
