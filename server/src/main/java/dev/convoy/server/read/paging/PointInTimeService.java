package dev.convoy.server.read.paging;

import static java.util.Objects.requireNonNull;

import dev.convoy.index.search.common.Options;
import dev.convoy.index.search.common.WireLists;
import dev.convoy.model.ByteReader;
import dev.convoy.model.ByteWriter;
import dev.convoy.model.ClusterState;
import dev.convoy.model.ConvoyException;
import dev.convoy.model.Json;
import dev.convoy.model.ShardId;
import dev.convoy.model.proto.NodeInfo;
import dev.convoy.server.http.RestRequest;
import dev.convoy.server.http.RestResponse;
import dev.convoy.server.http.Route;
import dev.convoy.server.read.coordinator.CompletedRead;
import dev.convoy.server.read.coordinator.ReadCoordinator;
import dev.convoy.server.read.coordinator.ReadOptions;
import dev.convoy.server.read.coordinator.ReadRoutes;
import dev.convoy.server.read.coordinator.RemoteReader;
import dev.convoy.server.read.coordinator.SearchParameters;
import dev.convoy.server.read.local.LocalReader;
import dev.convoy.server.read.local.MappingRead;
import dev.convoy.server.read.local.Pin;
import dev.convoy.server.read.local.PinRead;
import dev.convoy.server.read.local.PointInTime;
import dev.convoy.server.read.local.Preference;
import dev.convoy.server.rest.ClientDefaults;
import dev.convoy.server.rest.TargetResolver;
import dev.convoy.transport.Action;
import java.time.Duration;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;
import tools.jackson.core.JsonGenerator;
import tools.jackson.databind.node.ObjectNode;

/** Opens and closes points in time. */
public record PointInTimeService(ReadCoordinator coordinator, RemoteReader remoteReader) {
  private static final Duration RELEASE_TIMEOUT = Duration.ofSeconds(5);

  private record Attempt(UUID pinId, Collection<ShardId> shardIds) {}

  public void registerActions() {
    LocalReader localReader = remoteReader.localReader();
    remoteReader.registerRead(Action.PIN_SNAPSHOTS, input -> PinRead.readFrom(localReader, input));
    remoteReader.registerRead(Action.PINNED_MAPPINGS, _ -> new MappingRead());
    remoteReader.registerHandler(
        Action.RELEASE_SNAPSHOTS,
        input -> {
          UUID id = Pin.readFrom(input).id();

          Predicate<Long> isReleased =
              Set.copyOf(WireLists.readList(input, ByteReader::readLong))::contains;
          boolean released =
              localReader.pins().release(id, shardId -> isReleased.test(shardId.indexUuid()));
          return CompletableFuture.completedFuture(new byte[] {(byte) (released ? 1 : 0)});
        });
  }

  /** Adds the OpenSearch and the Elasticsearch paths. Each response has the fields of both. */
  public void registerRoutes(ReadRoutes routes) {
    routes.add(
        "POST",
        "/{target}/_search/point_in_time|/{target}/_pit",
        Route.addParameters(
            SearchParameters.TARGET_PARAMETERS, "keep_alive", "allow_partial_pit_creation"),
        this::handleOpen);
    routes.add("DELETE", "/_search/point_in_time|/_pit", Set.of(), this::handleClose);
  }

  /** Pins every shard of the request's target, or fails. See {@link ReadOptions#isRealtime}. */
  public CompletableFuture<CompletedRead<PointInTime>> open(
      RestRequest request, Duration keepAlive, boolean isRealtime) {
    if (keepAlive.toMillis() == 0) {
      throw ConvoyException.illegalArgument("[keep_alive] or [scroll] must be at least 1ms");
    }
    ReadOptions options = ReadOptions.parse(request, isRealtime);
    var latestAttempt = new AtomicReference<>(new Attempt(UUID.randomUUID(), List.of()));
    return coordinator
        .readWithCatalogFreshness(
            options,
            (state, catalog) -> {
              // A pin keeps each shard's first snapshot, which a later attempt must not reuse.
              var pin = new Pin(UUID.randomUUID(), keepAlive);
              ReadCoordinator.Plan<PointInTime> plan =
                  ReadCoordinator.Plan.ofIndices(
                      PinRead.create(remoteReader.localReader(), pin, state.cluster(), catalog),
                      TargetResolver.resolveIndices(state, request));
              releaseAttempt(latestAttempt.getAndSet(new Attempt(pin.id(), plan.shardIds())));
              return plan;
            },
            read -> {
              Map<ShardId, String> nodesByShard = new LinkedHashMap<>();
              read.results().forEach(part -> nodesByShard.putAll(part.nodesByShard()));
              var pointInTime =
                  new PointInTime(requireNonNull(latestAttempt.get()).pinId(), nodesByShard);
              if (!read.failures().isEmpty()) {
                // A holder may no longer be in the placement, which is all that an attempt asks.
                var _ = release(pointInTime);
              }
              read.requireAllShards();
              return read.withResult(pointInTime);
            })
        .whenComplete(
            (_, failure) -> {
              // The client gets no id, and so cannot release what the attempt has pinned.
              if (failure != null) {
                releaseAttempt(requireNonNull(latestAttempt.get()));
              }
            });
  }

