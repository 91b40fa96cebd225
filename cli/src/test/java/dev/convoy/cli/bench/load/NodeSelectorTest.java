package dev.convoy.cli.bench.load;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.URI;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class NodeSelectorTest {
  private static final URI FIRST = URI.create("node:first");
  private static final URI SECOND = URI.create("node:second");
  private static final URI THIRD = URI.create("node:third");

  private final AtomicLong clock = new AtomicLong();
  private final NodeSelector selector = new NodeSelector(clock::get);
  private final Map<URI, IOException> failures = new HashMap<>();
  private final List<URI> attempts = new ArrayList<>();

  @Test
  void excludesFailedNodeUntilExclusionEnds() {
    failures.put(FIRST, new IOException("connection refused"));
    for (int number = 0; number < 4; number++) {
      assertThat(sendRequest(number)).isCompleted();
    }
    assertThat(attempts).containsExactly(FIRST, SECOND, THIRD, SECOND, THIRD);
    assertThat(selector.getRetryCount()).isEqualTo(1);

    failures.clear();
    clock.addAndGet(NodeSelector.EXCLUSION_DURATION.toNanos());
    assertThat(sendRequest(0)).isCompletedWithValue(FIRST);
  }

  @Test
  void failsAfterOneAttemptPerNode() {
    List.of(FIRST, SECOND, THIRD)
        .forEach(url -> failures.put(url, new HttpStatusException(503, "")));
    assertThat(sendRequest(0)).isCompletedExceptionally();
    assertThat(attempts).containsExactly(FIRST, SECOND, THIRD);
  }

  @Test
  void doesNotRetryOtherStatuses() {
    failures.put(FIRST, new HttpStatusException(500, ""));
    assertThat(sendRequest(0)).isCompletedExceptionally();
    assertThat(attempts).containsExactly(FIRST);
  }

  private CompletableFuture<URI> sendRequest(long requestNumber) {
    return selector.sendRequest(
        List.of(FIRST, SECOND, THIRD),
        requestNumber,
        url -> {
          attempts.add(url);
          IOException failure = failures.get(url);
          return failure == null
              ? CompletableFuture.completedFuture(url)
              : CompletableFuture.failedFuture(failure);
        });
  }
}
