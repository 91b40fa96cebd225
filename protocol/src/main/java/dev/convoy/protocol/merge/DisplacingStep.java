package dev.convoy.protocol.merge;

import dev.convoy.model.ShardId;
import dev.convoy.model.merge.MergeWriter;
import dev.convoy.model.proto.Command;
import dev.convoy.protocol.controller.merge.UnindexedPaths;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A step on a primary that logs nothing until every conflict that it causes is in the conflict
 * stream, and the catalog lists every value that it leaves unindexed.
 */
final class DisplacingStep<T> {
  private final MergeHost host;
  private final ShardId shardId;
  private final long term;
  private final Planner<T> planner;
  private final Set<String> recordedKeys = new HashSet<>();

  /** Plans the step, possibly several times. */
  @FunctionalInterface
  interface Planner<T> {
    /** Adds to {@code conflicts} what the plan displaces. Null elements are ignored. */
    T planStep(MergeWriter writer, List<@Nullable Conflict> conflicts);
  }

  private record Outcome<T>(T result, List<Conflict> unrecorded, Set<String> unindexedPaths) {}

  DisplacingStep(MergeHost host, ShardId shardId, long term, Planner<T> planner) {
    this.host = host;
    this.shardId = shardId;
    this.term = term;
    this.planner = planner;
  }

  /** Continues with the result of the plan that was logged. */
  void runStep(MergeHost.Callback<T> next) {
    host.runOnWriter(
        shardId,
        term,
        this::planUnlessUnrecorded,
        outcome -> {
          if (outcome.unrecorded.isEmpty()) {
            next.accept(outcome.result);
            return;
          }
          outcome.unrecorded.forEach(conflict -> recordedKeys.add(conflict.key()));
          host.recordConflicts(
              outcome.unrecorded,
              () -> recordUnindexedPaths(outcome.unindexedPaths, () -> runStep(next)));
        });
  }

  private void recordUnindexedPaths(Set<String> paths, MergeHost.Continuation next)
      throws IOException {
    Command command =
        UnindexedPaths.findMissingCommand(host.getState(), shardId.indexUuid(), paths);
    if (command == null) {
      next.run();
    } else {
      host.submitCommand(command, next);
    }
  }

  private Outcome<T> planUnlessUnrecorded(MergeWriter writer) {
    var found = new ArrayList<@Nullable Conflict>();
    T result = planner.planStep(writer, found);
    var unrecorded = new ArrayList<Conflict>();
    for (Conflict conflict : found) {
      if (conflict != null && !recordedKeys.contains(conflict.key())) {
        unrecorded.add(conflict);
      }
    }
    if (!unrecorded.isEmpty()) {
      writer.discard();
    }
    return new Outcome<>(result, unrecorded, writer.listUnindexedPaths());
  }
}
