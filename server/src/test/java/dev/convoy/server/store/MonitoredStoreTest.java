package dev.convoy.server.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class MonitoredStoreTest {
  private final InMemoryObjectStore backend = new InMemoryObjectStore();
  private long nowNanos;
  private long lastReceiptNanos;
  private final MonitoredStore store =
      new MonitoredStore("home", backend, () -> nowNanos, () -> lastReceiptNanos);

  @Test
  void persistentFailureIsAProblemAndLimitsRequestsUntilTheSameOperationSucceeds()
      throws IOException {
    failPuts(1);
    assertThat(store.findProblem()).isNull();

    failPuts(600);
    store.listObjects("");
    assertThat(store.findProblem()).contains("[home]", "SlowDown");
    assertThat(store.getFailureCount()).isBetween(10L, 40L);

    backend.beforePut = () -> {};
    nowNanos += Duration.ofSeconds(5).toNanos();
    store.putObject("key", new byte[1]);
    assertThat(store.findProblem()).isNull();
  }

  @Test
  void problemExpiresIfTheRequestIsNotRepeated() {
    failPuts(50);
    assertThat(store.findProblem()).isNotNull();
    nowNanos += Duration.ofSeconds(20).toNanos();
    assertThat(store.findProblem()).isNull();
    failPuts(1);
    assertThat(store.findProblem()).isNull();
  }

  @Test
  void unansweredRequestIsAProblemOnlyWhileTheStoreSendsNothing() throws IOException {
    List<Boolean> hasProblem = new ArrayList<>();
    backend.beforePut =
        () -> {
          // The upload of 1 MB may take the first 10 s.
          for (int seconds : new int[] {19, 2}) {
            nowNanos += Duration.ofSeconds(seconds).toNanos();
            hasProblem.add(store.findProblem() != null);
          }
          lastReceiptNanos = nowNanos;
          hasProblem.add(store.findProblem() != null);
        };
    store.putObject("key", new byte[1_000_000]);
    nowNanos += Duration.ofHours(1).toNanos();

    assertThat(hasProblem).containsExactly(false, true, false);
    assertThat(store.findProblem()).isNull();
  }

  private void failPuts(int count) {
    backend.beforePut =
        () -> {
          throw new IOException("SlowDown");
        };
    for (int i = 0; i < count; i++) {
      assertThatThrownBy(() -> store.putObject("key", new byte[1]))
          .hasMessageContaining("SlowDown");
      nowNanos += Duration.ofMillis(100).toNanos();
    }
  }
}
