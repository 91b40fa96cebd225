package dev.convoy.server.rest;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.convoy.model.Json;
import dev.convoy.server.http.Privilege;
import dev.convoy.server.http.RestRequest;
import dev.convoy.server.http.RestResponse;
import dev.convoy.server.http.Router;
import java.nio.charset.StandardCharsets;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

class ClientDefaultsTest {
  private final Router router = new Router();

  @BeforeEach
  void addRoute() {
    router.addSynchronous(
        "PUT",
        "/{repository}/{snapshot}",
        Privilege.ADMIN,
        Set.of("verbose=true"),
        _ -> RestResponse.ofAcknowledgement());
  }

  @Test
  void onlyTheDefaultsOfAnIndexAreRemoved() {
    JsonNode body =
        parseJson(
            "{'mappings':{'_source':{}},'aliases':{'a':{'is_hidden':false},'b':{'is_hidden':true}}}");
    ClientDefaults.removeFromIndex(body);
    assertThat(body)
        .isEqualTo(parseJson("{'mappings':{},'aliases':{'a':{},'b':{'is_hidden':true}}}"));
    assertThat(ClientDefaults.removeFromMapping(parseJson("{'_source':{'enabled':false}}")))
        .hasSize(1);
  }

  @Test
  void keyThatContradictsTheUrlOrItsDefaultStays() {
    Router.Match match = router.findRoute("PUT", "/backups/first");
    JsonNode body =
        parseJson(
            "{'repository':'backups','snapshot':'second','expand_wildcards':['open'],'allow_no_indices':false}");
    var request =
        new RestRequest(
            match.route(),
            match.parameters(),
            body.toString().getBytes(StandardCharsets.UTF_8),
            _ -> true,
            0);
    assertThat(ClientDefaults.parseSnapshotBody(request).propertyNames())
        .containsExactly("snapshot", "allow_no_indices");
  }

  @Test
  void parameterWithOneValueRefusesAnother() {
    assertThat(router.findRoute("PUT", "/backups/first?verbose=true").parameters())
        .containsEntry("verbose", "true");
    for (String query : Set.of("verbose=false", "verbose%3Dtrue=false")) {
      assertThatThrownBy(() -> router.findRoute("PUT", "/backups/first?" + query))
          .hasMessageContaining("[verbose");
    }
  }

  private static JsonNode parseJson(String text) {
    return Json.MAPPER.readTree(text.replace('\'', '"'));
  }
}
