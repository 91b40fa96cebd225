package dev.convoy.storage.object;

import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.Optional;
import java.util.concurrent.atomic.LongAdder;
import software.amazon.awssdk.core.interceptor.Context;
import software.amazon.awssdk.core.interceptor.ExecutionAttributes;
import software.amazon.awssdk.core.interceptor.ExecutionInterceptor;
import software.amazon.awssdk.http.Abortable;
import software.amazon.awssdk.http.AbortableInputStream;
import software.amazon.awssdk.http.SdkHttpHeaders;
import software.amazon.awssdk.http.SdkHttpRequest;

/** Counts the answered HTTP requests of an S3 client, with their header and body bytes. */
public final class S3TrafficCounter implements ExecutionInterceptor {
  private static final int HEADER_DELIMITER_BYTES = ": \r\n".length();

  private final LongAdder requestCount = new LongAdder();
  private final LongAdder sentBytes = new LongAdder();
  private final LongAdder receivedBytes = new LongAdder();

  private volatile long lastReceiptNanos = System.nanoTime();

  /** Returns the {@link System#nanoTime} at which the last bytes of a response arrived. */
  public long getLastReceiptNanos() {
    return lastReceiptNanos;
  }

  public long getRequestCount() {
    return requestCount.sum();
  }

  public long getSentBytes() {
    return sentBytes.sum();
  }

  public long getReceivedBytes() {
    return receivedBytes.sum();
  }

  @Override
  public void afterTransmission(Context.AfterTransmission context, ExecutionAttributes attributes) {
    SdkHttpRequest request = context.httpRequest();
    requestCount.increment();
    lastReceiptNanos = System.nanoTime();
    sentBytes.add(request.getUri().toString().length());
    sentBytes.add(request.firstMatchingHeader("Content-Length").map(Long::parseLong).orElse(0L));
    countHeaders(request, sentBytes);
    countHeaders(context.httpResponse(), receivedBytes);
  }

  @Override
  public Optional<InputStream> modifyHttpResponseContent(
      Context.ModifyHttpResponse context, ExecutionAttributes attributes) {
    // Without the abort of the original stream, the SDK's abort would read the body to its end.
    return context
        .responseBody()
        .map(
            body ->
                body instanceof Abortable abortable
                    ? AbortableInputStream.create(new CountingStream(body), abortable)
                    : new CountingStream(body));
  }

  private static void countHeaders(SdkHttpHeaders headers, LongAdder counter) {
    headers.forEachHeader(
        (name, values) ->
            counter.add(
                name.length() + String.join(",", values).length() + HEADER_DELIMITER_BYTES));
  }

  private final class CountingStream extends FilterInputStream {
    CountingStream(InputStream body) {
      super(body);
    }

    @Override
    public int read() throws IOException {
      int value = in.read();
      receivedBytes.add(value < 0 ? 0 : 1);
      return value;
    }

    @Override
    public int read(byte[] buffer, int offset, int length) throws IOException {
      int count = in.read(buffer, offset, length);
      receivedBytes.add(Math.max(count, 0));
      lastReceiptNanos = System.nanoTime();
      return count;
    }
  }
}
