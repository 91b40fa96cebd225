package dev.convoy.protocol.controller.lifecycle;

import dev.convoy.model.ClusterState;
import dev.convoy.model.format.FeatureLevel;
import dev.convoy.model.proto.Command;
import dev.convoy.model.proto.CreateIndex;
import dev.convoy.model.proto.Resource;
import dev.convoy.protocol.controller.catalog.IndexTemplate;
import dev.convoy.protocol.controller.settings.IndexSettings;
import dev.convoy.protocol.controller.settings.Settings;

/**
 * Refuses, on the node that submits them, the commands that a controller of an earlier release
 * would accept and then delete data by.
 */
public final class RetentionCommandValidator {
  private RetentionCommandValidator() {}

  /** Fails with status 400. From {@code SAFETY_RULES} on, the controller validates instead. */
  public static void validateCommand(ClusterState state, Command command) {
    if (FeatureLevel.SAFETY_RULES.isActive(state.cluster())) {
      return;
    }
    if (command.hasPutResource()
        && command.getPutResource().getKind() == Resource.Kind.LIFECYCLE_POLICY) {
      LifecyclePolicy.validate(command.getPutResource().getJson());
    }
    CreateIndex creation = command.getCreateIndex();
    IndexSettings.checkResetKeys(creation.getResetSettingsList());
    if (creation.getResetSettingsList().contains(IndexSettings.LIFECYCLE_NAME)
        && inheritsPolicy(state, creation.getName())) {
      throw Settings.createError(
          "a null [%s] removes a template's policy once every node is upgraded"
              .formatted(IndexSettings.LIFECYCLE_NAME));
    }
  }

  private static boolean inheritsPolicy(ClusterState state, String indexName) {
    IndexTemplate template = IndexTemplate.findMatching(state, indexName);
    return template != null
        && template.composeContent(state).settings().containsKey(IndexSettings.LIFECYCLE_NAME);
  }
}
