package dev.convoy.model;

import dev.convoy.model.proto.ClusterInfo;
import dev.convoy.model.proto.IndexInfo;

/**
 * A period in which one leader cluster writes and forgets nothing. A shard has one history per
 * branch, so a branch and a sequence number identify an operation.
 *
 * @param incarnation the {@code _primary_term} of the branch's operations. Below the feature level
 *     {@code BRANCHES} it is the primary's term.
 */
public record Branch(long epoch, long incarnation) implements Comparable<Branch> {
  /** Every incarnation that a cluster begins is at least this. */
  public static final long MIN_INCARNATION = 1L << 32;

  /** Precedes every other branch. */
  public static final Branch NONE = new Branch(0, 0);

  /** Terms are below this, and {@link #deriveSibling} uses the values from here on. */
  private static final long TERM_LIMIT = MIN_INCARNATION / 2;

  private static final int LOCAL_OFFSET_COUNT = 1 << 20;

  /** Returns the branch in which a primary of {@code term} logs. */
  public static Branch of(ClusterInfo cluster, long term) {
    if (cluster.getIncarnation() == 0) {
      return new Branch(cluster.getEpoch(), term);
    }
    boolean isLeader = cluster.getLeader().equals(cluster.getName());
    return new Branch(
        cluster.getEpoch(), isLeader ? cluster.getIncarnation() : getLocalIncarnation(cluster));
  }

  /**
   * Returns the incarnation in which {@code cluster} writes its local indices while it follows. A
   * follower's stored incarnation is its leader's, whose origins it must not repeat, so it adds an
   * offset that depends on its first UUID. The result thus rises with the stored incarnation.
   */
  public static long getLocalIncarnation(ClusterInfo cluster) {
    if (cluster.getIncarnation() == 0) {
      return cluster.getIncarnation();
    }
    return cluster.getIncarnation() + getLocalOffset(cluster) + cluster.getLocalIncarnationShift();
  }

  /** Returns the offset of {@link #getLocalIncarnation} without the cluster's shift. */
  public static int getLocalOffset(ClusterInfo cluster) {
    String originalUuid = cluster.getBoot().getOriginalUuid();
    return computeLocalOffset(originalUuid.isEmpty() ? cluster.getUuid() : originalUuid);
  }

  public static int computeLocalOffset(String firstUuid) {
    return 1 + Math.floorMod(firstUuid.hashCode(), LOCAL_OFFSET_COUNT);
  }

  /**
   * Returns whether {@code index} may hold a follower's operations under its leader's origins. See
   * {@link #getLocalIncarnation}.
   */
  public static boolean mayRepeatOrigins(IndexInfo index) {
    return index.getCreatedOutsideCatalog() && !index.getUsesLocalIncarnations();
  }

  public static Branch readFrom(ByteReader input) {
    return new Branch(input.readVarLong(), input.readVarLong());
  }

  public void writeTo(ByteWriter output) {
    output.writeVarLong(epoch);
    output.writeVarLong(incarnation);
  }

  /** Returns whether the branch belongs to the feature level {@code INITIAL}. */
  public boolean isInitialLevel() {
    return incarnation < MIN_INCARNATION;
  }

  /**
   * Returns the branch as origins and marks name it. The terms of one epoch count as one branch:
   * they extend one log, so sequence numbers order their operations, and the origins that the first
   * release logged have no term.
   */
  public Branch dropTerm() {
    return incarnation == 0 || incarnation >= TERM_LIMIT ? this : new Branch(epoch, 0);
  }

  /**
   * Names a second history of this epoch, which a restore or a forced promotion can cause at the
   * initial level.
   *
   * @param digest the digest of that history after its first record of its own
   */
  public Branch deriveSibling(long digest) {
    return new Branch(epoch, TERM_LIMIT + Long.remainderUnsigned(digest, TERM_LIMIT));
  }

  @Override
  public int compareTo(Branch other) {
    int order = Long.compare(epoch, other.epoch);
    return order != 0 ? order : Long.compare(incarnation, other.incarnation);
  }
}
