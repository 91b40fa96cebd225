package dev.convoy.simulation;

import dev.convoy.model.Origin;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Checks that a merge gives a write a new origin only if its region had logged a higher one for the
 * id before it, in real time. Only a restore causes that.
 */
final class ReorderChecker {
  /** In the order of logging. */
  private final Map<DocumentKey, List<Origin>> originsByDocument = new HashMap<>();

  private record DocumentKey(String regionName, String id) {}

  void recordLogged(String regionName, String id, Origin origin) {
    originsByDocument
        .computeIfAbsent(new DocumentKey(regionName, id), _ -> new ArrayList<>())
        .add(origin);
  }

  /** {@code storedOrigins} are those of the region's record before the merge. */
  void checkReorder(String regionName, String id, List<Origin> storedOrigins) {
    List<Origin> logged =
        originsByDocument.getOrDefault(new DocumentKey(regionName, id), List.of());
    Invariant.DOCUMENTS_ARE_SEQUENTIAL.check(
        storedOrigins.stream()
            .filter(logged::contains)
            .anyMatch(
                stored ->
                    logged.subList(0, logged.lastIndexOf(stored)).stream()
                        .anyMatch(earlier -> earlier.branch().compareTo(stored.branch()) > 0)),
        () ->
            "%s reorders id %s at %s, which follows no forgotten write"
                .formatted(regionName, id, storedOrigins));
  }
}
