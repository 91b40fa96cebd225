package dev.convoy.server.security;

import dev.convoy.model.ClusterState;
import dev.convoy.model.RunningTime;
import dev.convoy.model.proto.ClusterInfo;
import dev.convoy.model.proto.MetadataDelta;
import dev.convoy.model.proto.Resource;
import dev.convoy.protocol.controller.leadership.Boots;
import dev.convoy.server.metadata.client.MetadataService;
import dev.convoy.server.security.Credential.Expiration;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongSupplier;

/**
 * Decides whether an API key has expired. It has as soon as any available clock says so, and a slow
 * wall clock therefore revives none. A fast one refuses a key only until it is corrected, unless
 * the key was still valid on it. Thread-safe.
 */
final class KeyExpiry implements MetadataService.Listener {
  /** Exceeds the lag of the stored running time in the state of a node with a catalog lease. */
  private static final long MAX_RUNNING_TIME_LAG_MILLIS = 2 * RunningTime.STORE_INTERVAL_MILLIS;

  /** {@code expiration} tells a key from a later one of the same name. */
  private record Deadline(Expiration expiration, long monotonicMillis) {}

  private final LongSupplier nodeMillis;
  private final LongSupplier clusterMillis;
  private final LongSupplier monotonicMillis;
  private final Map<String, Deadline> deadlinesByName = new ConcurrentHashMap<>();

  /** {@code clusterMillis} is the median of the controllers' wall clocks. */
  KeyExpiry(LongSupplier nodeMillis, LongSupplier clusterMillis, LongSupplier monotonicMillis) {
    this.nodeMillis = nodeMillis;
    this.clusterMillis = clusterMillis;
    this.monotonicMillis = monotonicMillis;
  }

  Expiration createExpiration(ClusterInfo cluster, Duration lifetime) {
    return new Expiration(
        clusterMillis.getAsLong() + lifetime.toMillis(),
        Boots.getOriginalUuid(cluster),
        RunningTime.getMillis(cluster) + MAX_RUNNING_TIME_LAG_MILLIS + lifetime.toMillis());
  }

  boolean isExpired(String name, Expiration expiration, ClusterInfo cluster) {
    if (expiration.equals(Expiration.NEVER)) {
      return false;
    }
    Deadline deadline = deadlinesByName.get(name);
    return getRemainingMillis(expiration) <= 0
        || (deadline != null
            && deadline.expiration.equals(expiration)
            && monotonicMillis.getAsLong() >= deadline.monotonicMillis)
        // Only this bound survives a restart of the whole cluster with slow clocks.
        || (expiration.clusterUuid().equals(Boots.getOriginalUuid(cluster))
            && RunningTime.getMillis(cluster) >= expiration.runningMillis());
  }

  /** Puts the expiration of each new, valid key on the monotonic clock. */
  @Override
  public void onStateChanged(ClusterState state, MetadataDelta delta) {
    delta.getRemovedResourcesList().stream()
        .filter(KeyExpiry::isCredential)
        .forEach(resource -> deadlinesByName.remove(resource.getName()));
    delta.getResourcesList().stream().filter(KeyExpiry::isCredential).forEach(this::addDeadline);
  }

  private void addDeadline(Resource resource) {
    Expiration expiration = Credential.parseStoredJson(resource.getJson()).getExpiration();
    long remainingMillis = getRemainingMillis(expiration);
    if (!expiration.equals(Expiration.NEVER) && remainingMillis > 0) {
      deadlinesByName.merge(
          resource.getName(),
          new Deadline(expiration, monotonicMillis.getAsLong() + remainingMillis),
          (old, next) -> old.expiration.equals(expiration) ? old : next);
    }
  }

  private long getRemainingMillis(Expiration expiration) {
    return expiration.wallMillis() - Math.max(nodeMillis.getAsLong(), clusterMillis.getAsLong());
  }

  private static boolean isCredential(Resource resource) {
    return resource.getKind() == Resource.Kind.CREDENTIAL;
  }
}
