package dev.convoy.server.read.paging;

import dev.convoy.index.search.SearchRequest;
import dev.convoy.index.search.common.Options;
import dev.convoy.index.search.common.SearchLimits;
import dev.convoy.model.ByteReader;
import dev.convoy.model.ByteWriter;
import dev.convoy.model.ConvoyException;
import dev.convoy.model.ErrorCode;
import dev.convoy.model.Json;
import dev.convoy.model.MemoryAccount;
import dev.convoy.model.Quantities;
import dev.convoy.model.proto.NodeInfo;
import dev.convoy.server.http.RestErrors;
import dev.convoy.server.http.RestRequest;
import dev.convoy.server.http.RestResponse;
import dev.convoy.server.metadata.client.CatalogBarrier;
import dev.convoy.server.metadata.client.MetadataService;
import dev.convoy.server.read.coordinator.CompletedRead;
import dev.convoy.server.read.coordinator.PinnedTarget;
import dev.convoy.server.read.coordinator.ReadRoutes;
import dev.convoy.server.read.coordinator.RemoteReader;
import dev.convoy.server.read.coordinator.SearchParameters;
import dev.convoy.server.read.coordinator.SearchService;
import dev.convoy.server.read.local.ExpiringContexts;
import dev.convoy.server.read.local.Pin;
import dev.convoy.server.read.local.PointInTime;
import dev.convoy.transport.Action;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.node.ObjectNode;

/**
 * Scrolls. The node that starts one stores its position. The {@code _scroll_id} names that node, so
 * any node can load the position, read a page and store the next position.
 */
