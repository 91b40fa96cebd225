package dev.convoy.server.security;

import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.LoadingCache;
import dev.convoy.model.AccessPatterns;
import dev.convoy.model.ClusterState;
import dev.convoy.model.ConvoyException;
import dev.convoy.model.ErrorCode;
import dev.convoy.model.Json;
import dev.convoy.model.proto.ForwardedCredential;
import dev.convoy.model.proto.Resource;
import dev.convoy.model.proto.WritePatterns;
import dev.convoy.protocol.controller.catalog.Revocations;
import dev.convoy.protocol.failover.KeyLease;
import dev.convoy.server.http.Authorizer;
import dev.convoy.server.http.Grants;
import dev.convoy.server.http.Privilege;
import dev.convoy.server.http.Route;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Authenticates API keys against the catalog and limits each request to its granted names. */
final class CredentialAuthorizer implements Authorizer {
  private static final String ADMIN_GRANTS =
      """
      [{"names": ["*"], "privileges": ["admin"]}]
      """;

  private final Credential adminCredential;
  private final Supplier<ClusterState> stateSupplier;
  private final KeyExpiry expiry;

  /** Keyed by identity, so a replaced or deleted resource can never be found here again. */
  private final LoadingCache<Resource, Credential> parsedCredentials =
      Caffeine.newBuilder()
          .weakKeys()
          .build(resource -> Credential.parseStoredJson(resource.getJson()));

  CredentialAuthorizer(
      String adminSecretHash, Supplier<ClusterState> stateSupplier, KeyExpiry expiry) {
    this.adminCredential =
        new Credential(
            adminSecretHash, Json.MAPPER.readTree(ADMIN_GRANTS), Credential.Expiration.NEVER);
    this.stateSupplier = stateSupplier;
    this.expiry = expiry;
  }

  @Override
  public Predicate<String> authorize(@Nullable String authorizationHeader, Route route) {
    if (route.privilege() == Privilege.PUBLIC) {
      return _ -> false;
    }
    ApiKey key =
        authorizationHeader == null ? null : ApiKey.parseAuthorizationHeader(authorizationHeader);
    if (key == null) {
      throw new ConvoyException(
          ErrorCode.UNAUTHENTICATED, "the request needs an ApiKey or Basic Authorization header");
    }
    Credential credential = findCredential(key.name());
    if (credential == null
        || !credential.matchesKey(key)
        || expiry.isExpired(
            key.name(), credential.getExpiration(), stateSupplier.get().cluster())) {
      // The name is not repeated, because a misconfigured client may have sent its secret there.
      throw new ConvoyException(
          ErrorCode.UNAUTHENTICATED, "the credential is unknown, incorrect or expired");
    }
    boolean anyCredential = route.privilege() == Privilege.AUTHENTICATED;
    Privilege privilege = anyCredential ? Privilege.READ : route.privilege();
    if (credential.hasPrivilege(privilege, "*"::equals)) {
      return _ -> true;
    }
    Privilege leastPrivilege = privilege == Privilege.WRITE ? Privilege.CREATE_DOC : privilege;
    if (affectsWholeCluster(route)
        || !(anyCredential || credential.hasPrivilege(leastPrivilege, _ -> true))) {
      throw new ConvoyException(
          ErrorCode.ACCESS_DENIED,
          "credential [%s] lacks the [%s] privilege%s"
              .formatted(
                  key.name(),
                  Credential.formatPrivilege(route.privilege()),
                  affectsWholeCluster(route) ? " on [*]" : ""));
    }
    return new CredentialGrants(credential, privilege);
  }

  @Override
  public @Nullable ForwardedCredential findForwardedCredential(String authorizationHeader) {
    ApiKey key = ApiKey.parseAuthorizationHeader(authorizationHeader);
    return key == null
        ? null
        : Revocations.findForwardedCredential(stateSupplier.get(), key.name());
  }

  private @Nullable Credential findCredential(String name) {
    if (name.equals(ApiKey.ADMIN_NAME)) {
      return adminCredential;
    }
    ClusterState state = stateSupplier.get();
    if (state.version() == 0) {
      // Shippers retry a 503, but may discard events on a 401.
      throw new ConvoyException(
          ErrorCode.CREDENTIALS_NOT_LOADED, "this node has not joined its cluster yet");
    }
    Resource resource = state.findResource(Resource.Kind.CREDENTIAL, name);
    if (Revocations.mayBeOutdated(state.cluster(), resource)) {
      throw new ConvoyException(
          ErrorCode.CREDENTIALS_NOT_LOADED,
          "a restored cluster may lack revocations: API keys work again once the other clusters have"
              + " reported, or after POST /_failover/accept_loss with the admin secret");
    }
    if (resource != null && KeyLease.isSuperseded(state, resource)) {
      throw new ConvoyException(
          ErrorCode.CREDENTIALS_NOT_LOADED,
          "another cluster has revoked or replaced the API key, and this cluster lacks that change");
    }
    return resource == null ? null : parsedCredentials.get(resource);
  }

  /** Read and write handlers check the names in the body; other routes name theirs in the path. */
  private static boolean affectsWholeCluster(Route route) {
    return (route.privilege() == Privilege.ADMIN || route.privilege() == Privilege.FOLLOW)
        && !route.pattern().contains("{target}");
  }

  private record CredentialGrants(Credential credential, Privilege routePrivilege)
      implements Grants {
    @Override
    public boolean test(String name) {
      return hasPrivilege(routePrivilege, name);
    }

    @Override
    public boolean hasPrivilege(Privilege privilege, String name) {
      return credential.hasPrivilege(
          privilege, pattern -> AccessPatterns.grantsName(pattern, name));
    }

    @Override
    public WritePatterns findWritePatterns() {
      return WritePatterns.newBuilder()
          .addAllCreateDoc(credential.getPatterns(Privilege.CREATE_DOC))
          .addAllWrite(credential.getPatterns(Privilege.WRITE))
          .build();
    }
  }
}
