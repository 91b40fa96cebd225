package dev.convoy.server.console;

import dev.convoy.model.proto.Overview;
import dev.convoy.server.copy.ShardService;
import dev.convoy.server.http.Privilege;
import dev.convoy.server.http.RestResponse;
import dev.convoy.server.http.Router;
import dev.convoy.server.metadata.client.MetadataService;
import dev.convoy.transport.Action;
import dev.convoy.transport.Transport;
import java.io.IOException;
import java.io.InputStream;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/** Serves the console's static files, which hold no data, and {@code GET /_regions}. */
public final class ConsoleModule {
  private static final List<String> SCRIPTS =
      List.of("main", "api", "chart", "dom", "format", "regions", "search", "streams", "traffic");

  private final RegionOverviews overviews;

  public ConsoleModule(Transport transport, MetadataService metadata, ShardService shards) {
    overviews = new RegionOverviews(transport, metadata);
    var sampler = new NodeSampler(shards);
    transport.registerRequestHandler(
        Action.NODE_OVERVIEW,
        (_, _) -> CompletableFuture.completedFuture(sampler.sampleCopies().toByteArray()));
    transport.registerRequestHandler(
        Action.REGION_OVERVIEW,
        (_, _) -> overviews.summarizeLocalRegion().thenApply(Overview::toByteArray));
  }

  public void registerRoutes(Router router) throws IOException {
    router.add("GET", "/_regions", Privilege.READ, Set.of(), _ -> overviews.describeRegions());
    addFile(router, "/_console", "index.html", "text/html");
    addFile(router, "/_console/style.css", "style.css", "text/css");
    for (String script : SCRIPTS) {
      addFile(router, "/_console/" + script + ".js", script + ".js", "text/javascript");
    }
  }

  private static void addFile(Router router, String path, String resource, String mediaType)
      throws IOException {
    try (InputStream input = ConsoleModule.class.getResourceAsStream(resource)) {
      byte[] content = input.readAllBytes();
      var response = new RestResponse(200, mediaType + "; charset=UTF-8", content, content.length);
      router.addSynchronous("GET", path, Privilege.PUBLIC, Set.of(), _ -> response);
    }
  }
}
