package dev.convoy.server.search;

import dev.convoy.index.search.PartialResult;
import dev.convoy.index.search.SearchRequest;
import dev.convoy.index.search.common.Options;
import dev.convoy.index.search.common.SearchLimits;
import dev.convoy.model.ByteReader;
import dev.convoy.model.ByteWriter;
import dev.convoy.model.ConvoyException;
import dev.convoy.model.Json;
import dev.convoy.model.MemoryAccount;
import dev.convoy.model.Quantities;
import dev.convoy.model.proto.NodeInfo;
import dev.convoy.server.http.RestRequest;
import dev.convoy.server.http.RestResponse;
import dev.convoy.transport.Action;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.node.ObjectNode;

/**
 * Scrolls. The node that starts one stores its position. The {@code _scroll_id} names that node, so
 * any node can load the position, read a page and store the next position.
 */
final class ScrollService {
  private static final Duration STORE_TIMEOUT = Duration.ofSeconds(10);
  private static final int MAX_BODY_BYTES = 128 << 10;

  private final SearchService searches;
  private final PointInTimeService pointsInTime;
  private final RemoteReader remoteReader;
  private final ExpiringContexts<StoredPosition> positions =
      new ExpiringContexts<>(stored -> stored.memory.close());

  /** An operation on a stored position. Each answers with the position. */
  private enum Operation {
    CREATE,
    LOAD,
    UPDATE,
    REMOVE
  }

  private record StoredPosition(AtomicReference<byte[]> bytes, MemoryAccount memory) {}

  private record Page(RestResponse response, Scroll next) {}

  private record ScrollId(UUID id, String node) {
    static ScrollId parse(String text) {
      try {
        String[] parts = text.split("_", 2);
        return new ScrollId(UUID.fromString(parts[0]), parts[parts.length - 1]);
      } catch (IllegalArgumentException malformed) {
        throw ConvoyException.illegalArgument("invalid [scroll_id] [%.128s]".formatted(text));
      }
    }

    @Override
    public String toString() {
      return id + "_" + node;
    }
  }

  ScrollService(SearchService searches, PointInTimeService pointsInTime) {
    this.searches = searches;
    this.pointsInTime = pointsInTime;
    this.remoteReader = pointsInTime.remoteReader();
  }

  void registerActions() {
    remoteReader.registerHandler(
        Action.SCROLL_POSITION, input -> CompletableFuture.completedFuture(serveOperation(input)));
  }

  void registerRoutes(ReadRoutes routes) {
    String patterns = "/_search/scroll|/_search/scroll/{scroll_id}";
    routes.add(
        "GET|POST",
        patterns,
        Set.of("scroll", "scroll_id", "rest_total_hits_as_int"),
        this::continueScroll);
    routes.add("DELETE", patterns, Set.of("scroll_id"), this::clearScrolls);
  }

  CompletableFuture<RestResponse> startScroll(RestRequest request, ObjectNode body) {
    SearchLimits.checkLimit("the body length of a scroll", request.body().length, MAX_BODY_BYTES);
    Duration keepAlive = request.getDuration("scroll", Duration.ZERO);
    SearchRequest firstPage = Scroll.parseFirstPage(body);
    return pointsInTime
        .open(request, keepAlive, false)
        .thenCompose(
            opened -> {
              PointInTime pointInTime = opened.getResult();
              var id = new ScrollId(pointInTime.id(), remoteReader.localReader().nodeName());
              return CompletableFuture.completedFuture(opened)
                  .thenCompose(
                      _ -> readPage(request, id, Scroll.start(opened, firstPage), keepAlive))
                  .exceptionallyCompose(
                      failure ->
                          pointsInTime
                              .release(pointInTime)
                              .thenApply(_ -> RestResponse.ofError(failure)));
            });
  }

  private CompletableFuture<RestResponse> continueScroll(RestRequest request) {
    Options body =
        SearchParameters.parseWithParameters(request, request.parseBody(), "scroll_id", "scroll");
    ScrollId id = ScrollId.parse(body.getString("scroll_id"));
    Duration keepAlive = Quantities.parseDuration("scroll", body.getString("scroll", "0"));
    return sendOperation(Operation.LOAD, id, keepAlive, null)
        .thenCompose(scroll -> readPage(request, id, scroll, keepAlive));
  }

