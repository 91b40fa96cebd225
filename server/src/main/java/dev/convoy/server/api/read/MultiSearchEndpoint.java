package dev.convoy.server.api.read;

import dev.convoy.index.search.common.Options;
import dev.convoy.index.search.common.SearchBudget;
import dev.convoy.model.ConvoyException;
import dev.convoy.model.Json;
import dev.convoy.server.http.RestRequest;
import dev.convoy.server.http.RestResponse;
import dev.convoy.server.http.Route;
import dev.convoy.server.metadata.client.CatalogBarrier;
import dev.convoy.server.metadata.client.MetadataService;
import dev.convoy.server.read.coordinator.NumericIds;
import dev.convoy.server.read.coordinator.ReadOptions;
import dev.convoy.server.read.coordinator.ReadRoutes;
import dev.convoy.server.read.coordinator.SearchParameters;
import dev.convoy.server.read.coordinator.WrapperQueries;
import dev.convoy.server.read.local.ReadExecutor;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import tools.jackson.core.JsonGenerator;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * {@code _msearch}: pairs of a header line and a search line. Each search fails alone, but the
 * whole request is refused once its responses do not fit the heap.
 */
record MultiSearchEndpoint(
    SearchEndpoints endpoints, ReadExecutor executor, MetadataService metadata) {
  private static final int MAX_CONCURRENT_SEARCHES = 8;
  private static final Set<String> PARAMETERS =
      Route.addParameters(
          SearchParameters.TARGET_PARAMETERS,
          SearchParameters.RESPONSE_PARAMETERS.toArray(String[]::new));

  private static final Set<String> HEADER_KEYS = Route.addParameters(PARAMETERS, "index");

  private record Item(Map<String, String> parameters, ObjectNode body) {
    RestRequest deriveRequest(RestRequest request) {
      return ReadRoutes.deriveRequest(request, parameters, request.receivedNanos());
    }
  }

  void registerRoutes(ReadRoutes routes) {
    routes.add(
        "GET|POST",
        "/_msearch|/{target}/_msearch",
        Route.addParameters(PARAMETERS, "max_concurrent_searches"),
        this::handle);
  }

  private CompletableFuture<RestResponse> handle(RestRequest request) {
    request.context().reserveJsonTree(request.body());
    List<Item> items = parseItems(request.body());
    if (metadata.hasCatalogLease()
        || items.stream()
            .allMatch(
                item ->
                    CatalogBarrier.acceptsLastState(
                        metadata.getState(), item.deriveRequest(request).parameters()))) {
      return runItems(request, items);
    }
    return CatalogBarrier.waitForLeaseBeforeRead(metadata, request.executor())
        .thenComposeAsync(_ -> runItems(request, items), executor);
  }

  private CompletableFuture<RestResponse> runItems(RestRequest request, List<Item> items) {
    int concurrency =
        Math.clamp(
            request.getInt("max_concurrent_searches", MAX_CONCURRENT_SEARCHES),
            1,
            MAX_CONCURRENT_SEARCHES);
    var _ = ReadOptions.parse(request, false);
    // A timeout fails the remaining searches one by one, so this budget has none.
    SearchBudget budget =
        executor.createBudget(
            System.nanoTime() + Long.MAX_VALUE / 2, request.context()::isCancelled);

    List<CompletableFuture<RestResponse>> responses = new ArrayList<>();
    var finishedCount = new AtomicInteger();
    var responseBytes = new AtomicLong();
    for (Item item : items) {
      CompletableFuture<?> predecessor =
          responses.size() < concurrency
              ? CompletableFuture.completedFuture(item)
              : responses.get(responses.size() - concurrency);
      responses.add(
          predecessor
              .thenComposeAsync(_ -> runItem(request, item, budget), executor)
              .thenApply(
                  response -> {
                    budget.checkProjection(
                        responseBytes.addAndGet(estimateHeapBytes(response)),
                        finishedCount.incrementAndGet(),
                        items.size());
                    return response;
                  }));
    }
    return CompletableFuture.allOf(responses.toArray(CompletableFuture<?>[]::new))
        .thenApply(
            _ -> renderResponses(request, responses.stream().map(CompletableFuture::join).toList()))
        .whenComplete((_, _) -> budget.close());
  }

  private CompletableFuture<RestResponse> runItem(
      RestRequest request, Item item, SearchBudget budget) {
    RestRequest itemRequest = item.deriveRequest(request);
    budget.checkDeadline();
    return CompletableFuture.completedFuture(item)
        .thenCompose(
            _ ->
                endpoints.search(
                    itemRequest,
                    WrapperQueries.expandBody(request, item.body),
                    Map.of("status", 200)))
        .exceptionally(RestResponse::ofError)
        .thenApply(
            response -> {
              budget.reserveBytes(estimateHeapBytes(response));
              return response;
            });
  }

  /** An item's response is copied once more, into the whole response. */
  private static long estimateHeapBytes(RestResponse response) {
    return (long) response.buffer().length + response.length();
  }

  private static RestResponse renderResponses(RestRequest request, List<RestResponse> responses) {
    return ReadRoutes.renderObject(
        200,
        Math.toIntExact(responses.stream().mapToLong(response -> response.length() + 1L).sum()),
        output -> {
          JsonGenerator json = output.getGenerator();
          json.writeNumberProperty("took", ReadRoutes.getElapsedMillis(request));
          json.writeArrayPropertyStart("responses");
          responses.forEach(response -> output.writeRawValue(response.buffer(), response.length()));
          json.writeEndArray();
        });
  }

  /**
   * A blank line in place of a header is an empty header if every second line is a search, as
   * OpenSearch requires. Otherwise it is one only if a line that cannot be a header follows it.
   */
  private static List<Item> parseItems(byte[] body) {
    List<Item> items = new ArrayList<>();
    Map<String, String> header = null;
    boolean followsBlankLine = false;
    boolean hasLinePairs = hasLinePairs(body);
    int end;
    for (int start = 0; start < body.length; start = end + 1) {
      end = findLineEnd(body, start);
      JsonNode line = Json.MAPPER.readTree(body, start, end - start);
      if (!line.isMissingNode()) {
        var object = (ObjectNode) Options.requireObject("_msearch line", line);
        if (header == null && (!followsBlankLine || (!hasLinePairs && isHeader(object)))) {
          header = parseHeader(object);
        } else {
          NumericIds.restoreText(object, body, start, end - start);
          items.add(new Item(header == null ? Map.of() : header, object));
          ReadRoutes.checkItemCount("searches", items.size());
          header = null;
        }
      }
      followsBlankLine = line.isMissingNode();
    }
    if (header != null) {
      throw ConvoyException.illegalArgument("the last [_msearch] header has no search line");
    }
    ReadRoutes.checkItemCount("searches", items.size());
    return items;
  }

  /** Returns whether headers and searches alternate, and only later headers are blank. */
  private static boolean hasLinePairs(byte[] body) {
    int lineCount = 0;
    int lastContentLine = 0;
    int end;
    for (int start = 0; start < body.length; start = end + 1) {
      end = findLineEnd(body, start);
      lineCount++;
      if (IntStream.range(start, end).anyMatch(index -> (body[index] & 0xff) > ' ')) {
        // A blank line may directly follow only a search.
        if (lineCount - lastContentLine
            > (lastContentLine > 0 && lastContentLine % 2 == 0 ? 2 : 1)) {
          return false;
        }
        lastContentLine = lineCount;
      }
    }
    return lastContentLine % 2 == 0;
  }

  private static int findLineEnd(byte[] body, int start) {
    int end = start;
    while (end < body.length && body[end] != '\n') {
      end++;
    }
    return end;
  }

  private static boolean isHeader(ObjectNode line) {
    return HEADER_KEYS.containsAll(line.propertyNames());
  }

  private static Map<String, String> parseHeader(ObjectNode line) {
    JsonNode keys = Options.removeDefaults(line, Map.of("types", "[]"));
    Options header = Options.parse("_msearch header", keys, HEADER_KEYS.toArray(String[]::new));
    Map<String, String> parameters = new HashMap<>();
    for (String key : keys.propertyNames()) {
      List<String> values = header.getStrings(key);
      if (!values.isEmpty()) {
        parameters.put(key.equals("index") ? "target" : key, String.join(",", values));
      }
    }
    return parameters;
  }
}
