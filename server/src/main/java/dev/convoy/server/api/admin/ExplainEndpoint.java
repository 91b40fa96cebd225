package dev.convoy.server.api.admin;

import dev.convoy.model.ClusterState;
import dev.convoy.model.Json;
import dev.convoy.model.RunningTime;
import dev.convoy.model.proto.IndexInfo;
import dev.convoy.protocol.controller.lifecycle.LifecyclePolicies;
import dev.convoy.protocol.controller.lifecycle.Retention;
import dev.convoy.server.api.catalog.CatalogEndpoints;
import dev.convoy.server.http.Privilege;
import dev.convoy.server.http.RestRequest;
import dev.convoy.server.http.RestResponse;
import dev.convoy.server.http.Route;
import dev.convoy.server.http.Router;
import dev.convoy.server.lifecycle.RunningTimeEstimator;
import dev.convoy.server.metadata.client.MetadataService;
import dev.convoy.server.rest.RequiredKeys;
import dev.convoy.server.rest.TargetResolver;
import java.util.concurrent.TimeUnit;
import tools.jackson.databind.node.ObjectNode;

/** {@code _ilm/explain}: each index's policy, its ages, and what keeps the policy from working. */
final class ExplainEndpoint {
  private final MetadataService metadata;
  private final RunningTimeEstimator runningTime;

  ExplainEndpoint(MetadataService metadata) {
    this.metadata = metadata;
    runningTime = new RunningTimeEstimator(metadata);
  }

  void registerRoutes(Router router) {
    router.addSynchronous(
        "GET",
        "/{target}/_ilm/explain",
        Privilege.READ,
        Route.addParameters(CatalogEndpoints.TARGET_PARAMETERS, "only_errors", "only_managed"),
        this::explainIndices);
  }

  private RestResponse explainIndices(RestRequest request) {
    ClusterState state = metadata.getState();
    var policies = new LifecyclePolicies(state);
    boolean onlyErrors = request.getBoolean("only_errors", false);
    boolean onlyManaged = request.getBoolean("only_managed", false);
    ObjectNode response = Json.MAPPER.createObjectNode();
    ObjectNode entries = response.putObject("indices");
    for (IndexInfo index : TargetResolver.resolveIndices(state, request)) {
      String policy = LifecyclePolicies.getPolicyName(index.getSettingsMap());
      String problem = policies.findProblem(index);
      if ((onlyManaged && policy.isEmpty()) || (onlyErrors && problem == null)) {
        continue;
      }
      ObjectNode entry =
          entries
              .putObject(index.getName())
              .put("index", index.getName())
              .put("managed", !policy.isEmpty());
      if (!policy.isEmpty()) {
        addAges(index, entry.put("policy", policy));
        RequiredKeys.MANAGED_INDEX.addTo(entry, request);
      }
      if (problem != null) {
        entry.put("step", "ERROR").putObject("step_info").put("reason", problem);
        RequiredKeys.LIFECYCLE_ERROR.addTo(entry, request);
      }
    }
    return RestResponse.ofJson(response);
  }

  private void addAges(IndexInfo index, ObjectNode entry) {
    long nowMillis = runningTime.getMillis();
    long ageMillis = Math.max(0, nowMillis - Retention.getAgeStartMillis(index));
    entry
        .put("index_creation_date_millis", index.getCreatedMillis())
        .put(
            "time_since_index_creation",
            formatSeconds(nowMillis - RunningTime.getCreatedMillis(index)))
        .put(
            "lifecycle_date_millis",
            RunningTime.isRolledOver(index)
                ? index.getRolledOverMillis()
                : index.getCreatedMillis())
        .put("age", formatSeconds(ageMillis))
        .put("age_in_millis", ageMillis);
  }

  private static String formatSeconds(long millis) {
    return Math.max(0, TimeUnit.MILLISECONDS.toSeconds(millis)) + "s";
  }
}
