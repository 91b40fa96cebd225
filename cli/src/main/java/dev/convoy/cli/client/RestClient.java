package dev.convoy.cli.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.convoy.model.Json;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublisher;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.time.Duration;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/**
 * A blocking, thread-safe client of one server. By default, instances share a connection pool.
 *
 * <p>A {@code String} or {@code byte[]} body is sent unchanged; any other object is serialized as
 * JSON. Every method throws {@link UncheckedIOException} if no response arrives, and all but {@link
 * #send} throw {@link RestException} unless the status is 2xx.
 */
public record RestClient(
    String baseUrl, Duration timeout, HttpClient httpClient, @Nullable String authorization) {
  public static final Duration DEFAULT_TIMEOUT = Duration.ofSeconds(60);

  private static final HttpClient HTTP_CLIENT =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();

  public RestClient(String baseUrl) {
    this(baseUrl, DEFAULT_TIMEOUT, HTTP_CLIENT, null);
  }

  public RestClient withTimeout(Duration newTimeout) {
    return new RestClient(baseUrl, newTimeout, httpClient, authorization);
  }

  /** Returns a client that sends {@code header} as Authorization, or no such header if null. */
  public RestClient withAuthorization(@Nullable String header) {
    return new RestClient(baseUrl, timeout, httpClient, header);
  }

  @Override
  public String toString() {
    return baseUrl;
  }

  public JsonNode get(String path) {
    return sendChecked("GET", path, null);
  }

  public JsonNode put(String path, @Nullable Object body) {
    return sendChecked("PUT", path, body);
  }

  public JsonNode post(String path, @Nullable Object body) {
    return sendChecked("POST", path, body);
  }

  public JsonNode delete(String path) {
    return sendChecked("DELETE", path, null);
  }

  /** Returns the response whatever its status. {@code path} includes the query string. */
  public Response send(String method, String path, @Nullable Object body) {
    HttpRequest.Builder builder = HttpRequest.newBuilder(URI.create(baseUrl + path));
    if (authorization != null) {
      builder.header("Authorization", authorization);
    }
    HttpRequest request =
        builder
            .timeout(timeout)
            .header("Content-Type", "application/json")
            .method(method, encodeBody(body))
            .build();
    try {
      HttpResponse<String> response = httpClient.send(request, BodyHandlers.ofString(UTF_8));
      return new Response(response.statusCode(), response.body());
    } catch (IOException e) {
      throw new UncheckedIOException(method + " " + request.uri() + " failed: " + e, e);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new UncheckedIOException(new InterruptedIOException(method + " " + request.uri()));
    }
  }

  private JsonNode sendChecked(String method, String path, @Nullable Object body) {
    Response response = send(method, path, body);
    if (!response.isSuccessful()) {
      throw new RestException(method + " " + baseUrl + path, response);
    }
    return response.parseJson();
  }

  private static BodyPublisher encodeBody(@Nullable Object body) {
    return switch (body) {
      case null -> BodyPublishers.noBody();
      case String text -> BodyPublishers.ofString(text, UTF_8);
      case byte[] bytes -> BodyPublishers.ofByteArray(bytes);
      default -> BodyPublishers.ofByteArray(Json.MAPPER.writeValueAsBytes(body));
    };
  }

  /** An HTTP status and body. */
  public record Response(int status, String body) {
    public boolean isSuccessful() {
      return status / 100 == 2;
    }

    public JsonNode parseJson() {
      return Json.MAPPER.readTree(body);
    }
  }
}
