package dev.convoy.server.search;

import java.util.List;

/**
 * One node's part of a read.
 *
 * @param mayBeDeclined whether a cold node, or a copy that is settling, leaves it to other copies
 */
record NodeRequest<R>(
    ShardRead<R> read,
    List<ShardTarget> targets,
    ReadRequirements requirements,
    boolean mayBeDeclined) {
  /** Returns the same read of other shards. */
  NodeRequest<R> withTargets(List<ShardTarget> otherTargets) {
    return new NodeRequest<>(read, otherTargets, requirements, mayBeDeclined);
  }
}
