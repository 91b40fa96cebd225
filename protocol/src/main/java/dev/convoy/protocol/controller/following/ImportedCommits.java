package dev.convoy.protocol.controller.following;

import dev.convoy.model.HighWaterMarks;
import dev.convoy.model.proto.StoredCommit;

/**
 * A follower's primary records its upstream's commit before it installs that. In between, its
 * region holds operations that none of its copies has.
 */
public final class ImportedCommits {
  private ImportedCommits() {}

  /**
   * Returns whether a primary whose log ends at {@code logEnd} has yet to install {@code commit}.
   * One with an epoch after {@code epoch} must wait until the cluster enters that, in a new term.
   */
  public static boolean awaitsInstall(StoredCommit commit, long logEnd, long epoch) {
    return commit.getEnd() > logEnd
        && HighWaterMarks.fromCommit(commit).getEnds().keySet().stream()
            .allMatch(branch -> branch.epoch() <= epoch);
  }
}
