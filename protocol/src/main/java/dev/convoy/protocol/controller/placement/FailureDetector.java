package dev.convoy.protocol.controller.placement;

import dev.convoy.model.proto.NodeInfo;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/**
 * Decides which nodes are alive from their heartbeats. Every controller runs one, so a new Raft
 * leader needs no time to find out. Times come from one monotonic clock. Thread-safe.
 */
public final class FailureDetector {
  private static final long SILENCE_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(2_000);
  private static final long STARTUP_GRACE_NANOS = TimeUnit.SECONDS.toNanos(5);
  private static final long MAX_TICK_GAP_NANOS = TimeUnit.MILLISECONDS.toNanos(700);

  private final Map<String, Contact> contacts = new HashMap<>();
  private long graceUntilNanos;
  private long lastTickNanos;

  public FailureDetector(long nowNanos) {
    graceUntilNanos = nowNanos + STARTUP_GRACE_NANOS;
    lastTickNanos = nowNanos;
  }

  /** Call several times a second. After a longer gap this process was paused, not the nodes. */
  public synchronized void tick(long nowNanos) {
    if (nowNanos - lastTickNanos > MAX_TICK_GAP_NANOS) {
      graceUntilNanos = Math.max(graceUntilNanos, nowNanos + SILENCE_TIMEOUT_NANOS);
    }
    lastTickNanos = Math.max(lastTickNanos, nowNanos);
  }

  public synchronized void recordHeartbeat(String node, long sessionId, long nowNanos) {
    Contact previous = contacts.get(node);
    if (previous == null || sessionId >= previous.sessionId()) {
      contacts.put(node, new Contact(sessionId, nowNanos, false));
    }
  }

  /** Records that the node refused a connection attempt that began at {@code attemptNanos}. */
  public synchronized void recordRefusal(String node, long attemptNanos) {
    contacts.computeIfPresent(
        node,
        (_, contact) ->
            new Contact(
                contact.sessionId(),
                contact.heardAtNanos(),
                contact.heardAtNanos() <= attemptNanos));
  }

  /** Returns whether the node has sent a heartbeat since it last refused a connection. */
  public synchronized boolean isConnected(String node) {
    Contact contact = contacts.get(node);
    return contact != null && !contact.refused();
  }

  /**
   * Unlike {@link #isAlive}, requires a recent heartbeat of exactly the session of {@code node}.
   */
  public synchronized boolean hasRecentHeartbeat(NodeInfo node, long nowNanos) {
    Contact contact = contacts.get(node.getName());
    return contact != null
        && contact.sessionId() == node.getSessionId()
        && nowNanos - contact.heardAtNanos() < SILENCE_TIMEOUT_NANOS;
  }

  public synchronized boolean isAlive(NodeInfo node, long nowNanos) {
    tick(nowNanos);
    Contact contact = contacts.get(node.getName());
    if (contact != null
        && contact.sessionId() >= node.getSessionId()
        && (contact.refused() || nowNanos - contact.heardAtNanos() < SILENCE_TIMEOUT_NANOS)) {
      return !contact.refused();
    }
    return node.getAlive() && nowNanos < graceUntilNanos;
  }

  private record Contact(long sessionId, long heardAtNanos, boolean refused) {}
}
