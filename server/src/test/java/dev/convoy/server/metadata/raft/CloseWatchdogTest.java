package dev.convoy.server.metadata.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.Closeable;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.junit.jupiter.api.Test;

class CloseWatchdogTest {
  private final CompletableFuture<Throwable> report = new CompletableFuture<>();

  @Test
  void reportsACloseThatHangs() throws IOException {
    Closeable hanging = () -> report.orTimeout(2, TimeUnit.MINUTES).join();

    new CloseWatchdog(hanging, Duration.ofMillis(1), report::complete).close();

    assertThat(report.join()).isInstanceOf(TimeoutException.class);
  }

  @Test
  void failedCloseIsThrownAndNotReported() {
    Closeable failing =
        () -> {
          throw new IOException("no space");
        };
    var watchdog = new CloseWatchdog(failing, Duration.ofMinutes(2), report::complete);

    assertThatThrownBy(watchdog::close).hasMessage("no space");
    assertThat(report).isNotDone();
  }
}
