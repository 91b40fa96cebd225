package dev.convoy.protocol.controller.catalog;

import dev.convoy.model.ClusterState;
import dev.convoy.model.ConvoyException;
import dev.convoy.model.proto.IndexInfo;
import dev.convoy.model.proto.StreamInfo;
import dev.convoy.protocol.controller.settings.IndexSettings;
import dev.convoy.protocol.controller.state.Transaction;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * The settings and mapping of a stream's next generation. They come from its template or, without a
 * usable one, from the last generation. Mirroring and merging combine templates that were checked
 * only apart, so the result can be invalid.
 *
 * @param problem why the template was not used, or empty
 */
record GenerationContent(
    String template, Map<String, String> settings, String mappingJson, String problem) {

  /**
   * Fails for an invalid template if there is no fallback, or none is allowed. The conflict stream
   * always gets the built-in mapping, because a merge waits until that stream takes its entries.
   */
  static GenerationContent build(
      Transaction transaction,
      StreamInfo stream,
      @Nullable IndexInfo previous,
      boolean isFallbackAllowed) {
    GenerationContent content = selectContent(transaction, stream, previous, isFallbackAllowed);
    if (!stream.getName().equals(ConflictStreamName.NAME)) {
      return content;
    }
    GenerationContent builtIn =
        buildFromTemplate(
            transaction, IndexTemplate.parse(ConflictStreamName.DEFAULT_TEMPLATE), "");
    return new GenerationContent(
        content.template, content.settings, builtIn.mappingJson, content.problem);
  }

  private static GenerationContent selectContent(
      Transaction transaction,
      StreamInfo stream,
      @Nullable IndexInfo previous,
      boolean isFallbackAllowed) {
    IndexTemplate template = IndexTemplate.findMatching(transaction.getState(), stream.getName());
    if (template == null || !template.createsStream()) {
      if (previous == null) {
        throw ConvoyException.illegalArgument(
            "no matching index template found for data stream [%s]".formatted(stream.getName()));
      }
      return new GenerationContent(
          stream.getTemplate(),
          LocalSettings.getCatalogSettings(previous),
          previous.getMappingJson(),
          "");
    }
    try {
      return buildFromTemplate(transaction, template, "");
    } catch (ConvoyException invalid) {
      String problem =
          "the write index of data stream [%s] was created without its index template [%s]: %s"
              .formatted(stream.getName(), template.name(), invalid.getReason());
      if (previous == null && stream.getName().equals(ConflictStreamName.NAME)) {
        return buildFromTemplate(
            transaction, IndexTemplate.parse(ConflictStreamName.DEFAULT_TEMPLATE), problem);
      }
      if (previous == null || !isFallbackAllowed) {
        throw invalid;
      }
      Map<String, String> settings = LocalSettings.getCatalogSettings(previous);
      String policyName = template.findPolicyName(transaction.getState());
      if (policyName != null) {
        settings.compute(
            IndexSettings.LIFECYCLE_NAME, (_, _) -> policyName.isEmpty() ? null : policyName);
      }
      return new GenerationContent(template.name(), settings, previous.getMappingJson(), problem);
    }
  }

  /** Returns whether the two states give the stream's next generation different content. */
  static boolean hasTemplateChanged(ClusterState before, ClusterState after, String streamName) {
    return !readTemplate(before, streamName).equals(readTemplate(after, streamName));
  }

  /** Returns the settings and mappings of the stream's template, unless it has none to compose. */
  private static Optional<TemplateContent> readTemplate(ClusterState state, String streamName) {
    return Optional.ofNullable(IndexTemplate.findMatching(state, streamName))
        .filter(template -> template.createsStream() && template.findPolicyName(state) != null)
        .map(template -> template.composeContent(state))
        .map(
            content ->
                new TemplateContent(content.settings(), List.of(), content.mappings(), List.of()));
  }

  private static GenerationContent buildFromTemplate(
      Transaction transaction, IndexTemplate template, String problem) {
    TemplateContent content = template.composeContent(transaction.getState());
    return new GenerationContent(
        template.name(),
        content.settings(),
        Indices.buildMapping(transaction, content, true),
        problem);
  }
}
