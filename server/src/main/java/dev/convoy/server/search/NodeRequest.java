package dev.convoy.server.search;

import java.util.List;

/** One node's part of a read. */
record NodeRequest<R>(ShardRead<R> read, List<ShardTarget> targets, ReadRequirements requirements) {
  /** Returns the same read of other shards. */
  NodeRequest<R> withTargets(List<ShardTarget> otherTargets) {
    return new NodeRequest<>(read, otherTargets, requirements);
  }
}
