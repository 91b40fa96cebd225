package dev.convoy.server.store;

import com.google.protobuf.InvalidProtocolBufferException;
import dev.convoy.model.ShardId;
import dev.convoy.model.proto.ClusterInfo;
import dev.convoy.model.proto.StoreClaim;
import dev.convoy.protocol.controller.leadership.Boots;
import dev.convoy.protocol.store.GarbageRules;
import dev.convoy.protocol.store.ObjectKey;
import dev.convoy.protocol.store.StoreOwnership;
import dev.convoy.protocol.store.StoreOwnership.Status;
import dev.convoy.storage.object.ObjectStore;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The cluster's own store, which refuses what {@link StoreOwnership} forbids. Thread-safe. */
final class OwnedStore implements ObjectStore {
  private static final Logger LOGGER = LoggerFactory.getLogger(OwnedStore.class);
  private static final int MAX_CLAIM_BYTES = 1_024;
  private static final Duration BARRIER_TIMEOUT = Duration.ofSeconds(10);

  /** A drill can then be checked for green health without taking the prefix. */
  private static final Duration PROBLEM_DELAY = Duration.ofMinutes(10);

  /** A deletion was refused, because the claim of this boot has yet to be confirmed. */
  static final class UnconfirmedClaimException extends IOException {
    private static final long serialVersionUID = 1;

    UnconfirmedClaimException() {
      super("objects are deleted once the cluster has confirmed that it owns its key prefix");
    }
  }

  private record BootStatus(long bootId, Status status) {}

  /** A deletion that was refused because no operator has named the owner. */
  private record Refusal(String clusterUuid, long nanos) {}

  private final StoreControl control;
  private final ObjectStore store;
  private final LongSupplier nanoClock;
  private final ReentrantLock lock = new ReentrantLock();

  /** Guarded by {@link #lock}. */
  private @Nullable StoreOwnership ownership;

  private volatile @Nullable BootStatus lastStatus;
  private volatile @Nullable Refusal firstRefusal;

  OwnedStore(StoreControl control, ObjectStore store, LongSupplier nanoClock) {
    this.control = control;
    this.store = store;
    this.nanoClock = nanoClock;
  }

  /**
   * Call it every {@link StoreOwnership#POLL_INTERVAL}, on a thread that nothing else delays.
   *
   * @param answersClaims whether this node polls for the cluster once it owns the prefix
   */
  void pollClaim(boolean answersClaims) throws IOException {
    if (!control.getState().cluster().getUuid().isEmpty()
        && (answersClaims || getStatus() != Status.OWNED)) {
      refreshStatus();
    }
  }

  /** Returns whether no other cluster uses the prefix. A restored one may still delete nothing. */
  boolean isOwned() {
    Status status = getStatus();
    return status == Status.OWNED || status == Status.UNCONTESTED;
  }

  @Nullable String findProblem() {
    if (getStatus() == Status.REJECTED) {
      return describeRejection();
    }
    ClusterInfo cluster = control.getState().cluster();
    Refusal refusal = firstRefusal;
    return refusal != null
            && refusal.clusterUuid.equals(cluster.getUuid())
            && nanoClock.getAsLong() - refusal.nanos >= PROBLEM_DELAY.toNanos()
            && !StoreOwnership.mayOwn(cluster)
        ? describeMissingOwner(cluster)
        : null;
  }

  @Override
  public void putObject(String key, byte[] content) throws IOException {
    if (getStatus() == Status.UNCLAIMED) {
      refreshStatus();
    }
    checkClaimed();
    store.putObject(key, content);
  }

  @Override
  public void deleteObjects(Collection<String> keys) throws IOException {
    if (keys.isEmpty()) {
      return;
    }
    refreshStatus();
    Status status = checkClaimed();
    checkMayOwn();
    if (status != Status.OWNED) {
      throw new UnconfirmedClaimException();
    }
    store.deleteObjects(keys);
  }

  @Override
  public byte @Nullable [] getObject(String key, int maxBytes) throws IOException {
    return store.getObject(key, maxBytes);
  }

  @Override
  public Map<String, ListedObject> describeObjects(String prefix) throws IOException {
    return store.describeObjects(prefix);
  }

  @Override
  public Set<String> listKeysOfAllVersions(String prefix) throws IOException {
    return store.listKeysOfAllVersions(prefix);
  }

  @Override
  public List<String> listDirectories(String prefix) throws IOException {
    return store.listDirectories(prefix);
  }

  private Status getStatus() {
    ClusterInfo cluster = control.getState().cluster();
    BootStatus last = lastStatus;
    return last != null && last.bootId == Boots.getId(cluster.getBoot())
        ? last.status
        : new StoreOwnership(cluster.getBoot()).getStatus();
  }

