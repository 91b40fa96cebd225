package dev.convoy.protocol.replication;

import dev.convoy.model.AbandonedBranches;
import dev.convoy.model.proto.StoredCommit;
import org.jspecify.annotations.Nullable;

/**
 * Why a copy cannot continue from its own log.
 *
 * @param term the shard's local term, which fences the report of a stored commit
 * @param diverged true if the copy holds committed operations that its source lacks; false if it is
 *     a valid prefix and the history after it is not served
 * @param sourceAddress the node that refused the subscription
 * @param remoteCluster the source's cluster if this copy is a follower primary. It must then make
 *     {@code commit} this region's stored commit before it replaces itself.
 * @param commit the source's stored commit, or the default instance if it has none
 * @param abandonedBranches the branches whose operations the replacement may lack
 */
public record RebuildRequest(
    long term,
    boolean diverged,
    String sourceAddress,
    @Nullable String remoteCluster,
    StoredCommit commit,
    AbandonedBranches abandonedBranches) {

  /** Creates a request whose replacement must cover the whole copy. */
  public RebuildRequest(
      long term,
      boolean diverged,
      String sourceAddress,
      @Nullable String remoteCluster,
      StoredCommit commit) {
    this(term, diverged, sourceAddress, remoteCluster, commit, AbandonedBranches.NONE);
  }

  RebuildRequest withAbandonedBranches(AbandonedBranches branches) {
    return new RebuildRequest(term, diverged, sourceAddress, remoteCluster, commit, branches);
  }
}
