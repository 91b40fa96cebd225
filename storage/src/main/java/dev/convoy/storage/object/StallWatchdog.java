package dev.convoy.storage.object;

import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.net.SocketTimeoutException;
import java.time.Duration;
import software.amazon.awssdk.http.ExecutableHttpRequest;
import software.amazon.awssdk.http.HttpExecuteResponse;

/** Aborts one request once its socket has taken no part of its body for {@code timeout}. */
final class StallWatchdog {
  private static final int CHECKS_PER_TIMEOUT = 8;

  private final Duration timeout;
  private volatile boolean hasProgressed;
  private volatile boolean isStalled;

  StallWatchdog(Duration timeout) {
    this.timeout = timeout;
  }

  /** The HTTP client reads the next part of the result once it has written the previous one. */
  InputStream observeBody(InputStream body) {
    return new FilterInputStream(body) {
      @Override
      public int read(byte[] buffer, int offset, int length) throws IOException {
        hasProgressed = true;
        return in.read(buffer, offset, length);
      }
    };
  }

  HttpExecuteResponse callRequest(ExecutableHttpRequest request) throws IOException {
    Thread watcher = Thread.startVirtualThread(() -> abortOnStall(request));
    try {
      return request.call();
    } catch (IOException | RuntimeException failure) {
      if (isStalled) {
        throw new SocketTimeoutException(
            "the object store took no bytes for %d s".formatted(timeout.toSeconds()));
      }
      throw failure;
    } finally {
      watcher.interrupt();
    }
  }

  /** Counts sleeps, so that a pause of this process is no stall. */
  private void abortOnStall(ExecutableHttpRequest request) {
    try {
      for (int idleCount = 0; idleCount < CHECKS_PER_TIMEOUT; ) {
        hasProgressed = false;
        Thread.sleep(timeout.dividedBy(CHECKS_PER_TIMEOUT));
        idleCount = hasProgressed ? 0 : idleCount + 1;
      }
      isStalled = true;
      request.abort();
    } catch (InterruptedException _) {
      // The request has ended.
    }
  }
}