  private CompletableFuture<RestResponse> readPage(
      RestRequest request, ScrollId id, Scroll scroll, Duration keepAlive) {
    SearchRequest search = scroll.nextPage();
    Operation operation = scroll.matchCount() < 0 ? Operation.CREATE : Operation.UPDATE;
    return searches
        .searchPointInTime(
            request,
            search,
            scroll.pointInTime(),
            keepAlive,
            read -> {
              // The position would pass the hits of a shard that did not answer.
              read.requireAllShards();
              PartialResult page = read.getResult();
              Scroll next = scroll.advance(page);
              RestResponse response =
                  SearchService.renderResponse(
                      request,
                      search.withExactCount(),
                      read.withResult(page.withMatchCount(next.matchCount())),
                      Map.of("_scroll_id", id.toString()));
              // A refusal after the position has moved would make a retry skip this page.
              request.context().reserveResponse(response.buffer().length);
              return new Page(response, next);
            })
        .thenCompose(
            page ->
                sendOperation(operation, id, keepAlive, page.next).thenApply(_ -> page.response));
  }

  private CompletableFuture<RestResponse> clearScrolls(RestRequest request) {
    List<ScrollId> ids =
        SearchParameters.parseWithParameters(request, request.parseBody(), "scroll_id")
            .getStrings("scroll_id")
            .stream()
            .flatMap(text -> Stream.of(text.split(",", -1)))
            .map(ScrollId::parse)
            .toList();
    ReadRoutes.checkItemCount("scroll_id", ids.size());
    return pointsInTime.releaseEach(
        ids, id -> clearScroll(request, id), Json.MAPPER.createObjectNode());
  }

  /** Completes with whether the scroll existed, or fails if the caller may not read it. */
  private CompletableFuture<Boolean> clearScroll(RestRequest request, ScrollId id) {
    return sendOperation(Operation.LOAD, id, Duration.ZERO, null)
        .handle((scroll, _) -> Optional.ofNullable(scroll))
        .thenCompose(
            found -> {
              if (found.isEmpty()) {
                return CompletableFuture.completedFuture(false);
              }
              PointInTime pointInTime = found.get().pointInTime();
              pointInTime.checkAccess(searches.coordinator().metadata().getState(), request);
              return sendOperation(Operation.REMOVE, id, Duration.ZERO, null)
                  .thenCompose(_ -> pointsInTime.release(pointInTime))
                  .handle((_, failure) -> failure == null);
            });
  }

  private CompletableFuture<Scroll> sendOperation(
      Operation operation, ScrollId id, Duration keepAlive, @Nullable Scroll position) {
    NodeInfo owner = searches.coordinator().metadata().getState().nodes().get(id.node);
    if (owner == null) {
      return CompletableFuture.failedFuture(Pin.createMissingError());
    }
    Consumer<ByteWriter> payloadWriter =
        output -> {
          output.writeString(operation.name());
          new Pin(id.id, keepAlive).writeTo(output);
          if (position != null) {
            position.writeTo(output);
          }
        };
    return remoteReader
        .sendRequest(owner, Action.SCROLL_POSITION, STORE_TIMEOUT, payloadWriter)
        .thenApplyAsync(
            payload -> Scroll.readFrom(new ByteReader(payload)), remoteReader.executor());
  }

  private byte[] serveOperation(ByteReader input) {
    Operation operation = Operation.valueOf(input.readString());
    Pin pin = Pin.readFrom(input);
    byte[] position = Arrays.copyOfRange(input.array(), input.position(), input.array().length);
    if (operation == Operation.CREATE) {
      positions.addIfAbsent(
          pin,
          () -> {
            var memory = new MemoryAccount(remoteReader.executor().getBudgets().searchContexts);
            memory.reserve(position.length);
            return new StoredPosition(new AtomicReference<>(position), memory);
          });
    }
    StoredPosition stored = positions.renew(pin);
    if (operation == Operation.UPDATE) {
      stored.memory.resize(position.length);
      stored.bytes.set(position);
    } else if (operation == Operation.REMOVE) {
      positions.remove(pin.id());
    }
    return stored.bytes.get();
  }
}
