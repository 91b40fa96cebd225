package dev.convoy.server.http;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufOutputStream;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpVersion;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.zip.Deflater;
import java.util.zip.GZIPOutputStream;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Turns a handler's response into the representation that the request asked for. */
final class ResponseEncoder {
  private static final int MIN_COMPRESSED_BYTES = 1024;
  private static final Pattern ELASTICSEARCH_MEDIA_TYPE =
      Pattern.compile("application/vnd\\.elasticsearch\\+[a-z-]+; ?compatible-with=(\\d+)");

  /** Keeps every digit of the numbers in a {@code _source}. */
  private static final JsonMapper EXACT_MAPPER =
      JsonMapper.builder().enable(DeserializationFeature.USE_BIG_DECIMAL_FOR_FLOATS).build();

  private ResponseEncoder() {}

  static FullHttpResponse encode(
      HttpRequest request, Map<String, String> parameters, RestResponse handlerResponse) {
    boolean isJson = handlerResponse.contentType().equals(RestResponse.JSON_TYPE);
    RestResponse response = isJson ? reformatJson(handlerResponse, parameters) : handlerResponse;
    boolean compressed =
        response.length() >= MIN_COMPRESSED_BYTES
            && request
                .headers()
                .containsValue(HttpHeaderNames.ACCEPT_ENCODING, HttpHeaderValues.GZIP, true);
    ByteBuf body =
        compressed
            ? compressBody(response)
            : Unpooled.wrappedBuffer(response.buffer(), 0, response.length());
    var message =
        new DefaultFullHttpResponse(
            HttpVersion.HTTP_1_1,
            HttpResponseStatus.valueOf(response.status()),
            request.method().equals(HttpMethod.HEAD) ? Unpooled.EMPTY_BUFFER : body);
    HttpHeaders headers = message.headers();
    headers.set(HttpHeaderNames.CONTENT_TYPE, response.contentType());
    headers.setInt(HttpHeaderNames.CONTENT_LENGTH, body.readableBytes());
    headers.set("x-content-type-options", "nosniff");
    if (compressed) {
      headers.set(HttpHeaderNames.CONTENT_ENCODING, HttpHeaderValues.GZIP);
    }
    if (response.status() == 429) {
      headers.setInt("Retry-After", 1);
    } else if (response.status() == 401) {
      headers.add("WWW-Authenticate", "Basic realm=\"convoy\", charset=\"UTF-8\"");
      headers.add("WWW-Authenticate", "ApiKey");
    }
    addElasticsearchHeaders(request.headers(), headers, isJson);
    return message;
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

  private static RestResponse reformatJson(RestResponse response, Map<String, String> parameters) {
    boolean pretty = !parameters.getOrDefault("pretty", "false").equals("false");
    String filter = parameters.get("filter_path");
    if (!pretty && filter == null) {
      return response;
    }
    JsonNode tree = EXACT_MAPPER.readTree(response.buffer(), 0, response.length());
    // A filter never hides why a request failed.
    if (filter != null && !tree.has("error")) {
      tree = PathFilter.apply(filter, tree);
    }
    return RestResponse.ofJson(
        response.status(),
        pretty
            ? (tree.toPrettyString() + "\n").getBytes(StandardCharsets.UTF_8)
            : EXACT_MAPPER.writeValueAsBytes(tree));
  }

  private static ByteBuf compressBody(RestResponse response) {
    ByteBuf compressed = Unpooled.buffer(MIN_COMPRESSED_BYTES);
    try (var output = new FastGzipOutputStream(new ByteBufOutputStream(compressed))) {
      output.write(response.buffer(), 0, response.length());
    } catch (IOException impossible) {
      throw new UncheckedIOException(impossible);
    }
    return compressed;
  }

  private static final class FastGzipOutputStream extends GZIPOutputStream {
    private static final int BUFFER_BYTES = 8192;

    FastGzipOutputStream(OutputStream output) throws IOException {
      super(output, BUFFER_BYTES);
      def.setLevel(Deflater.BEST_SPEED);
    }
  }
}
