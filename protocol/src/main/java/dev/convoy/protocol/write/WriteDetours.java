package dev.convoy.protocol.write;

import dev.convoy.model.ClusterState;
import dev.convoy.model.format.Capability;
import dev.convoy.model.proto.NodeInfo;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Routes a coordinator's writes through a third node while its own link to a primary's node fails.
 *
 * <p>A node that answers no write is probed both directly and through a relay. Only a failed link
 * makes the two differ, so an overloaded or paused primary never gets a write twice. Abandoning a
 * request is as safe as a broken connection: see {@link RetryDetector}. Thread-safe.
 */
public final class WriteDetours {
  public static final Duration TICK_INTERVAL = Duration.ofMillis(100);
  public static final Duration PROBE_TIMEOUT = Duration.ofSeconds(1);

  private static final long MIN_SILENCE_NANOS = Duration.ofMillis(250).toNanos();

  /** The link has failed if the direct answer is this much later than the relayed one. */
  private static final long MAX_DIRECT_LAG_NANOS = Duration.ofMillis(300).toNanos();

  private final String nodeName;
  private final Host host;

  /** By the name of the primary's node. */
  private final Map<String, Link> links = new HashMap<>();

  /** No method blocks. */
  public interface Host {
    ClusterState getState();

    long getNowNanos();

    /** Calls {@code onAnswer} on any thread if {@code target} answers. */
    void sendProbe(NodeInfo target, @Nullable NodeInfo relay, Runnable onAnswer);
  }

  /** One request to a primary's node. */
  public final class Request {
    private final Link link;
    private final @Nullable NodeInfo relay;
    private final Runnable onAbandoned;

    private Request(Link link, Runnable onAbandoned) {
      this.link = link;
      this.relay = link.relay;
      this.onAbandoned = onAbandoned;
    }

    /** Returns null if the request goes directly to its target. */
    public @Nullable NodeInfo getRelay() {
      return relay;
    }

    /** {@code isAnswered} is false if the connection has failed. */
    public void finish(boolean isAnswered) {
      synchronized (WriteDetours.this) {
        if (link.requests.remove(this) && isAnswered) {
          link.isWaiting = !link.requests.isEmpty();
          link.waitingSinceNanos = host.getNowNanos();
          if (relay == null && link.probes != null) {
            link.probes.isDirectAnswered = true;
          }
        }
      }
    }
  }

  private static final class Link {
    final Set<Request> requests = new LinkedHashSet<>();
    @Nullable NodeInfo relay;
    @Nullable ProbePair probes;
    int failedRelayCount;

    /** Whether a request was sent or is outstanding since the last answer. */
    boolean isWaiting;

    long waitingSinceNanos;
  }

  private static final class ProbePair {
    final NodeInfo relay;
    final long sentNanos;
    volatile boolean isDirectAnswered;
    volatile @Nullable Long relayedAnswerNanos;

    ProbePair(NodeInfo relay, long sentNanos) {
      this.relay = relay;
      this.sentNanos = sentNanos;
    }
  }

  public WriteDetours(String nodeName, Host host) {
    this.nodeName = nodeName;
    this.host = host;
  }

  /** {@code onAbandoned} must report the request as possibly logged, so that it is repeated. */
  public synchronized Request startRequest(NodeInfo target, Runnable onAbandoned) {
    Link link = links.computeIfAbsent(target.getName(), _ -> new Link());
    if (!link.isWaiting) {
      link.isWaiting = true;
      link.waitingSinceNanos = host.getNowNanos();
    }
    var request = new Request(link, onAbandoned);
    link.requests.add(request);
    return request;
  }

  /** Returns the number of nodes that get writes through a relay. */
  public synchronized long countDetours() {
    return links.values().stream().filter(link -> link.relay != null).count();
  }

  /** Only {@link #startRequest} makes this true. */
  public synchronized boolean needsTicks() {
    return !links.isEmpty();
  }

