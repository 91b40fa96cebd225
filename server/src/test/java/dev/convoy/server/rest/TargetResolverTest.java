package dev.convoy.server.rest;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.convoy.model.ClusterState;
import dev.convoy.model.Json;
import dev.convoy.model.proto.IndexInfo;
import dev.convoy.model.proto.MetadataDelta;
import dev.convoy.model.proto.Resource;
import dev.convoy.server.ScriptedMetadata;
import dev.convoy.server.http.Privilege;
import dev.convoy.server.http.RestRequest;
import dev.convoy.server.http.Route;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class TargetResolverTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          logs              | .ds-logs-1 .ds-logs-2
          lookup,logs,lo*   | lookup .ds-logs-1 .ds-logs-2
          _all              | .ds-logs-1 .ds-logs-2 lookup
          *,-logs           | lookup
          logs,-.ds-logs-1  | .ds-logs-2
          .ds-*-1           | .ds-logs-1
          *-1               | ''
          """)
  void resolvesExpressions(String expression, String expected) {
    assertThat(resolveNames(expression, Map.of())).isEqualTo(expected);
  }

  @ParameterizedTest
  @CsvSource({"missing,404", "secret,403", ".ds-secret-1,403", "secret-missing,403"})
  void refusesAMissingOrForbiddenName(String name, int status) {
    assertThatThrownBy(() -> resolveNames(name, Map.of()))
        .hasFieldOrPropertyWithValue("status", status);
  }

  @Test
  void appliesTheLeniencyParameters() {
    assertThat(resolveNames("missing,lookup", Map.of("ignore_unavailable", "true")))
        .isEqualTo("lookup");
    assertThat(resolveNames("*", Map.of("expand_wildcards", "closed"))).isEmpty();
    assertThatThrownBy(() -> resolveNames("x*", Map.of("allow_no_indices", "false")))
        .hasMessage("no such index [x*]");
  }

  @ParameterizedTest
  @ValueSource(strings = {"view", "vi*"})
  void aliasWithAMissingTargetFailsUnlessThatTargetIsLeftOut(String expression) {
    assertThatThrownBy(() -> resolveNames(expression, Map.of()))
        .hasMessage("no such index [unfollowed]");
    assertThat(resolveNames(expression, Map.of("ignore_unavailable", "true"))).isEqualTo("lookup");
    assertThat(resolveNames(expression + ",-unfollowed", Map.of())).isEqualTo("lookup");
  }

  @ParameterizedTest
  @ValueSource(strings = {"mirrored", "mir*"})
  void localIndexOrStreamIsAMissingTargetOfAMirroredAlias(String expression) {
    for (String target : List.of("lookup", "logs")) {
      Resource alias = createAlias("mirrored", target).setFollowed(true).build();
      assertThatThrownBy(() -> resolveNames(expression, Map.of(), alias))
          .hasMessage("no such index [" + target + "]");
      assertThat(resolveNames(expression, Map.of("ignore_unavailable", "true"), alias)).isEmpty();
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"lookup", "look*"})
  void indexHidesAnAliasOfItsName(String expression) {
    assertThat(resolveNames(expression, Map.of(), createAlias("lookup", "logs").build()))
        .isEqualTo("lookup");
  }

  private static Resource.Builder createAlias(String name, String... targets) {
    return Resource.newBuilder()
        .setKind(Resource.Kind.ALIAS)
        .setName(name)
        .setJson(Json.MAPPER.writeValueAsString(targets));
  }

  private static String resolveNames(String expression, Map<String, String> parameters) {
    return resolveNames(
        expression, parameters, createAlias("view", "lookup", "unfollowed").build());
  }

  private static String resolveNames(
      String expression, Map<String, String> parameters, Resource alias) {
    var metadata = new ScriptedMetadata("a");
    metadata.addIndex(9, ".ds-logs-1", "logs", "a");
    metadata.addIndex(2, ".ds-logs-2", "logs", "a");
    metadata.addIndex(3, "lookup", "", "a");
    metadata.addIndex(4, ".ds-secret-1", "secret", "a");
    ClusterState state =
        metadata.getState().apply(MetadataDelta.newBuilder().addResources(alias).build());
    var route = new Route("GET", "/", Privilege.READ, Set.of(), false, null);
    var request =
        new RestRequest(route, parameters, new byte[0], name -> !name.startsWith("secret"), 0);
    return TargetResolver.resolveIndices(state, request, expression).stream()
        .map(IndexInfo::getName)
        .collect(Collectors.joining(" "));
  }
}
