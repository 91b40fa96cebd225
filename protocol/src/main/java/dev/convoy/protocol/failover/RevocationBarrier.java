package dev.convoy.protocol.failover;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.convoy.model.ClusterState;
import dev.convoy.model.Sha256;
import dev.convoy.model.format.Capability;
import dev.convoy.model.proto.CatalogRequest;
import dev.convoy.model.proto.ClusterInfo;
import dev.convoy.protocol.controller.leadership.Members;
import dev.convoy.protocol.controller.merge.CatalogMarks;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.Consumer;

/**
 * Delays the answer to a revocation until every node of every member has applied it, or until the
 * {@link KeyLease} of the others has expired. A follower's polls carry a hash of the changes of
 * keys that its nodes have applied, which the leader compares with its own. Thread-safe.
 */
public final class RevocationBarrier {
  /** A lease on a clock that may be 5% slower. */
  static final Duration TIMEOUT = KeyLease.DURATION.plusSeconds(1);

  private final CatalogLeases catalogLeases;
  private final Map<String, Long> appliedHashesByMember = new HashMap<>();

  /** A follower on 0.4.0 polls without a hash, so it could never confirm a revocation. */
  private final Set<String> membersWithoutHash = new HashSet<>();

  private final List<Waiter> waiters = new ArrayList<>();
  private ClusterState hashedState = ClusterState.EMPTY;
  private OptionalLong committedHash = OptionalLong.empty();

  /** Of the latest state that every node of this cluster has applied. */
  private volatile OptionalLong appliedHash = OptionalLong.empty();

  private record Waiter(long startNanos, Consumer<List<String>> onRelease) {}

  public RevocationBarrier(CatalogLeases catalogLeases) {
    this.catalogLeases = catalogLeases;
  }

  /** On a follower, returns {@code request} with what its nodes have applied. */
  public CatalogRequest describeAppliedKeys(CatalogRequest request) {
    OptionalLong hash = appliedHash;
    return hash.isEmpty()
        ? request
        : request.toBuilder().setAppliedKeysHash(hash.getAsLong()).build();
  }

  /** Returns whether the poll can end a wait, in which case {@link #tick} should run soon. */
  public synchronized boolean recordPoll(String member, CatalogRequest request) {
    Long hash = request.hasAppliedKeysHash() ? request.getAppliedKeysHash() : null;
    appliedHashesByMember.compute(member, (_, _) -> hash);
    if (hash == null) {
      membersWithoutHash.add(member);
    } else {
      membersWithoutHash.remove(member);
    }
    return !waiters.isEmpty();
  }

  /**
   * Call it once a majority of the group holds the revocation. A later {@link #tick} calls {@code
   * onRelease}, which must not block, with the members that may still accept the key.
   */
  public synchronized void waitForMembers(long nowNanos, Consumer<List<String>> onRelease) {
    waiters.add(new Waiter(nowNanos, onRelease));
  }

  /** {@code state} is the committed one. */
  public synchronized void tick(ClusterState state, long nowNanos) {
    updateHash(state, nowNanos);
    if (waiters.isEmpty()) {
      return;
    }
    ClusterInfo cluster = state.cluster();
    Long expectedHash = committedHash.orElseThrow();
    List<String> laggingMembers =
        Members.listAll(cluster).stream()
            .filter(member -> !expectedHash.equals(appliedHashesByMember.get(member)))
            .filter(
                member ->
                    Capability.KEY_LEASES.isActive(cluster) || !membersWithoutHash.contains(member))
            .toList();
    waiters.removeIf(
        waiter -> {
          if (!laggingMembers.isEmpty() && nowNanos - waiter.startNanos < TIMEOUT.toNanos()) {
            return false;
          }
          waiter.onRelease.accept(
              laggingMembers.stream().filter(member -> !needsKeyLease(cluster, member)).toList());
          return true;
        });
  }

  private static boolean needsKeyLease(ClusterInfo cluster, String member) {
    return Capability.KEY_LEASES.isActive(cluster)
        && cluster.getFailover().getGroupList().contains(member)
        && !Members.getMember(cluster, member).getMayLackGroup();
  }

  @SuppressWarnings("ReferenceEquality") // States share the map until a change is recorded.
  private void updateHash(ClusterState state, long nowNanos) {
    if (committedHash.isPresent() && state.changes() == hashedState.changes()) {
      return;
    }
    hashedState = state;
    OptionalLong hash = OptionalLong.of(computeHash(state));
    if (!hash.equals(committedHash)) {
      committedHash = hash;
      catalogLeases.waitUntilApplied(state.version(), nowNanos, () -> appliedHash = hash);
    }
  }

  private static long computeHash(ClusterState state) {
    var text = new StringBuilder();
    KeyLease.listChanges(state)
        .forEach(
            (name, origin) ->
                text.append(
                    "%s %s %s,"
                        .formatted(name, CatalogMarks.formatKey(origin), origin.getVersion())));
    return Long.parseUnsignedLong(Sha256.computeHex(text.toString().getBytes(UTF_8)), 0, 16, 16);
  }
}
