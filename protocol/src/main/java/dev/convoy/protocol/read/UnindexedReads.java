package dev.convoy.protocol.read;

import dev.convoy.model.Branch;
import dev.convoy.model.ClusterState;
import dev.convoy.model.proto.IndexInfo;
import dev.convoy.model.proto.UnindexedValues;
import dev.convoy.protocol.controller.merge.UnindexedPaths;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.BiPredicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Finds the reads that may miss an acknowledged value of the {@link UnindexedPaths}. */
public final class UnindexedReads {
  private static final int MAX_DESCRIBED_ENTRIES = 10;

  private UnindexedReads() {}

  /**
   * Why a read is incomplete.
   *
   * @param affectsToken whether the write of the read's {@code min_checkpoint} may be the missed
   *     one
   */
  public record Omission(String reason, boolean affectsToken) {}

  /**
   * Returns null if the read misses nothing.
   *
   * @param readNames supplies the streams and plain indices of the read
   * @param readsPath tells whether the read's result can depend on a path's values in an index
   */
  public static @Nullable Omission findOmission(
      ClusterState state,
      Supplier<Set<String>> readNames,
      BiPredicate<IndexInfo, String> readsPath,
      MinCheckpoint checkpoint) {
    if (UnindexedPaths.listEntries(state.cluster()).isEmpty()) {
      return null;
    }
    Set<String> names = readNames.get();
    Omission omission = null;
    for (UnindexedValues entry : UnindexedPaths.listEntries(state.cluster())) {
      IndexInfo index = state.findIndex(entry.getIndexUuid());
      if (index != null
          && names.contains(ClusterState.getAccessName(index))
          && entry.getPathsList().stream().anyMatch(path -> readsPath.test(index, path))) {
        omission =
            new Omission(describeEntry(index, entry), precedesMerge(checkpoint, index, entry));
        if (omission.affectsToken) {
          break;
        }
      }
    }
    return omission;
  }

  /**
   * Describes the entries and their remedy, which clears them all. Returns null if there is none.
   */
  public static @Nullable String findProblem(ClusterState state) {
    List<String> descriptions = new ArrayList<>();
    forEachEntry(state, (index, entry) -> descriptions.add(describeEntry(index, entry)));
    if (descriptions.isEmpty()) {
      return null;
    }
    return "%s. GET /_failover lists the affected indices (%d). Correct all of them, and send POST /_failover/accept_loss?unindexed_values=true to the leader"
        .formatted(
            String.join(
                "; ",
                descriptions.subList(0, Math.min(descriptions.size(), MAX_DESCRIBED_ENTRIES))),
            descriptions.size());
  }

  /** Skips the entries of deleted indices. */
  public static void forEachEntry(
      ClusterState state, BiConsumer<IndexInfo, UnindexedValues> action) {
    for (UnindexedValues entry : UnindexedPaths.listEntries(state.cluster())) {
      IndexInfo index = state.findIndex(entry.getIndexUuid());
      if (index != null) {
        action.accept(index, entry);
      }
    }
  }

  private static boolean precedesMerge(
      MinCheckpoint checkpoint, IndexInfo index, UnindexedValues entry) {
    var mergeBranch = new Branch(entry.getEpoch(), entry.getIncarnation());
    return checkpoint.token().hasPositions()
        || IntStream.range(0, index.getShardCount())
            .mapToObj(shard -> checkpoint.getMarks(index, shard))
            .flatMap(marks -> marks.getEnds().keySet().stream())
            .anyMatch(branch -> branch.compareTo(mergeBranch) < 0);
  }

  private static String describeEntry(IndexInfo index, UnindexedValues entry) {
    return "a merge could not index %s in [%s]"
        .formatted(
            entry.getPathsList().contains("")
                ? "or recover documents"
                : "values of " + entry.getPathsList(),
            index.getName());
  }
}
