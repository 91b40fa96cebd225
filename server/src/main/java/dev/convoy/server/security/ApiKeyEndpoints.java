package dev.convoy.server.security;

import static dev.convoy.model.proto.Resource.Kind.CREDENTIAL;

import dev.convoy.model.ConvoyException;
import dev.convoy.model.ErrorCode;
import dev.convoy.model.Json;
import dev.convoy.model.Quantities;
import dev.convoy.model.proto.Command;
import dev.convoy.model.proto.Resource;
import dev.convoy.server.http.Privilege;
import dev.convoy.server.http.RestRequest;
import dev.convoy.server.http.RestResponse;
import dev.convoy.server.http.Router;
import dev.convoy.server.metadata.client.Async;
import dev.convoy.server.metadata.client.CommandBatches;
import dev.convoy.server.metadata.client.MetadataService;
import dev.convoy.server.rest.RequiredKeys;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/** Creates, lists and deletes API keys. Only the response to a creation holds the secret. */
record ApiKeyEndpoints(MetadataService metadata, KeyExpiry expiry) {
  private static final String PATH = "/_security/api_key";

  void registerRoutes(Router router) {
    router.addWithBody("POST|PUT", PATH, Privilege.ADMIN, Set.of(), this::createKey);
    router.addSynchronous("GET", PATH, Privilege.ADMIN, Set.of(), this::listKeys);
    router.add("DELETE", PATH + "/{name}", Privilege.ADMIN, Set.of(), this::deleteKey);
  }

  private CompletableFuture<RestResponse> createKey(RestRequest request) {
    ObjectNode body = request.parseBody();
    Credential.checkFieldNames(body, List.of("name", "indices", "expiration"));
    String name = body.path("name").stringValue("");
    if (!name.matches("[A-Za-z0-9][\\w.-]{0,127}")) {
      throw ConvoyException.illegalArgument("[name] must be 1 to 128 letters, digits, ., - and _");
    }
    if (name.equals(ApiKey.ADMIN_NAME)
        || metadata.getState().findResource(CREDENTIAL, name) != null) {
      throw new ConvoyException(
          ErrorCode.RESOURCE_ALREADY_EXISTS, "API key [" + name + "] already exists");
    }
    ApiKey key = ApiKey.generate(name);
    var credential =
        new Credential(
            key.computeHash(), body.path("indices"), parseExpiration(body.path("expiration")));

    ObjectNode response =
        describeKey(name, credential).put("api_key", key.secret()).put("encoded", key.encode());
    Resource.Builder resource = createResource(name).setJson(credential.formatStoredJson());
    // Only the controller's check excludes a concurrent creation of the same name.
    return CommandBatches.submitAll(
            metadata,
            List.of(
                Command.newBuilder().setCheckResourceAbsent(createResource(name)).build(),
                Command.newBuilder().setPutResource(resource).build()))
        .thenApply(_ -> RestResponse.ofJson(response));
  }

  private RestResponse listKeys(RestRequest request) {
    ObjectNode response = Json.MAPPER.createObjectNode();
    ArrayNode keys = response.putArray("api_keys");
    for (Resource resource : metadata.getState().listResources(CREDENTIAL)) {
      ObjectNode key =
          describeKey(resource.getName(), Credential.parseStoredJson(resource.getJson()));
      RequiredKeys.API_KEY.addTo(key, request);
      keys.add(key);
    }
    return RestResponse.ofJson(response);
  }

  /** A 404 waits for the other clusters too, since it can answer the retry of a revocation. */
  private CompletableFuture<RestResponse> deleteKey(RestRequest request) {
    Resource.Builder resource = createResource(request.getParameter("name"));
    return metadata
        .submit(Command.newBuilder().setDeleteResource(resource).build())
        .handle((_, failure) -> failure == null ? null : Async.unwrapFailure(failure))
        .thenCompose(
            failure -> {
              if (failure == null) {
                return metadata
                    .synchronizeRevocations()
                    .thenApply(ApiKeyEndpoints::describeRevocation);
              }
              return failure instanceof ConvoyException error && error.isNotFound()
                  ? metadata
                      .synchronizeRevocations()
                      .thenCompose(
                          clusters ->
                              CompletableFuture.failedFuture(
                                  clusters.isEmpty()
                                      ? error
                                      : error.withReason(
                                          error.getReason()
                                              + "; "
                                              + describeUnconfirmed(clusters))))
                  : CompletableFuture.failedFuture(failure);
            });
  }

  private static RestResponse describeRevocation(List<String> unconfirmedClusters) {
    if (unconfirmedClusters.isEmpty()) {
      return RestResponse.ofAcknowledgement();
    }
    ObjectNode body = Json.MAPPER.createObjectNode().put("acknowledged", false);
    unconfirmedClusters.forEach(body.putArray("unconfirmed_clusters")::add);
    return RestResponse.ofJson(body);
  }

  private static String describeUnconfirmed(List<String> unconfirmedClusters) {
    return "the clusters %s may accept revoked API keys until they reach the leader"
        .formatted(unconfirmedClusters);
  }

  private Credential.Expiration parseExpiration(JsonNode lifetime) {
    return lifetime.isMissingNode()
        ? Credential.Expiration.NEVER
        : expiry.createExpiration(
            metadata.getState().cluster(),
            Quantities.parseDuration("expiration", lifetime.asString("")));
  }

  private static ObjectNode describeKey(String name, Credential credential) {
    return Json.MAPPER
        .createObjectNode()
        .put("id", name)
        .put("name", name)
        .setAll(credential.formatDescription());
  }

  private static Resource.Builder createResource(String name) {
    return Resource.newBuilder().setKind(CREDENTIAL).setName(name);
  }
}
