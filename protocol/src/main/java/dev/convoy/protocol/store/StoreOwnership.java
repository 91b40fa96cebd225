package dev.convoy.protocol.store;

import dev.convoy.model.proto.BootInfo;
import dev.convoy.model.proto.ClusterInfo;
import dev.convoy.model.proto.StoreClaim;
import dev.convoy.protocol.controller.leadership.Boots;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * One node's view of whether one boot of its cluster owns the cluster's key prefix. Not
 * thread-safe.
 *
 * <p>A cluster that boots from a backup has the prefix of the original, which may still run. Each
 * boot therefore stores a {@link StoreClaim}, and deletes nothing until that has stayed for {@link
 * #CLAIM_TIMEOUT}. A running owner polls the claim, and replaces a foreign one with a rejection.
 *
 * <p>A silent owner may only be down, and nothing tells a restore from a drill. So a restored
 * cluster confirms no claim until an operator has named it as the owner.
 */
public final class StoreOwnership {
  public static final String OWNER_SETTING = "cluster.object_store.owner_uuid";
  public static final Duration POLL_INTERVAL = Duration.ofSeconds(2);
  public static final Duration CLAIM_TIMEOUT = Duration.ofSeconds(10);

  /** What the cluster may do under its prefix. */
  public enum Status {
    /** Nothing, because the owner could not tell that the objects are foreign. */
    UNCLAIMED,
    /** Store objects, but delete none. */
    CLAIMED,
    /** The same, although nobody has rejected the claim in time. It awaits {@link #mayOwn}. */
    UNCONTESTED,
    OWNED,
    /** Nothing, until the stored claim is deleted. */
    REJECTED
  }

  private final BootInfo boot;
  private final long bootId;
  private Status status;
  private long claimedAtNanos;

  public StoreOwnership(BootInfo boot) {
    this.boot = boot;
    bootId = Boots.getId(boot);
    // No backup predates the first boot.
    status = boot.getFirst() || boot.getCount() == 0 ? Status.OWNED : Status.UNCLAIMED;
  }

  /**
   * The setting holds a UUID, which every restore replaces, so no backup carries the permission.
   */
  public static boolean mayOwn(ClusterInfo cluster) {
    return cluster.getBoot().getOriginalUuid().isEmpty()
        || cluster.getUuid().equals(cluster.getSettingsOrDefault(OWNER_SETTING, ""));
  }

  public long getBootId() {
    return bootId;
  }

  public Status getStatus() {
    return status;
  }

  /**
   * Returns the claim that must replace {@code stored}, or null. The caller writes it only if the
   * boot was still the cluster's latest after the read, and then passes it to this method.
   *
   * @param stored null if the store has no claim
   * @param nowNanos not before the previous write ended, and not after the read of {@code stored}
   *     began
   * @param mayOwn the result of {@link #mayOwn}
   */
  public @Nullable StoreClaim observeClaim(
      @Nullable StoreClaim stored, long nowNanos, boolean mayOwn) {
    if (stored == null) {
      return status == Status.OWNED ? null : restartClaim();
    }
    if (status == Status.REJECTED || isRejectedBy(stored) || (!mayOwn && isContestedBy(stored))) {
      status = Status.REJECTED;
      return null;
    }
    if (stored.getBootId() != bootId) {
      return status == Status.OWNED
          ? createClaim().setIsConfirmed(true).setRejectedBootId(stored.getBootId()).build()
          : restartClaim();
    }
    if (stored.getIsConfirmed()) {
      status = Status.OWNED;
    } else if (status == Status.UNCLAIMED) {
      status = Status.CLAIMED;
      claimedAtNanos = nowNanos;
    } else if (status == Status.OWNED || nowNanos - claimedAtNanos >= CLAIM_TIMEOUT.toNanos()) {
      if (mayOwn) {
        return createClaim().setIsConfirmed(true).build();
      }
      status = Status.UNCONTESTED;
    }
    return null;
  }

  /**
   * An owner that has missed a claim yields, because the new owner may be a real restore. A claim
   * of one of its own earlier boots is only a delayed write.
   */
  private boolean isRejectedBy(StoreClaim stored) {
    return (stored.hasRejectedBootId() && stored.getRejectedBootId() == bootId)
        || (status == Status.OWNED && stored.getIsConfirmed() && isForeign(stored));
  }

  /** Renewing a claim that cannot be confirmed would keep the original from confirming its own. */
  private boolean isContestedBy(StoreClaim stored) {
    return status != Status.UNCLAIMED && isForeign(stored);
  }

  private boolean isForeign(StoreClaim stored) {
    return stored.getBootId() != bootId && !boot.getIdsList().contains(stored.getBootId());
  }

  private StoreClaim restartClaim() {
    status = Status.UNCLAIMED;
    return createClaim().build();
  }

  private StoreClaim.Builder createClaim() {
    return StoreClaim.newBuilder().setBootId(bootId);
  }
}
