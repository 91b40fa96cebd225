package dev.convoy.storage.object;

import java.io.FilterInputStream;
import java.io.IOException;
import java.net.SocketTimeoutException;
import java.util.concurrent.TimeUnit;
import software.amazon.awssdk.core.ResponseInputStream;

/** Aborts a response body that arrives too slowly. The SDK's timeouts end with the headers. */
final class MinimumRateInputStream extends FilterInputStream {
  private static final long WINDOW_NANOS = TimeUnit.SECONDS.toNanos(15);
  private static final long MIN_BYTES_PER_WINDOW = 8 << 10;

  private final ResponseInputStream<?> body;
  private long windowStartNanos = System.nanoTime();
  private long windowByteCount;

  MinimumRateInputStream(ResponseInputStream<?> body) {
    super(body);
    this.body = body;
  }

  @Override
  public int read(byte[] buffer, int offset, int length) throws IOException {
    if (windowByteCount >= MIN_BYTES_PER_WINDOW) {
      windowStartNanos = System.nanoTime();
      windowByteCount = 0;
    } else if (System.nanoTime() - windowStartNanos > WINDOW_NANOS) {
      // Closing alone would read the rest of the body.
      body.abort();
      throw new SocketTimeoutException(
          "the object store sent only %d bytes in %d s"
              .formatted(windowByteCount, TimeUnit.NANOSECONDS.toSeconds(WINDOW_NANOS)));
    }
    int byteCount = body.read(buffer, offset, length);
    windowByteCount += Math.max(0, byteCount);
    return byteCount;
  }
}
