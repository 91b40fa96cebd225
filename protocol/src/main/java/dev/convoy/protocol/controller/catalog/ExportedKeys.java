package dev.convoy.protocol.controller.catalog;

import dev.convoy.model.ConvoyException;
import dev.convoy.model.Json;
import dev.convoy.model.format.Capability;
import dev.convoy.model.proto.ClusterInfo;
import dev.convoy.model.proto.Resource;
import dev.convoy.protocol.controller.settings.IndexSettings;
import dev.convoy.protocol.controller.settings.Settings;
import java.util.List;
import tools.jackson.databind.JsonNode;

/** The keys of templates and policies that a node without the capability could not load. */
final class ExportedKeys {
  private static final List<String> POINTERS =
      List.of(
          "/allow_auto_create",
          "/deprecated",
          "/template/lifecycle",
          "/ignore_missing_component_templates",
          "/data_stream/hidden",
          "/data_stream/allow_custom_routing",
          "/policy/deprecated",
          "/policy/phases/warm",
          "/policy/phases/cold",
          "/policy/phases/hot/actions/forcemerge");

  private ExportedKeys() {}

  /** {@code resource} must be a valid template or policy. */
  static void checkCapability(ClusterInfo cluster, Resource resource) {
    if (Capability.EXPORTED_TEMPLATES.isActive(cluster)) {
      return;
    }
    JsonNode body = Json.MAPPER.readTree(resource.getJson());
    for (String pointer : POINTERS) {
      if (!body.at(pointer).isMissingNode()) {
        throw ConvoyException.illegalArgument(
            "[" + pointer + "] is not available until every node has been upgraded");
      }
    }
    IndexSettings.checkRequestedSettings(
        cluster, Settings.flattenIndexSettings(body.at("/template/settings")).getUpdatedMap());
  }
}
