package dev.convoy.server.read.local;

import dev.convoy.model.ConvoyException;
import dev.convoy.model.ShardId;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;

/**
 * One node's part of a read.
 *
 * @param sets further shards, which only a search has
 * @param mayBeDeclined whether a cold node, or a copy that is settling, leaves it to other copies
 */
public record NodeRequest<R>(
    ShardRead<R> read,
    List<ShardTarget> targets,
    List<ShardSet> sets,
    ReadRequirements requirements,
    boolean mayBeDeclined) {
  /** Returns the same read of other shards. */
  public NodeRequest<R> withShards(List<ShardTarget> otherTargets, List<ShardSet> otherSets) {
    return new NodeRequest<>(read, otherTargets, otherSets, requirements, mayBeDeclined);
  }

  public NodeRequest<R> withRead(ShardRead<R> otherRead) {
    return new NodeRequest<>(otherRead, targets, sets, requirements, mayBeDeclined);
  }

  /** Returns the same read for sending {@code elapsedNanos} later, with the same promise. */
  public NodeRequest<R> addElapsedTime(long elapsedNanos) {
    var laterRequirements =
        new ReadRequirements(
            requirements.promise().addElapsedTime(elapsedNanos), requirements.pin());
    return new NodeRequest<>(read, targets, sets, laterRequirements, mayBeDeclined);
  }

  /** Returns the outcome in which every shard has failed with {@code error}. */
  public ReadOutcome<R> failAllShards(ConvoyException error, Predicate<ShardTarget> isTransient) {
    List<ShardFailure> failures = new ArrayList<>();
    targets.forEach(
        target -> failures.add(new ShardFailure(target, error, isTransient.test(target))));
    sets.forEach(
        set -> failures.add(new ShardFailure(set, error, isTransient.test(set.getNewestTarget()))));
    return ReadOutcome.ofFailures(failures);
  }

  /** Returns the same read of the shards of {@code failures}, with one set per list. */
  public NodeRequest<R> withFailedShards(List<ShardFailure> failures) {
    List<ShardTarget> failedTargets = new ArrayList<>();
    Map<ShardList, ShardSet> failedSets = new LinkedHashMap<>();
    for (ShardFailure failure : failures) {
      ShardSet set = failure.set();
      if (set == null) {
        failedTargets.add(failure.target());
      } else {
        failedSets.merge(set.list(), set, (left, right) -> left.addPositions(right.positions()));
      }
    }
    return withShards(failedTargets, List.copyOf(failedSets.values()));
  }

  /** Returns the same read of all other shards. */
  NodeRequest<R> withoutShard(ShardId shardId) {
    return withShards(
        targets.stream().filter(target -> !target.shardId().equals(shardId)).toList(),
        sets.stream().map(set -> set.removeShard(shardId)).filter(set -> !set.isEmpty()).toList());
  }

  /** Returns a new list of every shard, at a cost per shard. */
  public List<ShardTarget> listAllTargets() {
    List<ShardTarget> allTargets = new ArrayList<>(targets);
    sets.forEach(set -> allTargets.addAll(set.listTargets()));
    return allTargets;
  }
}
