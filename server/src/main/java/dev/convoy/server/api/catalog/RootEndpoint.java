package dev.convoy.server.api.catalog;

import dev.convoy.model.Json;
import dev.convoy.server.config.NodeConfig;
import dev.convoy.server.http.Privilege;
import dev.convoy.server.http.RestResponse;
import dev.convoy.server.http.Router;
import dev.convoy.server.metadata.client.MetadataService;
import java.util.Set;
import org.apache.lucene.util.Version;
import tools.jackson.databind.node.ObjectNode;

/** {@code GET /}. */
public final class RootEndpoint {
  /** The Elasticsearch API level. Tools choose their request formats by this number. */
  private static final String API_VERSION = "8.11.0";

  private RootEndpoint() {}

  public static void registerRoutes(Router router, NodeConfig config, MetadataService metadata) {
    router.addSynchronous(
        "GET", "/", Privilege.AUTHENTICATED, Set.of(), _ -> describeNode(config, metadata));
  }

  private static RestResponse describeNode(NodeConfig config, MetadataService metadata) {
    ObjectNode response =
        Json.MAPPER
            .createObjectNode()
            .put("name", config.nodeName())
            .put("cluster_name", config.clusterName())
            .put("cluster_uuid", metadata.getState().cluster().getUuid());
    // Typed clients require the build fields.
    response
        .putObject("version")
        .put("distribution", "convoy")
        .put("number", API_VERSION)
        .put("build_flavor", "default")
        .put("build_type", "unknown")
        .put("build_hash", "unknown")
        .put("build_date", "unknown")
        .put("build_snapshot", false)
        .put("lucene_version", Version.LATEST.toString())
        .put("minimum_wire_compatibility_version", API_VERSION)
        .put("minimum_index_compatibility_version", API_VERSION);
    return RestResponse.ofJson(
        response.put("tagline", "Convoy: a search index whose clusters follow each other"));
  }
}
