package dev.convoy.simulation;

import dev.convoy.model.Origin;
import dev.convoy.model.proto.IndexInfo;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongPredicate;
import java.util.stream.IntStream;

/**
 * Checks that a merge gives a write a new origin only if its region had logged a higher one for the
 * document before it, in real time. Only a restore causes that. The new origin must outrank no
 * operation that another region logged after the write, except that of a concurrent leader.
 */
final class ReorderChecker {
  /** In the order of logging. */
  private final Map<String, List<Write>> writesById = new HashMap<>();

  private record Write(String regionName, IndexInfo index, Origin origin) {
    boolean isInTarget(IndexInfo other) {
      return index.getUuid() == other.getUuid()
          || other.getMergedUuidsList().contains(index.getUuid())
          || (!index.getStream().isEmpty() && index.getStream().equals(other.getStream()));
    }
  }

  void recordLogged(String regionName, IndexInfo index, String id, Origin origin) {
    writesById
        .computeIfAbsent(id, _ -> new ArrayList<>())
        .add(new Write(regionName, index, origin));
  }

  /**
   * Checks one new origin.
   *
   * @param storedOrigins those of the region's record before the merge
   * @param isConcurrentEpoch selects the epochs of manual leaders that the region has not heard of
   */
  void checkReorder(
      String regionName,
      IndexInfo index,
      String id,
      List<Origin> storedOrigins,
      Origin newOrigin,
      LongPredicate isConcurrentEpoch) {
    List<Write> writes =
        writesById.getOrDefault(id, List.of()).stream()
            .filter(write -> write.isInTarget(index))
            .toList();
    int storedIndex =
        IntStream.range(0, writes.size())
            .filter(position -> writes.get(position).regionName.equals(regionName))
            .filter(position -> storedOrigins.contains(writes.get(position).origin))
            .filter(
                position ->
                    followsForgottenWrite(writes.get(position), writes.subList(0, position)))
            .max()
            .orElse(-1);
    Invariant.DOCUMENTS_ARE_SEQUENTIAL.check(
        storedIndex >= 0,
        () ->
            "%s reorders id %s at %s, which follows no forgotten write"
                .formatted(regionName, id, storedOrigins));
    Origin stored = writes.get(storedIndex).origin;
    for (Write later : writes.subList(storedIndex + 1, writes.size())) {
      Invariant.DOCUMENTS_ARE_SEQUENTIAL.check(
          later.regionName.equals(regionName)
              || isConcurrentEpoch.test(later.origin.branch().epoch())
              || !later.origin.isAfter(stored)
              || !newOrigin.isAfter(later.origin),
          () ->
              "%s reorders id %s at %s past the later operation %s of %s"
                  .formatted(regionName, id, stored, later.origin, later.regionName));
    }
  }

  private static boolean followsForgottenWrite(Write write, List<Write> earlierWrites) {
    return earlierWrites.stream()
        .filter(earlier -> earlier.regionName.equals(write.regionName))
        .anyMatch(earlier -> earlier.origin.branch().compareTo(write.origin.branch()) > 0);
  }
}