public final class ScrollService {
  private static final Duration STORE_TIMEOUT = Duration.ofSeconds(10);
  private static final int MAX_OPEN_ATTEMPTS = 3;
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
    /** An update with a page count. A late or repeated one has no effect. */
    ADVANCE,
    REMOVE
  }

  /** Guarded by its own monitor. */
  private static final class StoredPosition {
    final MemoryAccount memory;
    byte[] bytes;
    long pageCount;

    StoredPosition(MemoryAccount memory, byte[] bytes) {
      this.memory = memory;
      this.bytes = bytes;
    }
  }

  private record Page(RestResponse response, ScrollPosition next) {}

  /** The text is {@code UUID_NODE}, and after the first page {@code UUID.PAGE_NODE}. */
  private record ScrollId(UUID id, long pageNumber, String node) {
    static ScrollId parse(String text) {
      try {
        String[] parts = text.split("_", 2);
        String[] prefix = parts[0].split("\\.", 2);
        long pageNumber =
            prefix.length == 1 ? ScrollPosition.FIRST_PAGE : Long.parseLong(prefix[1]);
        if (pageNumber >= ScrollPosition.FIRST_PAGE) {
          return new ScrollId(UUID.fromString(prefix[0]), pageNumber, parts[parts.length - 1]);
        }
      } catch (IllegalArgumentException malformed) {
        // Reported below, like a page number that is too small.
      }
      throw ConvoyException.illegalArgument("invalid [scroll_id] [%.128s]".formatted(text));
    }

    String format(long pageCount) {
      return id + (pageCount > ScrollPosition.FIRST_PAGE ? "." + pageCount : "") + "_" + node;
    }
  }

  public ScrollService(SearchService searches, PointInTimeService pointsInTime) {
    this.searches = searches;
    this.pointsInTime = pointsInTime;
    this.remoteReader = pointsInTime.remoteReader();
  }

  public void registerActions() {
    remoteReader.registerHandler(
        Action.SCROLL_POSITION, input -> CompletableFuture.completedFuture(serveOperation(input)));
  }

  public void registerRoutes(ReadRoutes routes) {
    String patterns = "/_search/scroll|/_search/scroll/{scroll_id}";
    routes.add(
        "GET|POST",
        patterns,
        Set.of("scroll", "scroll_id", "rest_total_hits_as_int"),
        this::continueScroll);
    routes.add("DELETE", patterns, Set.of("scroll_id"), this::clearScrolls);
  }

  public CompletableFuture<RestResponse> startScroll(RestRequest request, ObjectNode body) {
    SearchLimits.checkLimit("the body length of a scroll", request.body().length, MAX_BODY_BYTES);
    return openScroll(request, Scroll.parseFirstPage(body), MAX_OPEN_ATTEMPTS);
  }

  /** Pins again if an index is deleted before the first page, as retention does at any time. */
  private CompletableFuture<RestResponse> openScroll(
      RestRequest request, SearchRequest firstPage, int attemptCount) {
    Duration keepAlive = request.getDuration("scroll", Duration.ZERO);
    return pointsInTime
        .open(request, keepAlive, false)
        .thenCompose(
            opened ->
                CompletableFuture.completedFuture(opened)
                    .thenCompose(_ -> readFirstPage(request, keepAlive, opened, firstPage))
                    .exceptionallyCompose(
                        failure ->
                            pointsInTime
                                .release(opened.getResult())
                                .thenComposeAsync(
                                    _ ->
                                        attemptCount > 1
                                                && RestErrors.translate(failure).isIndexNotFound()
                                            ? openScroll(request, firstPage, attemptCount - 1)
                                            : CompletableFuture.completedFuture(
                                                RestResponse.ofError(failure)),
                                    request.executor())));
  }

  private CompletableFuture<RestResponse> readFirstPage(
      RestRequest request,
      Duration keepAlive,
      CompletedRead<PointInTime> opened,
      SearchRequest firstPage) {
    PointInTime pointInTime = opened.getResult();
    var id =
        new ScrollId(
            pointInTime.id(), ScrollPosition.FIRST_PAGE, remoteReader.localReader().nodeName());
    boolean acceptsLastState =
        CatalogBarrier.acceptsLastState(opened.state(), request.parameters());
    Set<Long> unmatchedUuids = Scroll.listUnmatchedUuids(opened, firstPage);
    return readPage(
            createTarget(request, pointInTime, keepAlive, unmatchedUuids),
            id,
            Scroll.start(opened, firstPage),
            true,
            next ->
                new ScrollPosition(
                    next, ScrollPosition.FIRST_PAGE, null, false, acceptsLastState, unmatchedUuids))
        .thenCompose(
            page ->
                sendOperation(Operation.CREATE, id, keepAlive, page.next)
                    .thenApply(_ -> page.response));
  }

  private CompletableFuture<RestResponse> continueScroll(RestRequest request) {
    Options body =
        SearchParameters.parseWithParameters(request, request.parseBody(), "scroll_id", "scroll");
    ScrollId id = ScrollId.parse(body.getString("scroll_id"));
    Duration keepAlive = Quantities.parseDuration("scroll", body.getString("scroll", "0"));
    return waitForLeaseIfNeeded(request, id)
        .thenCompose(_ -> sendOperation(Operation.LOAD, id, keepAlive, null))
        .thenCompose(
            stored -> {
              Map<String, String> options =
                  Map.of("allow_incomplete", Boolean.toString(stored.acceptsLastState()));
              PinnedTarget target =
                  createTarget(
                      ReadRoutes.deriveRequest(request, options, request.receivedNanos()),
                      stored.scroll().pointInTime(),
                      keepAlive,
                      stored.unmatchedUuids());
              target
                  .pointInTime()
                  .checkAccess(searches.coordinator().metadata().getState(), request);
              ScrollPosition position = stored.rewindTo(id.pageNumber);
              return readPage(target, id, position.scroll(), false, position::advance);
            })
        .thenCompose(page -> storePosition(request, id, keepAlive, page));
  }

  private CompletableFuture<?> waitForLeaseIfNeeded(RestRequest request, ScrollId id) {
    MetadataService metadata = searches.coordinator().metadata();
    if (metadata.hasCatalogLease()) {
      return CompletableFuture.completedFuture(true);
    }
    return sendOperation(Operation.LOAD, id, Duration.ZERO, null)
        .handle((stored, _) -> stored != null && stored.acceptsLastState())
        .thenCompose(
            acceptsLastState ->
                acceptsLastState
                    ? CompletableFuture.completedFuture(true)
                    : CatalogBarrier.waitForLeaseBeforeRead(metadata, request.executor())
                        .thenApply(_ -> true));
  }

  /** The position would pass the hits of a shard that did not answer, so no page is partial. */
  private static PinnedTarget createTarget(
      RestRequest request, PointInTime pointInTime, Duration keepAlive, Set<Long> unmatchedUuids) {
    Map<String, String> overrides = Map.of("allow_partial_search_results", "false");
    return new PinnedTarget(
        ReadRoutes.deriveRequest(request, overrides, request.receivedNanos()),
        pointInTime,
        keepAlive,
        unmatchedUuids::contains);
  }

  private CompletableFuture<Page> readPage(
      PinnedTarget target,
      ScrollId id,
      Scroll scroll,
      boolean needsResolution,
      Function<Scroll, ScrollPosition> positionFactory) {
    CompletableFuture<SearchRequest> resolution =
        needsResolution
            ? searches.resolveSearch(target, scroll.nextPage())
            : CompletableFuture.completedFuture(scroll.nextPage());
    return resolution.thenCompose(
        search ->
            searches.searchPinnedTarget(
                target,
                search,
                read -> {
                  Scroll next = scroll.withNextPage(search).advance(read.getResult());
                  ScrollPosition position = positionFactory.apply(next);
                  RestResponse response =
                      SearchService.renderResponse(
                          target.request(),
                          search.withExactCount(),
                          read.withResult(read.getResult().withMatchCount(next.matchCount())),
                          Map.of("_scroll_id", id.format(position.pageCount())));
                  // A refusal after the position has moved could make a retry skip this page.
                  target.request().context().reserveResponse(response.buffer().length);
                  return new Page(response, position);
                }));
  }

  /**
   * A request with the first id must not be retried once it may have advanced, because a node of
   * 0.4.0 or 0.3.0 would answer that retry with the third page.
   */
  private CompletableFuture<RestResponse> storePosition(
      RestRequest request, ScrollId id, Duration keepAlive, Page page) {
    if (request.context().isCancelled()) {
      throw new ConvoyException(ErrorCode.SEARCH_CANCELLED, "the client has disconnected");
    }
    if (id.pageNumber == ScrollPosition.FIRST_PAGE) {
      request.context().replaceAbortError(ScrollPosition.createLostPageError());
    }
    return sendOperation(Operation.ADVANCE, id, keepAlive, page.next)
        .thenApply(_ -> page.response)
        .exceptionallyCompose(
            failure ->
                CompletableFuture.failedFuture(
                    id.pageNumber == ScrollPosition.FIRST_PAGE
                            && RestErrors.translate(failure).isServerFailure()
                        ? ScrollPosition.createLostPageError()
                        : failure));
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
              PointInTime pointInTime = found.get().scroll().pointInTime();
              pointInTime.checkAccess(searches.coordinator().metadata().getState(), request);
              return sendOperation(Operation.REMOVE, id, Duration.ZERO, null)
                  .thenCompose(_ -> pointsInTime.release(pointInTime))
                  .handle((_, failure) -> failure == null);
            });
  }

  private CompletableFuture<ScrollPosition> sendOperation(
      Operation operation, ScrollId id, Duration keepAlive, @Nullable ScrollPosition position) {
    NodeInfo owner = searches.coordinator().metadata().getState().nodes().get(id.node);
    if (owner == null) {
      return CompletableFuture.failedFuture(Pin.createMissingError());
    }
    Consumer<ByteWriter> payloadWriter =
        output -> {
          output.writeString(operation.name());
          new Pin(id.id, keepAlive).writeTo(output);
          if (position != null) {
            if (operation == Operation.ADVANCE) {
              output.writeVarLong(position.pageCount());
            }
            position.writeTo(output);
          }
        };
    return remoteReader
        .sendRequest(owner, Action.SCROLL_POSITION, STORE_TIMEOUT, payloadWriter)
        .thenApplyAsync(
            payload -> ScrollPosition.readFrom(new ByteReader(payload)), remoteReader.executor());
  }

  private byte[] serveOperation(ByteReader input) {
    Operation operation = Operation.valueOf(input.readString());
    Pin pin = Pin.readFrom(input);
    long pageCount = operation == Operation.ADVANCE ? input.readVarLong() : 0;
    byte[] position = Arrays.copyOfRange(input.array(), input.position(), input.array().length);
    if (operation == Operation.CREATE) {
      positions.addIfAbsent(
          pin,
          () -> {
            var memory = new MemoryAccount(remoteReader.executor().getBudgets().searchContexts);
            memory.reserve(position.length);
            return new StoredPosition(memory, position);
          });
    }
    StoredPosition stored = positions.renew(pin);
    if (operation == Operation.REMOVE) {
      positions.remove(pin.id());
    }
    synchronized (stored) {
      if (operation == Operation.UPDATE || pageCount > stored.pageCount) {
        stored.memory.resize(position.length);
        stored.bytes = position;
        stored.pageCount = pageCount;
      }
      return stored.bytes;
    }
  }
}