  /** Completes with whether any node held a snapshot. Those of an unreachable node expire. */
  public CompletableFuture<Boolean> release(PointInTime pointInTime) {
    return releaseShards(
        pointInTime.id(),
        pointInTime.nodesByShard().keySet(),
        Set.copyOf(pointInTime.nodesByShard().values()));
  }

  private void releaseAttempt(Attempt attempt) {
    var _ = releaseShards(attempt.pinId(), attempt.shardIds(), Set.of());
  }

  /** Asks every copy's node, and waits only for {@code holders}. */
  private CompletableFuture<Boolean> releaseShards(
      UUID pinId, Collection<ShardId> shardIds, Set<String> holders) {
    CompletableFuture<Boolean> anyReleased = CompletableFuture.completedFuture(false);
    // A client can forge an id, so only the indices that it lists, and was checked for, are
    // released.
    List<Long> indexUuids = shardIds.stream().map(ShardId::indexUuid).distinct().toList();
    Consumer<ByteWriter> payloadWriter =
        output -> {
          new Pin(pinId, Duration.ZERO).writeTo(output);
          WireLists.writeList(output, indexUuids, (uuid, _) -> output.writeLong(uuid));
        };
    ClusterState state = coordinator.metadata().getState();
    // A hedged or repeated request can have pinned other copies too.
    Set<String> names = new HashSet<>(holders);
    shardIds.stream()
        .flatMap(shardId -> Stream.ofNullable(state.shards().get(shardId)))
        .forEach(placement -> names.addAll(Preference.listCopies(placement)));
    for (String name : names) {
      NodeInfo node = state.nodes().get(name);
      if (node != null) {
        CompletableFuture<Boolean> released =
            remoteReader
                .sendRequest(node, Action.RELEASE_SNAPSHOTS, RELEASE_TIMEOUT, payloadWriter)
                .handle((response, _) -> response != null && response[0] != 0);
        if (holders.contains(name)) {
          anyReleased = anyReleased.thenCombine(released, Boolean::logicalOr);
        }
      }
    }
    return anyReleased;
  }

  /** Closes scrolls or points in time one after another, and answers with how many existed. */
  <T> CompletableFuture<RestResponse> releaseEach(
      List<T> contexts, Function<T, CompletableFuture<Boolean>> release, ObjectNode response) {
    CompletableFuture<Integer> freedCount = CompletableFuture.completedFuture(0);
    for (T context : contexts) {
      freedCount =
          freedCount.thenComposeAsync(
              count -> release.apply(context).thenApply(existed -> count + (existed ? 1 : 0)),
              coordinator.executor());
    }
    return freedCount.thenApply(
        count ->
            RestResponse.ofJson(
                count > 0 ? 200 : 404, response.put("succeeded", true).put("num_freed", count)));
  }

  private CompletableFuture<RestResponse> handleOpen(RestRequest request) {
    // A point in time is whole or fails, whatever [allow_partial_pit_creation] permits.
    Options.parse("point in time", ClientDefaults.parsePointInTimeBody(request));
    return open(request, request.getDuration("keep_alive", Duration.ZERO), false)
        .thenApply(
            read ->
                ReadRoutes.renderObject(
                    200,
                    0,
                    output -> {
                      JsonGenerator json = output.getGenerator();
                      String id = SearchParameters.formatPointInTimeId(request, read.getResult());
                      json.writeStringProperty("pit_id", id);
                      json.writeStringProperty("id", id);
                      json.writeNumberProperty("creation_time", System.currentTimeMillis());
                      read.renderSummary(json);
                    }));
  }

  private CompletableFuture<RestResponse> handleClose(RestRequest request) {
    Options body = Options.parse("point in time", request.parseBody(), "pit_id", "id");
    List<String> ids = body.getStrings(body.has("id") ? "id" : "pit_id");
    ReadRoutes.checkItemCount("pit_id", ids.size());
    ObjectNode response = Json.MAPPER.createObjectNode();
    ids.forEach(
        id ->
            response
                .withArrayProperty("pits")
                .addObject()
                .put("successful", true)
                .put("pit_id", id));
    List<PointInTime> pointsInTime = ids.stream().map(PointInTime::parse).toList();
    pointsInTime.forEach(
        pointInTime -> pointInTime.checkAccess(coordinator.metadata().getState(), request));
    return releaseEach(pointsInTime, this::release, response);
  }
}
