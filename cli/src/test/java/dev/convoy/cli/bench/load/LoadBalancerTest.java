package dev.convoy.cli.bench.load;

import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.cli.bench.load.LoadClient.Request;
import io.netty.handler.codec.http.HttpMethod;
import java.io.IOException;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class LoadBalancerTest {
  private static final URI HOME = URI.create("node:home");
  private static final URI EAST = URI.create("node:east");
  private static final Request BULK =
      Request.ofJson(HttpMethod.POST, "/_bulk", "", Duration.ofHours(1));
  private final IOException notWritable = new HttpStatusException(503, "");

  private final Map<URI, IOException> checkFailures = new HashMap<>(Map.of(EAST, notWritable));
  private final List<URI> bulkTargets = new ArrayList<>();

  @AutoClose
  private final LoadBalancer balancer = new LoadBalancer(List.of(HOME, EAST), this::sendRequest);

  @Test
  void writesWaitForTheNextWritableRegion() {
    checkNodes(1);
    assertThat(balancer.sendWrite(1, BULK)).isNotDone();
    checkFailures.put(HOME, notWritable);
    checkNodes(1);
    assertThat(balancer.sendWrite(2, BULK)).isNotDone();
    assertThat(bulkTargets).containsExactly(HOME);

    checkFailures.remove(EAST);
    checkNodes(1);
    assertThat(bulkTargets).containsExactly(HOME, EAST);
  }

  @Test
  void writeToSilentNodeFailsAndIsNotRepeated() {
    checkNodes(1);
    CompletableFuture<byte[]> write = balancer.sendWrite(0, BULK);
    checkFailures.put(HOME, new IOException("no route"));
    checkFailures.remove(EAST);
    checkNodes(LoadBalancer.MAX_UNANSWERED_CHECKS - 1);
    assertThat(write).isNotDone();

    checkNodes(1);
    assertThat(write).isCompletedExceptionally();
    assertThat(bulkTargets).containsExactly(HOME);
  }

  @Test
  void writeToUnwritableNodeWaitsForItsResponse() {
    checkNodes(1);
    CompletableFuture<byte[]> write = balancer.sendWrite(0, BULK);
    checkFailures.put(HOME, notWritable);
    checkNodes(LoadBalancer.MAX_UNANSWERED_CHECKS);
    assertThat(write).isNotDone();
  }

  private void checkNodes(int roundCount) {
    for (int round = 0; round < roundCount; round++) {
      balancer.checkNode(0);
      balancer.checkNode(1);
    }
  }

  private CompletableFuture<byte[]> sendRequest(URI url, Request request) {
    if (request.path().equals(BULK.path())) {
      bulkTargets.add(url);
      return new CompletableFuture<>();
    }
    IOException failure = checkFailures.get(url);
    return failure == null
        ? CompletableFuture.completedFuture(new byte[0])
        : CompletableFuture.failedFuture(failure);
  }
}
