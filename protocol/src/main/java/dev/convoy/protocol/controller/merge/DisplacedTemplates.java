package dev.convoy.protocol.controller.merge;

import dev.convoy.model.ClusterState;
import dev.convoy.model.proto.DisplacedTemplate;
import dev.convoy.model.proto.IndexInfo;
import dev.convoy.model.proto.IndexOrigin;
import dev.convoy.model.proto.Resource;
import dev.convoy.model.proto.StreamInfo;
import dev.convoy.protocol.controller.catalog.IndexTemplate;
import dev.convoy.protocol.controller.lifecycle.RetentionGuard;
import dev.convoy.protocol.controller.state.Transaction;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Remembers the policy of a template version that loses a merge to a change whose author never saw
 * it. That author's generations were built without it, and can arrive in a later step, from another
 * member or under another leader.
 */
final class DisplacedTemplates {
  private static final int MAX_COUNT_PER_STREAM = 16;

  private DisplacedTemplates() {}

  /**
   * Call it after a merge of {@code holder} with a catalog of {@code otherMarks}, for the templates
   * of {@code holder} that the other catalog lacked.
   */
  static void recordTemplates(
      Transaction transaction, ClusterState holder, Map<String, Long> otherMarks) {
    ClusterState merged = transaction.getState();
    var guard = new RetentionGuard(transaction, holder);
    for (StreamInfo stream : holder.streams().values()) {
      Resource template = findTemplate(holder, stream.getName());
      String policyName = template == null ? null : RetentionGuard.findPolicyName(holder, template);
      Resource current = findTemplate(merged, stream.getName());
      if (template != null
          && policyName != null
          && CatalogChanges.isUnknownChange(holder, template, otherMarks)
          && (current == null
              || !policyName.equals(RetentionGuard.findPolicyName(merged, current)))) {
        addTemplates(
            transaction,
            stream.getName(),
            List.of(
                DisplacedTemplate.newBuilder()
                    .setOrigin(CatalogChanges.getOrigin(holder, ChangeKeys.forResource(template)))
                    .setPolicyName(guard.preservePolicy(policyName, /* isStream= */ true))
                    .build()));
      }
    }
  }

  /**
   * Call it after the adoption of {@code source}. It extends the generations that only one side had
   * to the displaced templates that this side never saw.
   */
  static void extendGenerations(Transaction transaction, ClusterState before, ClusterState source) {
    source
        .streams()
        .forEach(
            (name, stream) -> addTemplates(transaction, name, stream.getDisplacedTemplatesList()));
    var guard = new RetentionGuard(transaction, before);
    for (StreamInfo stream : transaction.getState().streams().values()) {
      for (DisplacedTemplate template : stream.getDisplacedTemplatesList()) {
        for (long uuid : stream.getIndexUuidsList()) {
          if (wasBuiltWithout(template.getOrigin(), uuid, source, before)
              || wasBuiltWithout(template.getOrigin(), uuid, before, source)) {
            guard.extendPolicy(uuid, template.getPolicyName());
          }
        }
      }
    }
  }

  private static boolean wasBuiltWithout(
      IndexOrigin template, long uuid, ClusterState holder, ClusterState other) {
    IndexInfo index = holder.indices().get(uuid);
    return index != null
        && !other.indices().containsKey(uuid)
        && !CatalogMarks.covers(holder.cluster().getCatalog().getSeenVersionsMap(), template)
        && !RetentionGuard.hasUsersPolicy(holder, index);
  }

  private static @Nullable Resource findTemplate(ClusterState state, String streamName) {
    IndexTemplate template = IndexTemplate.findMatching(state, streamName);
    return template == null || !template.createsStream()
        ? null
        : state.findResource(Resource.Kind.INDEX_TEMPLATE, template.name());
  }

  private static void addTemplates(
      Transaction transaction, String streamName, List<DisplacedTemplate> added) {
    StreamInfo stream = transaction.getState().streams().get(streamName);
    if (stream == null || added.isEmpty()) {
      return;
    }
    List<DisplacedTemplate> templates =
        Stream.concat(stream.getDisplacedTemplatesList().stream(), added.stream())
            .distinct()
            .sorted(
                Comparator.comparing(
                    DisplacedTemplate::getOrigin, CatalogMarks.ORIGIN_ORDER.reversed()))
            .limit(MAX_COUNT_PER_STREAM)
            .toList();
    transaction.putStream(
        stream.toBuilder().clearDisplacedTemplates().addAllDisplacedTemplates(templates).build());
  }
}
