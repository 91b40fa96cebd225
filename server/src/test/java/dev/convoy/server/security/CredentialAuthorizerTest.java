package dev.convoy.server.security;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import dev.convoy.model.ClusterState;
import dev.convoy.model.ConvoyException;
import dev.convoy.model.Json;
import dev.convoy.model.proto.MetadataDelta;
import dev.convoy.model.proto.Resource;
import dev.convoy.server.http.Privilege;
import dev.convoy.server.http.Route;
import dev.convoy.server.security.Credential.Expiration;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class CredentialAuthorizerTest {
  private static final String GRANTS =
      """
      [{"names": ["events-*"], "privileges": ["write"]}, {"names": ["own"], "privileges": ["admin"]}]
      """;

  private final ApiKey adminKey = ApiKey.generate(ApiKey.ADMIN_NAME);
  private final ApiKey key = ApiKey.generate("shipper");
  private final String header = "ApiKey " + key.encode();
  private ClusterState state = ClusterState.EMPTY;
  private final CredentialAuthorizer authorizer =
      new CredentialAuthorizer(
          adminKey.computeHash(), () -> state, new KeyExpiry(() -> 1, () -> 1, () -> 0));

  @Test
  void aQueryThatWritesNeedsBothPrivilegesOnTheSameName() {
    storeKey(GRANTS, Expiration.NEVER);
    assertThat(authorizeRequest(header, Privilege.READ_AND_WRITE, "/{target}/_delete_by_query"))
        .accepts("own")
        .rejects("events-1");
  }

  @ParameterizedTest
  @CsvSource({"*,true", "convoy-conflicts,true", "c*,false", "*-*,false"})
  void noNarrowerWildcardCoversTheConflictStream(String pattern, boolean expected) {
    storeKey(
        "[{\"names\": [\"%s\"], \"privileges\": [\"read\"]}]".formatted(pattern), Expiration.NEVER);
    assertThat(authorizeRequest(header, Privilege.READ, "/_search").test("convoy-conflicts"))
        .isEqualTo(expected);
  }

  @ParameterizedTest
  @CsvSource({
    "payroll,true",
    "pay*,true",
    "payroll-recovered-*,true",
    "payroll-*,false",
    "*-e2,false"
  })
  void recoveredIndexHasThePrivilegesOfItsOriginalName(String pattern, boolean expected) {
    storeKey(
        "[{\"names\": [\"%s\"], \"privileges\": [\"read\"]}]".formatted(pattern), Expiration.NEVER);
    String suffix = "-recovered-0123456789abcdef-e2";
    assertThat(List.of("payroll" + suffix, "payroll" + suffix + suffix))
        .map(authorizeRequest(header, Privilege.READ, "/_search")::test)
        .containsOnly(expected);
  }

  @Test
  void restoredClusterAcceptsOnlyTheAdminSecret() {
    storeKey(GRANTS, Expiration.NEVER);
    MetadataDelta.Builder restore = MetadataDelta.newBuilder().setVersion(2);
    restore.getClusterBuilder().getBootBuilder().setMayLackRevocation(true);
    state = state.apply(restore.build());

    assertThat(getErrorStatus(header, Privilege.READ)).isEqualTo(503);
    assertThat(authorizeRequest("ApiKey " + adminKey.encode(), Privilege.ADMIN, "/"))
        .accepts("own");
  }

  @Test
  void limitsEachPrivilegeToItsPatterns() {
    storeKey(GRANTS, Expiration.NEVER);
    assertThat(authorizeRequest(header, Privilege.WRITE, "/_bulk"))
        .accepts("events-1", "own")
        .rejects("events", "other");
    assertThat(authorizeRequest("basic  " + key.encode(), Privilege.READ, "/_search"))
        .accepts("own")
        .rejects("events-1");
    assertThat(authorizeRequest(header, Privilege.ADMIN, "/{target}"))
        .accepts("own")
        .rejects("events-1");
    assertThat(getErrorStatus(header, Privilege.ADMIN)).isEqualTo(403);
    assertThat(getErrorStatus(header, Privilege.FOLLOW)).isEqualTo(403);
  }

  @Test
  void rejectsMissingMalformedAndIncorrectCredentials() {
    storeKey(GRANTS, Expiration.NEVER);
    for (String invalid :
        Arrays.asList(
            null,
            "",
            "ApiKey",
            "ApiKey %%%",
            "Basic YWRtaW4=",
            "Bearer " + key.encode(),
            "Basic " + new ApiKey("admin", "").encode(),
            "Basic " + new ApiKey("admin", key.secret()).encode(),
            "Basic " + new ApiKey(key.secret(), key.name()).encode(),
            "Basic " + new ApiKey(key.name(), key.computeHash()).encode())) {
      assertThat(getErrorStatus(invalid, Privilege.AUTHENTICATED)).as(invalid).isEqualTo(401);
    }
  }

  @Test
  void rejectsExpiredAndDeletedKeysThatWereUsedBefore() {
    Resource resource = storeKey(GRANTS, Expiration.NEVER);
    assertThat(authorizeRequest(header, Privilege.WRITE, "/_bulk")).accepts("own");
    storeKey(GRANTS, new Expiration(1, "other", 0));
    assertThat(getErrorStatus(header, Privilege.WRITE)).isEqualTo(401);
    state =
        state.apply(MetadataDelta.newBuilder().setVersion(2).addRemovedResources(resource).build());
    assertThat(getErrorStatus(header, Privilege.WRITE)).isEqualTo(401);
  }

  @Test
  void onlyTheAdminKeyWorksBeforeTheNodeHasJoined() {
    assertThat(getErrorStatus(header, Privilege.WRITE)).isEqualTo(503);
    assertThat(authorizeRequest("Basic " + adminKey.encode(), Privilege.ADMIN, "/")).accepts("any");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "{}",
        "[1]",
        "[{'names': ['a']}]",
        "[{'names': [], 'privileges': ['read']}]",
        "[{'names': ['a'], 'privileges': ['public']}]",
        "[{'names': ['*', '-secret'], 'privileges': ['read']}]",
        "[{'names': ['a'], 'privileges': ['read'], 'query': {}}]"
      })
  void rejectsGrantsThatItCannotEnforce(String grants) {
    ConvoyException error =
        catchThrowableOfType(
            ConvoyException.class, () -> storeKey(grants.replace('\'', '"'), Expiration.NEVER));
    assertThat(error.getStatus()).isEqualTo(400);
  }

  private Resource storeKey(String grants, Expiration expiration) {
    var credential = new Credential(key.computeHash(), Json.MAPPER.readTree(grants), expiration);
    Resource resource =
        Resource.newBuilder()
            .setKind(Resource.Kind.CREDENTIAL)
            .setName(key.name())
            .setJson(credential.formatStoredJson())
            .build();
    state = state.apply(MetadataDelta.newBuilder().setVersion(1).addResources(resource).build());
    return resource;
  }

  private Predicate<String> authorizeRequest(
      String authorization, Privilege privilege, String path) {
    return authorizer.authorize(
        authorization, new Route("GET", path, privilege, Set.of(), false, _ -> null));
  }

  private int getErrorStatus(String authorization, Privilege privilege) {
    ConvoyException error =
        catchThrowableOfType(
            ConvoyException.class, () -> authorizeRequest(authorization, privilege, "/"));
    assertThat(error.getReason()).doesNotContain(key.secret());
    return error.getStatus();
  }
}
