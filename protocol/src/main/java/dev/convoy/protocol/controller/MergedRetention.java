package dev.convoy.protocol.controller;

import dev.convoy.model.ClusterState;
import dev.convoy.model.proto.IndexInfo;
import dev.convoy.model.proto.Resource;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/**
 * Selects what {@link RetentionGuard} protects in a merge. Each side's marks show what its users
 * knew. They cannot have meant a stream or index that they did not know, if it or its policy came
 * about on the other side.
 */
final class MergedRetention {
  private MergedRetention() {}

  /**
   * Protects the leader's data from the templates and policies that it merged since {@code before}.
   */
  static void protectOwnIndices(Transaction transaction, ClusterState before, ClusterState source) {
    Map<String, Long> marks = source.cluster().getCatalog().getSeenVersionsMap();
    var guard = new RetentionGuard(transaction, before);
    preserveRetention(guard, before, marks, index -> !CatalogMarks.coversTarget(marks, index));
    // A restored leader's write index is known, but takes events that belong in a later generation.
    guard.extendToCurrentTemplates(
        before.indicesByName().values().stream()
            .filter(
                index ->
                    !CatalogMarks.covers(marks, index.getOrigin())
                        || Streams.isWriteIndex(before, index))
            .toList());
  }

  /**
   * Protects the indices of {@code source} that the leader has adopted since {@code before} from
   * its own templates and policies.
   */
  static void protectAdoptedIndices(
      Transaction transaction, ClusterState before, ClusterState source) {
    Map<String, Long> marks = before.cluster().getCatalog().getSeenVersionsMap();
    Predicate<IndexInfo> isAdopted = index -> !before.indices().containsKey(index.getUuid());
    var guard = new RetentionGuard(transaction, source);
    for (IndexInfo index : source.indices().values()) {
      // A hidden index obeys the policy of its target, which need not be the same on both sides.
      IndexInfo holder = IndexMerges.findVisibleIndex(source, index.getUuid());
      if (isAdopted.test(index) && index.getStream().isEmpty() && holder != null) {
        guard.extendPolicy(
            index.getUuid(), LifecyclePolicies.getPolicyName(holder.getSettingsMap()));
      }
    }
    preserveRetention(
        guard,
        source,
        marks,
        isAdopted.and(
            index ->
                !before.streams().containsKey(index.getStream())
                    || !CatalogMarks.coversTarget(marks, index)));
    guard.extendToCurrentTemplates(
        source.indicesByName().values().stream().filter(isAdopted).toList());
  }

  /**
   * @param marks those of the side that is not {@code holder}
   * @param isUnknown whether that side lacks the stream or plain index of an index
   */
  private static void preserveRetention(
      RetentionGuard guard,
      ClusterState holder,
      Map<String, Long> marks,
      Predicate<IndexInfo> isUnknown) {
    Set<String> formerlyLocalNames =
        holder.indices().values().stream()
            .filter(IndexInfo::getCreatedOutsideCatalog)
            .map(ClusterState::getAccessName)
            .collect(Collectors.toSet());
    guard.preserveRetention(
        index ->
            isUnknown.test(index)
                && (formerlyLocalNames.contains(ClusterState.getAccessName(index))
                    || CatalogChanges.isUnknownChange(holder, getPolicyKey(index), marks)),
        template -> CatalogChanges.isUnknownLocalResource(holder, template, marks));
  }

  private static Resource getPolicyKey(IndexInfo index) {
    return Resource.newBuilder()
        .setKind(Resource.Kind.LIFECYCLE_POLICY)
        .setName(LifecyclePolicies.getPolicyName(index.getSettingsMap()))
        .build();
  }
}
