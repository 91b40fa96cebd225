package dev.convoy.server.api.catalog;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.convoy.model.proto.CommandResult;
import dev.convoy.model.proto.MetadataDelta;
import dev.convoy.model.proto.Resource;
import dev.convoy.server.ScriptedMetadata;
import dev.convoy.server.http.RestRequest;
import dev.convoy.server.http.Router;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class AliasEndpointsTest {
  private final ScriptedMetadata metadata = new ScriptedMetadata("a");
  private final Router router = new Router();

  @BeforeEach
  void createAlias() {
    metadata.addIndex(1, "routes-v1", "", "a");
    metadata.addIndex(2, "routes-v2", "", "a");
    metadata.addIndex(3, ".ds-logs-1", "logs", "a");
    metadata.applyDelta(
        MetadataDelta.newBuilder()
            .addResources(
                Resource.newBuilder()
                    .setKind(Resource.Kind.ALIAS)
                    .setName("routes")
                    .setJson("[\"logs\",\"routes-v1\",\"unfollowed\"]")));
    metadata.setCommandHandler(
        _ -> CompletableFuture.completedFuture(CommandResult.getDefaultInstance()));
    new AliasEndpoints(metadata).registerRoutes(router);
  }

  @ParameterizedTest
  @CsvSource({
    "routes-v01,404",
    "'routes-v1,missing',404",
    "route-v*,404",
    ".ds-logs-1,400",
    "routes,400"
  })
  void swapChangesNothingIfItsRemovalNamesNoTarget(String target, int status) {
    assertThatThrownBy(() -> swapAlias(target)).hasFieldOrPropertyWithValue("status", status);
    assertThatThrownBy(() -> sendRequest("DELETE", "/" + target + "/_alias/routes", ""))
        .hasFieldOrPropertyWithValue("status", status);
    assertThat(metadata.listCommands()).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"routes-v1,2", "unfollowed,2", "logs,2", "*,4", "routes-v2,1"})
  void swapRemovesTheTargetsThatTheAliasHas(String target, int changeCount) {
    swapAlias(target);
    assertThat(metadata.listCommands().getFirst().getUpdateAliases().getChangesCount())
        .isEqualTo(changeCount);
  }

  @Test
  void refusesAnUnknownActionWithoutFields() {
    String body = "{'actions':[{'remove_index':{}},{'add':{'index':'logs','alias':'all'}}]}";
    assertThatThrownBy(() -> sendRequest("POST", "/_aliases", body))
        .hasMessageContaining("remove_index");
  }

  private void swapAlias(String removedTarget) {
    sendRequest(
        "POST",
        "/_aliases",
        "{'actions':[{'remove':{'index':'%s','alias':'routes'}},{'add':{'index':'routes-v2','alias':'routes'}}]}"
            .formatted(removedTarget));
  }

  private void sendRequest(String method, String path, String body) {
    Router.Match match = router.findRoute(method, path);
    byte[] json = body.replace('\'', '"').getBytes(UTF_8);
    var request = new RestRequest(match.route(), match.parameters(), json, _ -> true, 0);
    match.route().handler().handle(request).join();
  }
}
