package dev.convoy.server.http;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http.DefaultHttpResponse;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpVersion;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.zip.Deflater;
import java.util.zip.GZIPOutputStream;
import org.jspecify.annotations.Nullable;

/**
 * Turns a handler's response into the representation that the request asked for, in slices, so that
 * no representation is ever whole in memory. One thread at a time may use it.
 */
final class ResponseEncoder implements AutoCloseable {
  private static final int SLICE_BYTES = 256 << 10;

  /** The first slice is encoded on an I/O thread. */
  private static final long MAX_SLICE_NANOS = TimeUnit.MILLISECONDS.toNanos(2);

  private static final int TOKENS_PER_STEP = 256;
  private static final int BYTES_PER_STEP = 32 << 10;
  private static final int MIN_COMPRESSED_BYTES = 1024;
  private static final byte[] ERROR_PREFIX = "{\"error\":".getBytes(StandardCharsets.UTF_8);
  private static final Pattern ELASTICSEARCH_MEDIA_TYPE =
      Pattern.compile("application/vnd\\.elasticsearch\\+[a-z-]+; ?compatible-with=(\\d+)");

  private final HttpRequest request;
  private final RestResponse response;
  private final boolean isJson;
  private final ByteArrayOutputStream slice = new ByteArrayOutputStream(0);
  private final @Nullable FastGzipOutputStream compressor;
  private final @Nullable JsonReformatter reformatter;
  private int sourceOffset;
  private boolean isFinished;

  ResponseEncoder(HttpRequest request, Map<String, String> parameters, RestResponse response) {
    this.request = request;
    this.response = response;
    isJson = response.contentType().equals(RestResponse.JSON_TYPE);
    boolean hasBody = !request.method().equals(HttpMethod.HEAD);
    sourceOffset = hasBody ? 0 : response.length();
    compressor =
        hasBody
                && response.length() >= MIN_COMPRESSED_BYTES
                && request
                    .headers()
                    .containsValue(HttpHeaderNames.ACCEPT_ENCODING, HttpHeaderValues.GZIP, true)
            ? FastGzipOutputStream.create(slice)
            : null;
    boolean isPretty = !parameters.getOrDefault("pretty", "false").equals("false");
    // A filter never hides why a request failed.
    String filter = isError(response) ? null : parameters.get("filter_path");
    reformatter =
        hasBody && isJson && (isPretty || filter != null)
            ? new JsonReformatter(
                response,
                PathFilter.parse(filter == null ? "" : filter),
                isPretty,
                compressor == null ? slice : compressor)
            : null;
  }

  /** Returns whether the body differs from the handler's, so that its length is unknown. */
  boolean transformsBody() {
    return compressor != null || reformatter != null;
  }

  /** Returns whether the transfer must fail; see {@link RsyslogRetries}. */
  boolean failsTransfer() {
    return RsyslogRetries.isRetryable(response.status()) && RsyslogRetries.isSentByRsyslog(request);
  }

  int getSourceLength() {
    return response.length();
  }

  boolean isFinished() {
    return isFinished;
  }

  /** Returns the next part of the body, which may be empty. */
  ByteBuf encodeSlice() throws IOException {
    if (!transformsBody()) {
      return readSource(SLICE_BYTES);
    }
    long deadlineNanos = System.nanoTime() + MAX_SLICE_NANOS;

    do {
      if (reformatter != null) {
        isFinished = !reformatter.copyTokens(TOKENS_PER_STEP, BYTES_PER_STEP);
      } else {
        ByteBuf source = readSource(BYTES_PER_STEP);
        source.readBytes(compressor, source.readableBytes());
      }
    } while (!isFinished && slice.size() < SLICE_BYTES && System.nanoTime() - deadlineNanos < 0);
    if (isFinished && compressor != null) {
      compressor.finish();
    }
    byte[] bytes = slice.toByteArray();
    slice.reset();
    return Unpooled.wrappedBuffer(bytes);
  }

  /** Returns the status and all headers but those of the length and the connection. */
  HttpResponse createHead() {
    var message =
        new DefaultHttpResponse(
            HttpVersion.HTTP_1_1, HttpResponseStatus.valueOf(response.status()));
    HttpHeaders headers = message.headers();
    headers.set(HttpHeaderNames.CONTENT_TYPE, response.contentType());
    headers.set("x-content-type-options", "nosniff");

    if (compressor != null) {
      headers.set(HttpHeaderNames.CONTENT_ENCODING, HttpHeaderValues.GZIP);
    }
    response.headers().forEach(headers::set);
    if (response.status() == 429) {
      headers.setInt("Retry-After", 1);
    } else if (response.status() == 401) {
      headers.add("WWW-Authenticate", "Basic realm=\"convoy\", charset=\"UTF-8\"");
      headers.add("WWW-Authenticate", "ApiKey");
    }
    addElasticsearchHeaders(request.headers(), headers, isJson);
    return message;
  }

  @Override
  public void close() {
    if (compressor != null) {
      compressor.releaseDeflater();
    }
  }

  /** Elasticsearch clients refuse a server that does not send the product header. */
  private static void addElasticsearchHeaders(
      HttpHeaders requestHeaders, HttpHeaders headers, boolean isJson) {
    Matcher mediaType =
        ELASTICSEARCH_MEDIA_TYPE.matcher(requestHeaders.get(HttpHeaderNames.ACCEPT, ""));
    boolean acceptsMediaType = mediaType.find();
    if (acceptsMediaType || requestHeaders.contains("x-elastic-client-meta")) {
      headers.set("X-Elastic-Product", "Elasticsearch");
    }
    if (acceptsMediaType && isJson) {
      headers.set(
          HttpHeaderNames.CONTENT_TYPE,
          "application/vnd.elasticsearch+json;compatible-with=" + mediaType.group(1));
    }
  }

  private static boolean isError(RestResponse response) {
    int length = Math.min(response.length(), ERROR_PREFIX.length);
    return Arrays.equals(response.buffer(), 0, length, ERROR_PREFIX, 0, ERROR_PREFIX.length);
  }

  private ByteBuf readSource(int maxBytes) {
    int count = Math.min(maxBytes, response.length() - sourceOffset);
    sourceOffset += count;
    isFinished = sourceOffset == response.length();
    return Unpooled.wrappedBuffer(response.buffer(), sourceOffset - count, count);
  }

  private static final class FastGzipOutputStream extends GZIPOutputStream {
    private static final int BUFFER_BYTES = 8192;

    FastGzipOutputStream(OutputStream output) throws IOException {
      super(output, BUFFER_BYTES);
      def.setLevel(Deflater.BEST_SPEED);
    }

    static FastGzipOutputStream create(ByteArrayOutputStream output) {
      try {
        return new FastGzipOutputStream(output);
      } catch (IOException impossible) {
        throw new UncheckedIOException(impossible);
      }
    }

    void releaseDeflater() {
      def.end();
    }
  }
}
