package dev.convoy.storage.object;

import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.time.Duration;
import java.util.function.IntConsumer;
import software.amazon.awssdk.http.AbortableInputStream;
import software.amazon.awssdk.http.ExecutableHttpRequest;
import software.amazon.awssdk.http.HttpExecuteRequest;
import software.amazon.awssdk.http.HttpExecuteResponse;
import software.amazon.awssdk.http.SdkHttpClient;
import software.amazon.awssdk.utils.AttributeMap;

/**
 * Passes the size of each part of a request or response body to a pacer, which may block. It wraps
 * the HTTP client, because the SDK's upper layers read a request body once more to sign it. It
 * aborts a request whose body has not progressed for {@code stallTimeout}.
 */
record PacedHttpClient(SdkHttpClient delegate, IntConsumer pacer, Duration stallTimeout)
    implements SdkHttpClient {
  /** A millisecond of a 1 Gbit/s link. A smaller body never waits. */
  static final int PART_BYTES = 128 << 10;

  /** The S3 client closes an HTTP client that it has built, and gives it the service's defaults. */
  record Factory(URI endpoint, IntConsumer pacer, Duration stallTimeout)
      implements SdkHttpClient.Builder<Factory> {
    @Override
    public SdkHttpClient buildWithDefaults(AttributeMap defaults) {
      return new PacedHttpClient(
          EnvironmentProxy.createClientBuilder(endpoint).buildWithDefaults(defaults),
          pacer,
          stallTimeout);
    }
  }

  @Override
  public ExecutableHttpRequest prepareRequest(HttpExecuteRequest request) {
    HttpExecuteRequest.Builder paced = HttpExecuteRequest.builder().request(request.httpRequest());
    var watchdog = new StallWatchdog(stallTimeout);
    request.metricCollector().ifPresent(paced::metricCollector);
    request
        .contentStreamProvider()
        .ifPresent(
            body ->
                paced.contentStreamProvider(
                    () -> new PacedStream(watchdog.observeBody(body.newStream()), pacer)));
    ExecutableHttpRequest prepared = delegate.prepareRequest(paced.build());
    return new ExecutableHttpRequest() {
      @Override
      public HttpExecuteResponse call() throws IOException {
        HttpExecuteResponse response =
            request.contentStreamProvider().isPresent()
                ? watchdog.callRequest(prepared)
                : prepared.call();
        return HttpExecuteResponse.builder()
            .response(response.httpResponse())
            .responseBody(
                response
                    .responseBody()
                    .map(body -> AbortableInputStream.create(new PacedStream(body, pacer), body))
                    .orElse(null))
            .build();
      }

      @Override
      public void abort() {
        prepared.abort();
      }
    };
  }

  @Override
  public String clientName() {
    return delegate.clientName();
  }

  @Override
  public void close() {
    delegate.close();
  }

  private static final class PacedStream extends FilterInputStream {
    private final IntConsumer pacer;
    private int partByteCount;

    PacedStream(InputStream body, IntConsumer pacer) {
      super(body);
      this.pacer = pacer;
    }

    @Override
    public int read(byte[] buffer, int offset, int length) throws IOException {
      int count = in.read(buffer, offset, Math.min(length, PART_BYTES - partByteCount));
      partByteCount += Math.max(0, count);
      if (partByteCount == PART_BYTES) {
        partByteCount = 0;
        pacer.accept(PART_BYTES);
      }
      return count;
    }
  }
}
