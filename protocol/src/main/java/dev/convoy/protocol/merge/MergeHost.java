package dev.convoy.protocol.merge;

import dev.convoy.model.ClusterState;
import dev.convoy.model.ShardId;
import dev.convoy.model.merge.MergeWriter;
import dev.convoy.model.merge.ShardContents;
import dev.convoy.model.proto.Command;
import dev.convoy.model.proto.RecordRequest;
import dev.convoy.model.proto.RecordResponse;
import dev.convoy.model.proto.TailRequest;
import dev.convoy.model.proto.TailResponse;
import java.io.IOException;
import java.util.List;
import java.util.function.Function;

/**
 * The node on which merges run. A method runs its continuation later, never before it returns, and
 * not at all if it fails. An attempt ends at its first failure or exception, and the host then
 * starts another.
 */
public interface MergeHost {
  ClusterState getState();

  /** Returns the time of a monotonic clock. */
  long getNowNanos();

  /**
   * Throws a 503 unless this node's copy is the primary of {@code term} and has applied its log.
   */
  ShardContents openPrimary(ShardId shardId, long term);

  /** Returns the end up to which another cluster has committed this node's primary's log. */
  long getFollowerEnd(ShardId shardId);

  /** Returns the leader's incarnation from which this node's copy is importing a commit, or 0. */
  long getImportIncarnation(ShardId shardId);

  /**
   * Runs {@code step} on the primary, possibly several times, and logs what the last run planned.
   * Continues with that run's result once the primary has applied its whole log up to there.
   */
  <T> void runOnWriter(ShardId shardId, long term, Function<MergeWriter, T> step, Callback<T> next);

  void fetchTail(String address, TailRequest request, Callback<TailResponse> next);

  void requestRecords(String address, RecordRequest request, Callback<RecordResponse> next);

  /** Continues once {@link #getState} includes the command. */
  void submitCommand(Command command, Continuation next);

  /** Continues once the conflict stream has committed an entry for each conflict. */
  void recordConflicts(List<Conflict> conflicts, Continuation next);

  /** The rest of an attempt. */
  @FunctionalInterface
  interface Continuation {
    void run() throws IOException;
  }

  /** The rest of an attempt, given a result. */
  @FunctionalInterface
  interface Callback<T> {
    void accept(T result) throws IOException;
  }
}
