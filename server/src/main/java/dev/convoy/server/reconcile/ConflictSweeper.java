package dev.convoy.server.reconcile;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import dev.convoy.model.ConvoyException;
import dev.convoy.model.ShardId;
import dev.convoy.model.merge.ShardContents;
import dev.convoy.model.proto.CopyStatus;
import dev.convoy.model.proto.IndexInfo;
import dev.convoy.protocol.merge.Conflict;
import dev.convoy.protocol.merge.ConflictErasure;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Runs {@link ConflictErasure} on the shards of the conflict stream that this node leads. The
 * entries are grouped by their documents' shards, so an unavailable one delays only its own.
 */
final class ConflictSweeper {
  private final NodeServices node;
  private final BlockingMergeHost host;
  private final Map<ShardId, Sweep> sweeps = new HashMap<>();

  /** {@code erasures} have the entries of a log that ends at {@code end}. */
  private record Sweep(long term, long end, List<ConflictErasure> erasures) {}

  ConflictSweeper(NodeServices node) {
    this.node = node;
    this.host = new BlockingMergeHost(node);
  }

  /** Deletes the erased entries, and then throws the first failure of a lookup, if any. */
  CopyStatus sweepShard(ShardId shardId, long term) throws IOException {
    ShardContents contents = host.openPrimary(shardId, term);
    long end = contents.getLineage().getEnd();
    IndexInfo generation = requireNonNull(host.getState().indices().get(shardId.indexUuid()));
    Sweep sweep = sweeps.get(shardId);
    if (sweep == null || sweep.term != term || sweep.end != end) {
      Map<ShardId, List<Conflict>> entriesByShard =
          ConflictStream.readEntries(contents, end).stream()
              .collect(Collectors.groupingBy(Conflict::shardId));
      sweep =
          new Sweep(
              term,
              end,
              entriesByShard.values().stream()
                  .map(entries -> new ConflictErasure(host, generation, entries))
                  .toList());
      sweeps.put(shardId, sweep);
    }
    List<Conflict> erased = new ArrayList<>();
    Throwable firstFailure = null;
    for (ConflictErasure erasure : sweep.erasures) {
      try {
        erased.addAll(host.computeResult(erasure::findErasedEntries));
      } catch (IOException | RuntimeException | InternalError failure) {
        firstFailure = requireNonNullElse(firstFailure, failure);
      }
    }
    node.conflicts()
        .deleteEntries(requireNonNull(host.getState().indices().get(shardId.indexUuid())), erased);
    if (firstFailure != null) {
      throw ConvoyException.shardUnavailable(
          "the document of a conflict entry cannot be read: " + firstFailure.getMessage());
    }
    return CopyStatus.newBuilder()
        .setIsErasurePending(sweep.erasures.stream().anyMatch(ConflictErasure::hasDeferredDelete))
        .build();
  }

  void retainShards(Set<ShardId> shardIds) {
    sweeps.keySet().retainAll(shardIds);
  }
}