  /** Call it every {@link #TICK_INTERVAL}, while {@link #needsTicks}. */
  public void tick() {
    List<Runnable> actions = new ArrayList<>();
    synchronized (this) {
      ClusterState state = host.getState();
      links
          .entrySet()
          .removeIf(entry -> !checkLink(state, entry.getKey(), entry.getValue(), actions));
    }
    actions.forEach(Runnable::run);
  }

  /** Returns whether {@code link} still has any state. */
  private boolean checkLink(ClusterState state, String name, Link link, List<Runnable> actions) {
    NodeInfo target = state.nodes().get(name);
    if (target == null
        || !target.getAlive()
        || !Capability.WRITE_RELAYS.isActive(state.cluster())) {
      link.relay = null;
      link.probes = null;
      return !link.requests.isEmpty();
    }
    long nowNanos = host.getNowNanos();
    if (link.probes != null) {
      evaluateProbes(link, link.probes, nowNanos, actions);
    }
    if (link.probes == null
        && (link.relay != null
            || (link.isWaiting && nowNanos - link.waitingSinceNanos >= MIN_SILENCE_NANOS))) {
      link.isWaiting = !link.requests.isEmpty();
      startProbes(state, target, link, actions);
    }
    return link.isWaiting || link.relay != null || link.probes != null;
  }

  private static void evaluateProbes(
      Link link, ProbePair probes, long nowNanos, List<Runnable> actions) {
    Long relayedNanos = probes.relayedAnswerNanos;
    if (probes.isDirectAnswered) {
      link.relay = null;
      link.probes = null;
      link.failedRelayCount = 0;
      link.waitingSinceNanos = nowNanos;
    } else if (relayedNanos != null && nowNanos - relayedNanos >= MAX_DIRECT_LAG_NANOS) {
      link.relay = probes.relay;
      link.probes = null;
      link.failedRelayCount = 0;
      List<Request> abandoned =
          link.requests.stream()
              .filter(
                  request ->
                      request.relay == null
                          || !request.relay.getName().equals(probes.relay.getName()))
              .toList();
      abandoned.forEach(link.requests::remove);
      abandoned.forEach(request -> actions.add(request.onAbandoned));
    } else if (relayedNanos == null && nowNanos - probes.sentNanos >= PROBE_TIMEOUT.toNanos()) {
      link.probes = null;
      link.failedRelayCount++;
    }
  }

  private void startProbes(ClusterState state, NodeInfo target, Link link, List<Runnable> actions) {
    NodeInfo relay =
        link.relay != null && link.failedRelayCount == 0
            ? link.relay
            : selectRelay(state, target, link.failedRelayCount);
    if (relay != null) {
      var probes = new ProbePair(relay, host.getNowNanos());
      link.probes = probes;
      actions.add(() -> host.sendProbe(target, null, () -> probes.isDirectAnswered = true));
      actions.add(
          () ->
              host.sendProbe(target, relay, () -> probes.relayedAnswerNanos = host.getNowNanos()));
    }
  }

  /** Every second attempt prefers a healthy node of a third zone: links often fail zone by zone. */
  private @Nullable NodeInfo selectRelay(ClusterState state, NodeInfo target, int attempt) {
    String ownZone = state.nodes().getOrDefault(nodeName, NodeInfo.getDefaultInstance()).getZone();
    List<NodeInfo> others =
        state.nodes().values().stream()
            .filter(node -> node.getAlive() && !node.getName().equals(nodeName))
            .filter(node -> !node.getName().equals(target.getName()))
            .toList();
    List<NodeInfo> preferred =
        others.stream()
            .filter(node -> node.getImpairment() == NodeInfo.Impairment.NONE)
            .filter(node -> !node.getZone().equals(ownZone))
            .filter(node -> !node.getZone().equals(target.getZone()))
            .toList();
    List<NodeInfo> candidates = attempt % 2 == 0 && !preferred.isEmpty() ? preferred : others;
    return candidates.isEmpty()
        ? null
        : candidates.get(Math.floorMod(nodeName.hashCode() + attempt / 2, candidates.size()));
  }
}