  private Status checkClaimed() throws IOException {
    Status status = getStatus();
    return switch (status) {
      case UNCLAIMED -> throw new UnconfirmedClaimException();
      case REJECTED -> throw new IOException(describeRejection());
      case CLAIMED, UNCONTESTED, OWNED -> status;
    };
  }

  private void checkMayOwn() throws IOException {
    ClusterInfo cluster = control.getState().cluster();
    if (StoreOwnership.mayOwn(cluster)) {
      return;
    }
    Refusal refusal = firstRefusal;
    if (refusal == null || !refusal.clusterUuid.equals(cluster.getUuid())) {
      firstRefusal = new Refusal(cluster.getUuid(), nanoClock.getAsLong());
      LOGGER.warn(describeMissingOwner(cluster));
    }
    throw new IOException(describeMissingOwner(cluster));
  }

  private static String describeMissingOwner(ClusterInfo cluster) {
    return ("this cluster was restored, and deletes no object under the prefix [%s], which the"
            + " original may still need. If the original will never run again, set the cluster"
            + " setting [%s] to [%s]")
        .formatted(
            ObjectKey.formatClusterDirectory(cluster),
            StoreOwnership.OWNER_SETTING,
            cluster.getUuid());
  }

  private String describeRejection() {
    ClusterInfo cluster = control.getState().cluster();
    return ("another cluster, from the same disks, owns the prefix [%s] in the object store, so this"
            + " one stores and deletes nothing. Use another bucket, or stop the other cluster and"
            + " delete the object [%s]")
        .formatted(ObjectKey.formatClusterDirectory(cluster), formatClaimKey(cluster));
  }

  private void refreshStatus() throws IOException {
    lock.lock();
    try {
      ClusterInfo cluster = control.getState().cluster();
      if (ownership == null || ownership.getBootId() != Boots.getId(cluster.getBoot())) {
        ownership = new StoreOwnership(cluster.getBoot());
      }
      exchangeClaim(cluster, ownership);
    } finally {
      if (ownership != null) {
        lastStatus = new BootStatus(ownership.getBootId(), ownership.getStatus());
      }
      lock.unlock();
    }
  }

  private void exchangeClaim(ClusterInfo cluster, StoreOwnership current) throws IOException {
    String key = formatClaimKey(cluster);
    long readAtNanos = nanoClock.getAsLong();
    StoreClaim claim = readClaim(key);
    boolean mayOwn = StoreOwnership.mayOwn(cluster);
    StoreClaim replacement = current.observeClaim(claim, readAtNanos, mayOwn);
    if (replacement != null
        && isLatestBoot(current.getBootId())
        && (current.getStatus() == Status.OWNED || !replacement.getIsConfirmed() || mayConfirm())) {
      store.putObject(key, replacement.toByteArray());
      var _ = current.observeClaim(replacement, nanoClock.getAsLong(), mayOwn);
      claim = replacement;
      if (claim.hasRejectedBootId()) {
        LOGGER.warn("rejected the claim in [{}] of a cluster with a copy of these disks", key);
      }
    }
    if (claim != null && claim.getBootId() == current.getBootId() && claim.hasRejectedBootId()) {
      BootMarker.replaceRejectedBoot(store, cluster, claim.getRejectedBootId());
    }
  }

  /** The store's evidence of a restore must have reached the controller first. */
  private boolean mayConfirm() throws IOException {
    ClusterInfo cluster = control.getState().cluster();
    return StoreOwnership.mayOwn(cluster)
        && cluster.getBoot().getUncheckedEndsCount() == 0
        && !BootMarker.hasForgottenBoot(store, cluster);
  }

  private @Nullable StoreClaim readClaim(String key) throws IOException {
    byte[] content = store.getObject(key, MAX_CLAIM_BYTES);
    try {
      return content == null ? null : StoreClaim.parseFrom(content);
    } catch (InvalidProtocolBufferException _) {
      // An unconfirmed claim of an unknown boot, which gets replaced.
      return StoreClaim.newBuilder().setBootId(-1).build();
    }
  }

  /** A node with an outdated state would take its own cluster's next boot for a foreign one. */
  private boolean isLatestBoot(long bootId) throws IOException {
    try {
      TransferPool.waitForResult(
          control
              .submit(
                  control.getLocalCluster(), new ShardId(0, 0), GarbageRules.createReadBarrier())
              .orTimeout(BARRIER_TIMEOUT.toNanos(), TimeUnit.NANOSECONDS));
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("interrupted while waiting for the controller");
    }
    return Boots.getId(control.getState().cluster().getBoot()) == bootId;
  }

  private static String formatClaimKey(ClusterInfo cluster) {
    return ObjectKey.formatClusterDirectory(cluster) + "boot-owner";
  }
}
