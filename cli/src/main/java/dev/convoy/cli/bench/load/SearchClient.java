package dev.convoy.cli.bench.load;

import dev.convoy.cli.bench.oracle.SearchAnswer;
import dev.convoy.cli.bench.oracle.SearchAnswerParser;
import dev.convoy.cli.bench.workload.Workload;
import io.netty.handler.codec.http.HttpMethod;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/** Searches the workload's streams. */
public record SearchClient(
    LoadClient client, Topology topology, Workload workload, NodeSelector selector) {
  private static final Duration TIMEOUT = Duration.ofSeconds(30);

  CompletableFuture<SearchAnswer> searchStream(
      Region region, long requestNumber, int streamIndex, String body) {
    String path = workload.formatSearchPath(streamIndex) + topology.readQuery();
    var request = LoadClient.Request.ofJson(HttpMethod.POST, path, body, TIMEOUT);
    return selector
        .sendRequest(region.urls(), requestNumber, server -> client.send(server, request))
        .thenApply(SearchAnswerParser::parse);
  }
}
