package dev.convoy.server.api.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.model.Json;
import dev.convoy.model.proto.MetadataDelta;
import dev.convoy.model.proto.Resource;
import dev.convoy.server.ScriptedMetadata;
import dev.convoy.server.http.RestRequest;
import dev.convoy.server.http.Router;
import org.junit.jupiter.api.Test;

class ResourceEndpointsTest {
  @Test
  void templateShowsItsNullSettings() {
    String settings = "{\"index\":{\"codec\":\"zstd\",\"lifecycle\":{\"name\":null}}}";
    var metadata = new ScriptedMetadata("a");
    metadata.applyDelta(
        MetadataDelta.newBuilder()
            .addResources(
                Resource.newBuilder()
                    .setKind(Resource.Kind.COMPONENT_TEMPLATE)
                    .setName("audit")
                    .setJson("{\"template\":{\"settings\":" + settings + "}}")));
    var router = new Router();
    new ResourceEndpoints(metadata).registerRoutes(router);

    Router.Match match = router.findRoute("GET", "/_component_template/audit");
    var request = new RestRequest(match.route(), match.parameters(), new byte[0], _ -> true, 0);
    byte[] response = match.route().handler().handle(request).join().buffer();

    assertThat(Json.MAPPER.readTree(response).findValue("settings").toString()).isEqualTo(settings);
  }
}
