package dev.convoy.server.api.admin;

import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.model.Json;
import dev.convoy.model.proto.MetadataDelta;
import dev.convoy.server.ScriptedMetadata;
import dev.convoy.server.admin.CopyClient;
import dev.convoy.server.admin.FollowerLags;
import dev.convoy.server.http.RestRequest;
import dev.convoy.server.http.RestResponse;
import dev.convoy.server.http.Router;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class FollowEndpointsTest {
  @Test
  void lagOfAFollowerWithoutIndicesIsTheStalenessOfItsCatalog() {
    var metadata = new ScriptedMetadata();
    metadata.applyDelta(
        MetadataDelta.newBuilder()
            .setCluster(metadata.getState().cluster().toBuilder().setName("east")));
    metadata.setCatalogStalenessNanos(TimeUnit.SECONDS.toNanos(8));
    var router = new Router();
    new FollowEndpoints(
            metadata,
            new FollowerLags(null, metadata, new CopyClient(metadata, null, Runnable::run)))
        .registerRoutes(router);
    Router.Match match = router.findRoute("GET", "/_ccr/stats");
    var request = new RestRequest(match.route(), match.parameters(), new byte[0], _ -> true, 0);

    RestResponse response = match.route().handler().handle(request).join();

    assertThat(Json.MAPPER.readTree(response.buffer(), 0, response.length()).path("lag_millis"))
        .hasToString("8000");
  }
}
