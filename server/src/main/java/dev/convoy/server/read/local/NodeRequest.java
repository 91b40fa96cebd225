package dev.convoy.server.read.local;

import java.util.ArrayList;
import java.util.List;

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

  /** Returns a new list of every shard, at a cost per shard. */
  public List<ShardTarget> listAllTargets() {
    List<ShardTarget> allTargets = new ArrayList<>(targets);
    sets.forEach(set -> allTargets.addAll(set.targets));
    return allTargets;
  }
}
