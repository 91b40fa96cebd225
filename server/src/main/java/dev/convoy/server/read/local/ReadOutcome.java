package dev.convoy.server.read.local;

import dev.convoy.index.search.common.WireLists;
import dev.convoy.model.ByteReader;
import dev.convoy.model.ByteWriter;
import dev.convoy.model.ShardId;
import dev.convoy.protocol.read.Freshness;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The answers of some nodes. Each requested shard is in exactly one result or one failure. */
public record ReadOutcome<R>(List<R> results, Freshness freshness, List<ShardFailure> failures) {
  public static <R> ReadOutcome<R> ofFailures(List<ShardFailure> failures) {
    return new ReadOutcome<>(List.of(), Freshness.CURRENT, failures);
  }

  public static <R> ReadOutcome<R> readFrom(ByteReader input, NodeRequest<R> request) {
    var outcome =
        new ReadOutcome<>(
            WireLists.readList(input, request.read()::readResult),
            Freshness.readFrom(input),
            WireLists.readList(input, ShardFailure::readFrom));
    while (input.remaining() > 0) {
      outcome.failures.add(ShardFailure.readWithSet(input, request.sets()));
    }
    return outcome;
  }

  /** The failures of sets come last. Only a coordinator that sent positions can read them. */
  public void writeTo(ByteWriter output, ShardRead<R> read) {
    WireLists.writeList(output, results, read::writeResult);
    freshness.writeTo(output);
    List<ShardFailure> shardFailures = new ArrayList<>(failures);
    shardFailures.removeIf(failure -> failure.set() != null);
    WireLists.writeList(output, shardFailures, ShardFailure::writeTo);
    for (ShardFailure failure : failures) {
      if (failure.set() != null) {
        failure.writeWithSet(output);
      }
    }
  }

  /** Returns this outcome with one failure per shard. */
  public ReadOutcome<R> expandSets() {
    return new ReadOutcome<>(results, freshness, ShardFailure.expandSets(failures));
  }

  /** Turns the failure of each single shard of {@code sets} into that of a set of one shard. */
  public ReadOutcome<R> attachToSets(List<ShardSet> sets) {
    List<ShardFailure> attached = new ArrayList<>(failures.size());
    for (ShardFailure failure : failures) {
      ShardId shardId = failure.target().shardId();
      attached.add(
          sets.stream()
              .filter(set -> failure.set() == null && set.contains(shardId))
              .findFirst()
              .map(set -> failure.withSet(set.retainShard(shardId)))
              .orElse(failure));
    }
    return new ReadOutcome<>(results, freshness, attached);
  }

  /** Adds the outcome of other shards. */
  public ReadOutcome<R> combine(ReadOutcome<R> other) {
    return new ReadOutcome<>(
        concatenate(results, other.results),
        freshness.combine(other.freshness),
        concatenate(failures, other.failures));
  }

  /**
   * Replaces the failures with the outcome of reading those shards from other copies. Both outcomes
   * must be results of {@link #attachToSets}.
   */
  public ReadOutcome<R> applyFailover(ReadOutcome<R> failover) {
    List<ShardFailure> remaining = new ArrayList<>();
    Map<ShardTarget, ShardFailure> earlierByTarget = new HashMap<>();
    failures.forEach(failure -> earlierByTarget.put(failure.target(), failure));
    for (ShardFailure later : failover.failures) {
      ShardSet laterSet = later.set();
      if (laterSet == null) {
        remaining.add(earlierByTarget.getOrDefault(later.target(), later).combine(later));
        continue;
      }
      for (ShardFailure earlier : failures) {
        ShardSet set = earlier.set();
        if (set != null
            && set.list().equals(laterSet.list())
            && set.positions().intersects(laterSet.positions())) {
          ShardSet common = laterSet.retainPositions(set.positions());
          remaining.add(earlier.combine(later.withSet(common)));
          laterSet = laterSet.removePositions(common.positions());
        }
      }
      if (!laterSet.isEmpty()) {
        remaining.add(later.withSet(laterSet));
      }
    }
    return new ReadOutcome<>(
        concatenate(results, failover.results), freshness.combine(failover.freshness), remaining);
  }

  private static <T> List<T> concatenate(List<T> first, List<T> second) {
    if (first.isEmpty() || second.isEmpty()) {
      return first.isEmpty() ? second : first;
    }
    List<T> both = new ArrayList<>(first);
    both.addAll(second);
    return both;
  }
}
