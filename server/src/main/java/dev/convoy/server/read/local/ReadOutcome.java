package dev.convoy.server.read.local;

import dev.convoy.index.search.common.WireLists;
import dev.convoy.model.ByteReader;
import dev.convoy.model.ByteWriter;
import dev.convoy.protocol.read.Freshness;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** The answers of some nodes. Each requested shard is in exactly one result or one failure. */
public record ReadOutcome<R>(List<R> results, Freshness freshness, List<ShardFailure> failures) {
  public static <R> ReadOutcome<R> ofFailures(List<ShardFailure> failures) {
    return new ReadOutcome<>(List.of(), Freshness.CURRENT, failures);
  }

  public static <R> ReadOutcome<R> readFrom(ByteReader input, ShardRead<R> read) {
    return new ReadOutcome<>(
        WireLists.readList(input, read::readResult),
        Freshness.readFrom(input),
        WireLists.readList(input, ShardFailure::readFrom));
  }

  public void writeTo(ByteWriter output, ShardRead<R> read) {
    WireLists.writeList(output, results, read::writeResult);
    freshness.writeTo(output);
    WireLists.writeList(output, failures, ShardFailure::writeTo);
  }

  /** Adds the outcome of other shards. */
  public ReadOutcome<R> combine(ReadOutcome<R> other) {
    return new ReadOutcome<>(
        Stream.concat(results.stream(), other.results.stream()).toList(),
        freshness.combine(other.freshness),
        Stream.concat(failures.stream(), other.failures.stream()).toList());
  }

  /** Replaces the failures with the outcome of reading those shards from other copies. */
  public ReadOutcome<R> applyFailover(ReadOutcome<R> failover) {
    Map<ShardTarget, ShardFailure> earlier = new HashMap<>();
    failures.forEach(failure -> earlier.put(failure.target(), failure));
    ReadOutcome<R> combined = combine(failover);
    return new ReadOutcome<>(
        combined.results,
        combined.freshness,
        failover.failures.stream()
            .map(later -> earlier.getOrDefault(later.target(), later).combine(later))
            .toList());
  }
}
