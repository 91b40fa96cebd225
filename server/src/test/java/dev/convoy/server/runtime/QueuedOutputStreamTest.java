package dev.convoy.server.runtime;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.awaitility.Awaitility;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(value = 300, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class QueuedOutputStreamTest {
  private final CompletableFuture<Boolean> stallStart = new CompletableFuture<>();
  private final CompletableFuture<Boolean> stallEnd = new CompletableFuture<>();
  private final ByteArrayOutputStream destination =
      new ByteArrayOutputStream() {
        @Override
        public void flush() {
          stallStart.complete(true);
          stallEnd.join();
        }
      };
  private final QueuedOutputStream output = new QueuedOutputStream(destination);

  @Test
  void stalledDestinationBlocksNoWriteAndTheLossIsReportedInPlace() throws IOException {
    output.write("first ".getBytes(UTF_8));
    stallStart.join();
    output.write("queued".getBytes(UTF_8));
    output.write(new byte[QueuedOutputStream.CAPACITY_BYTES]);
    output.write('x');

    stallEnd.complete(true);
    waitUntilWritten("too slow");
    output.write("last".getBytes(UTF_8));
    output.close();
    waitUntilWritten("last");

    assertThat(destination.toString(UTF_8).lines())
        .containsExactly(
            "first queued",
            "convoy: dropped 1048577 bytes of the log, because its destination was too slow",
            "last");
  }

  @Test
  void closeReturnsWhileTheDestinationIsStalled() throws IOException {
    output.write('a');
    stallStart.join();
    output.write('b');

    output.close();

    assertThat(destination.toString(UTF_8)).isEqualTo("a");
    stallEnd.complete(true);
    waitUntilWritten("ab");
  }

  private void waitUntilWritten(String text) {
    Awaitility.await()
        .atMost(Duration.ofMinutes(1))
        .until(() -> destination.toString(UTF_8).contains(text));
  }
}
