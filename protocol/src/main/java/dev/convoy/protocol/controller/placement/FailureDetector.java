package dev.convoy.protocol.controller.placement;

import dev.convoy.model.proto.NodeInfo;
import dev.convoy.model.proto.NodeLoad;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/**
 * Decides which nodes are alive from their heartbeats. Every controller runs one, so a new Raft
 * leader needs no time to find out. Times come from one monotonic clock. Thread-safe.
 *
 * <p>The short timeout applies while the cluster is calm and the silent node has been punctual.
 * Overload delays heartbeats before it stops them for that long (journal/silent-nodes.md).
 */
public final class FailureDetector {
  private static final long SHORT_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(1_000);
  private static final long SILENCE_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(2_000);
  private static final long STARTUP_GRACE_NANOS = TimeUnit.SECONDS.toNanos(5);
  private static final long MAX_TICK_GAP_NANOS = TimeUnit.MILLISECONDS.toNanos(700);

  /** The Raft leader gets a heartbeat of each node every 100 ms, and ticks as often. */
  private static final long MAX_PUNCTUAL_GAP_NANOS = TimeUnit.MILLISECONDS.toNanos(350);

  /** How long a late heartbeat or tick counts. */
  private static final long LATENESS_MEMORY_NANOS = TimeUnit.SECONDS.toNanos(10);

  private final String ownName;
  private final Map<String, Contact> contacts = new HashMap<>();
  private long graceUntilNanos;
  private long lastTickNanos;
  private long ownLateUntilNanos;

  public FailureDetector(String ownName, long nowNanos) {
    this.ownName = ownName;
    graceUntilNanos = nowNanos + STARTUP_GRACE_NANOS;
    lastTickNanos = nowNanos;
    ownLateUntilNanos = graceUntilNanos;
  }

  /** Call every 100 ms. After a long gap this process was paused, not the nodes. */
  public synchronized void tick(long nowNanos) {
    if (nowNanos - lastTickNanos > MAX_TICK_GAP_NANOS) {
      graceUntilNanos = Math.max(graceUntilNanos, nowNanos + SILENCE_TIMEOUT_NANOS);
    }
    if (nowNanos - lastTickNanos > MAX_PUNCTUAL_GAP_NANOS) {
      ownLateUntilNanos = nowNanos + LATENESS_MEMORY_NANOS;
    }
    lastTickNanos = Math.max(lastTickNanos, nowNanos);
  }

  public synchronized void recordHeartbeat(String node, long sessionId, long nowNanos) {
    Contact previous = contacts.get(node);
    if (previous == null || sessionId >= previous.sessionId()) {
      // A node that has just started compiles and opens its copies.
      boolean isLate =
          previous == null
              || sessionId > previous.sessionId()
              || nowNanos - previous.heardAtNanos() > MAX_PUNCTUAL_GAP_NANOS;
      long lateUntilNanos =
          previous == null || isLate ? nowNanos + LATENESS_MEMORY_NANOS : previous.lateUntilNanos();
      contacts.put(node, new Contact(sessionId, nowNanos, lateUntilNanos, false));
    }
  }

  /**
   * A node whose writes queue counts as late, because its first long pause may come unannounced.
   */
  public synchronized void recordLoad(String node, NodeLoad load, long nowNanos) {
    if (NodeLoads.showsBacklog(load)) {
      contacts.computeIfPresent(
          node,
          (_, contact) ->
              new Contact(
                  contact.sessionId(),
                  contact.heardAtNanos(),
                  nowNanos + LATENESS_MEMORY_NANOS,
                  contact.refused()));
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
                contact.lateUntilNanos(),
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
        && (contact.refused() || !isSilent(node, contact, nowNanos))) {
      return !contact.refused();
    }
    return node.getAlive() && nowNanos < graceUntilNanos;
  }

  /** Returns whether {@link #isAlive} may soon turn false, so that the caller should poll it. */
  public synchronized boolean isOverdue(NodeInfo node, long nowNanos) {
    Contact contact = contacts.get(node.getName());
    return node.getAlive()
        && contact != null
        && nowNanos - contact.heardAtNanos() > SHORT_TIMEOUT_NANOS - MAX_PUNCTUAL_GAP_NANOS;
  }

  private boolean isSilent(NodeInfo node, Contact contact, long nowNanos) {
    // This process is running, however long the thread that sends its heartbeats waits for a core.
    if (node.getName().equals(ownName) && contact.sessionId() == node.getSessionId()) {
      return false;
    }
    long silenceNanos = nowNanos - contact.heardAtNanos();
    return silenceNanos >= SILENCE_TIMEOUT_NANOS
        || (silenceNanos >= SHORT_TIMEOUT_NANOS
            // Only a heartbeat revives a node, and not the end of the calm.
            && (!node.getAlive() || (nowNanos >= contact.lateUntilNanos() && isCalm(nowNanos))));
  }

  /** Returns whether this process and most nodes that are not long gone have been punctual. */
  private boolean isCalm(long nowNanos) {
    int balance = 0;
    for (Contact contact : contacts.values()) {
      long silenceNanos = nowNanos - contact.heardAtNanos();
      if (silenceNanos < LATENESS_MEMORY_NANOS) {
        balance +=
            silenceNanos <= MAX_PUNCTUAL_GAP_NANOS && nowNanos >= contact.lateUntilNanos() ? 1 : -1;
      }
    }
    return balance > 0 && nowNanos >= ownLateUntilNanos;
  }

  private record Contact(long sessionId, long heardAtNanos, long lateUntilNanos, boolean refused) {}
}
