package dev.convoy.server.api.read;

import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.index.ShardIndex;
import dev.convoy.index.ShardWriter;
import dev.convoy.index.directory.TermDirectory;
import dev.convoy.index.engine.ShardEngine;
import dev.convoy.index.mapping.Mapping;
import dev.convoy.model.ByteWriter;
import dev.convoy.model.ConvoyException;
import dev.convoy.model.Json;
import dev.convoy.model.RequestId;
import dev.convoy.model.ShardId;
import dev.convoy.model.WriteItem;
import dev.convoy.model.format.FeatureLevel;
import dev.convoy.model.proto.IndexInfo;
import dev.convoy.model.proto.MetadataDelta;
import dev.convoy.model.proto.NodeInfo;
import dev.convoy.model.proto.ShardPlacement;
import dev.convoy.model.proto.StreamInfo;
import dev.convoy.protocol.read.Freshness;
import dev.convoy.server.ScriptedMetadata;
import dev.convoy.server.copy.ShardService;
import dev.convoy.server.copy.ShardService.LocalCopy;
import dev.convoy.server.copy.ShardService.State;
import dev.convoy.server.http.RequestContext;
import dev.convoy.server.http.RestRequest;
import dev.convoy.server.http.RestResponse;
import dev.convoy.server.http.Router;
import dev.convoy.server.read.local.ReadMetrics;
import dev.convoy.server.runtime.HeapBudgets;
import dev.convoy.server.runtime.TestRuntime;
import dev.convoy.transport.Action;
import dev.convoy.transport.NettyTransport;
import dev.convoy.transport.TransportSettings;
import java.io.Closeable;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiFunction;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.apache.lucene.util.IOUtils;
import tools.jackson.databind.JsonNode;

/**
 * The read path of four nodes over real sockets and real shard engines, with scripted copy states.
 * Nodes a, b and c hold every shard. The coordinator holds none and shares the zone of node b.
 */
public final class ReadCluster implements AutoCloseable {
  static final String STREAM = "events";
  public static final String COORDINATOR = "coordinator";
  public static final List<String> DATA_NODES = List.of("a", "b", "c");

  private static final String MAPPING =
      toJson(
          "{'properties':{'@timestamp':{'type':'date'},'value':{'type':'long'},'tag':{'type':'keyword'},'note':{'type':'text'}}}");

  public final ScriptedMetadata metadata = new ScriptedMetadata();
  public final Map<String, TermDirectory> termDirectories = new ConcurrentHashMap<>();
  public Predicate<String> permittedNames = _ -> true;
  RequestContext requestContext = RequestContext.DETACHED;
  public volatile Runnable stateProcessing = () -> {};
  private final Path directory;
  private final Supplier<HeapBudgets> budgetFactory;
  private final Map<String, Router> routers = new HashMap<>();
  private final Map<String, SearchModule> modules = new HashMap<>();
  private final Map<String, NettyTransport> transports = new HashMap<>();
  private final Map<String, Copy> copies = new ConcurrentHashMap<>();
  private final List<Closeable> resources = new ArrayList<>();

  /** The scripted state of one copy. */
  public static final class Copy {
    public final AtomicInteger accessCount = new AtomicInteger();
    public final List<Throwable> reportedFailures = new CopyOnWriteArrayList<>();
    public volatile ShardIndex index;
    public volatile State state = State.STARTED;
    public volatile long stalenessNanos;

    /** If present, the staleness grows from this time. */
    public volatile Long freshAtNanos;

    public volatile long initialEnd;
    volatile boolean isPrimary;
    public volatile boolean isSettling;
    private volatile LongSupplier idleGroup;
    private volatile AtomicLong watcher = new AtomicLong();

    /** Makes the copy idle with the freshness time of {@code group}, or active if that is null. */
    public void setIdleGroup(LongSupplier group) {
      idleGroup = group;
      watcher.incrementAndGet();
    }

    private Object answerCall(String method, Object[] arguments) {
      accessCount.incrementAndGet();
      return switch (method) {
        case "getIndex" -> index;
        case "getState" -> state;
        case "getStalenessNanos" ->
            freshAtNanos == null ? stalenessNanos : System.nanoTime() - freshAtNanos;
        case "isSettling" -> isSettling;
        case "tryPrepareSearch" -> true;
        case "watchIdleState" -> {
          watcher = (AtomicLong) arguments[0];
          yield idleGroup;
        }
        case "getInitialEnd" -> initialEnd;
        case "confirmCommittedEnd" ->
            isPrimary && stalenessNanos == 0
                ? CompletableFuture.completedFuture(index.getAppliedEnd())
                : CompletableFuture.failedFuture(ConvoyException.shardUnavailable("unconfirmed"));
        case "waitUntilApplied" -> CompletableFuture.completedFuture(null);
        case "reportFailure" -> reportedFailures.add((Throwable) arguments[0]);
        default -> throw new UnsupportedOperationException(method);
      };
    }
  }

  /** An HTTP status and the parsed body. */
  public record Response(int status, JsonNode body, Map<String, String> headers) {
    public List<String> listHitIds() {
      assertThat(status).as(body.toString()).isEqualTo(200);
      return body.at("/hits/hits").valueStream().map(hit -> hit.get("_id").asString()).toList();
    }

    public String formatError() {
      return status + " " + body.at("/error/type").asString("");
    }
  }

  public ReadCluster(Path directory) throws IOException {
    this(directory, TestRuntime::createBudgets);
  }

  ReadCluster(Path directory, Supplier<HeapBudgets> budgetFactory) throws IOException {
    this.budgetFactory = budgetFactory;
    this.directory = directory;
    for (String node : DATA_NODES) {
      startNode(node, node);
    }
    startNode(COORDINATOR, "b");
  }

  static String toJson(String singleQuoted) {
    return singleQuoted.replace('\'', '"');
  }

  public static <T> T createStub(Class<T> type, BiFunction<String, Object[], Object> handler) {
    return type.cast(
        Proxy.newProxyInstance(
            type.getClassLoader(),
            new Class<?>[] {type},
            (_, method, arguments) -> handler.apply(method.getName(), arguments)));
  }

  /** Appends the backing index {@code index-<uuid>}, whose primary is on node a. */
  public void rollOver(long uuid) throws IOException {
    var shardId = new ShardId(uuid, 0);
    for (String node : DATA_NODES) {
      var copy = new Copy();
      copy.index = ShardEngine.open(directory.resolve(node + shardId), shardId);
      copy.isPrimary = node.equals("a");
      copies.put(node + shardId, copy);
      resources.add(copy.index);
    }
    StreamInfo stream =
        metadata.getState().streams().getOrDefault(STREAM, StreamInfo.getDefaultInstance());
    var index = IndexInfo.newBuilder().setUuid(uuid).setName("index-" + uuid).setStream(STREAM);
    var placement = ShardPlacement.newBuilder().setKey(shardId.toKey()).setPrimary("a");
    metadata.applyDelta(
        MetadataDelta.newBuilder()
            .addIndices(index.setShardCount(1).setMappingJson(MAPPING).setMappingVersion(1))
            .addStreams(stream.toBuilder().setName(STREAM).addIndexUuids(uuid))
            .addShards(placement.addAllVoters(DATA_NODES)));
  }

  public void updateIndex(long uuid, UnaryOperator<IndexInfo.Builder> change) {
    IndexInfo.Builder index = metadata.getState().indices().get(uuid).toBuilder();
    metadata.applyDelta(MetadataDelta.newBuilder().addIndices(change.apply(index)));
  }

  void addField(long uuid, String name, String type) {
    Mapping field =
        Mapping.parse(toJson("{'properties':{'%s':{'type':'%s'}}}".formatted(name, type)));
    updateIndex(
        uuid,
        index ->
            index
                .setMappingVersion(index.getMappingVersion() + 1)
                .setMappingJson(Mapping.parse(index.getMappingJson()).merge(field).toJson()));
  }

  public long sumCounter(ReadMetrics.Counter counter) {
    return modules.values().stream()
        .mapToLong(module -> module.getMetrics().getCount(counter))
        .sum();
  }

  public NettyTransport replaceWithSilentNode(String name) throws IOException {
    return replaceNode(name, new CompletableFuture<>());
  }

  /** Node a refuses with an error, and the others with the response of one byte. */
  public NettyTransport replaceWithOverloadedNode(String name) throws IOException {
    return replaceNode(
        name,
        name.equals("a")
            ? CompletableFuture.failedFuture(ConvoyException.overloaded("busy"))
            : CompletableFuture.completedFuture(new byte[1]));
  }

  /** The node finds no hit, and states that it sheds {@code percent} of its reads. */
  public NettyTransport replaceWithSheddingNode(String name, int percent) throws IOException {
    var response = new ByteWriter(16);
    response.writeByte(percent);
    response.writeVarLong(0);
    Freshness.CURRENT.writeTo(response);
    response.writeVarLong(0);
    return replaceNode(name, CompletableFuture.completedFuture(response.toByteArray()));
  }

  private NettyTransport replaceNode(String name, CompletableFuture<byte[]> response)
      throws IOException {
    var replacement = NettyTransport.start(TransportSettings.forLoopback("home", name, name));
    replacement.registerRequestHandler(Action.SEARCH, (_, _) -> response);
    NodeInfo.Builder node = metadata.getState().nodes().get(name).toBuilder();
    metadata.applyDelta(
        MetadataDelta.newBuilder()
            .addNodes(node.setTransportAddress(replacement.getLocalPeer().address())));
    return replacement;
  }

  public void activateLatestLevel() {
    setFeatureLevel(FeatureLevel.LATEST);
  }

  public void setFeatureLevel(FeatureLevel level) {
    metadata.applyDelta(
        MetadataDelta.newBuilder()
            .setCluster(
                metadata.getState().cluster().toBuilder().setFeatureLevel(level.getNumber())));
  }

  public Copy getCopy(String node, long uuid) {
    return copies.get(node + new ShardId(uuid, 0));
  }

  /** Removes a copy. The result puts it back. */
  public Runnable removeCopy(String node, long uuid) {
    String key = node + new ShardId(uuid, 0);
    Copy copy = copies.remove(key);
    return () -> copies.put(key, copy);
  }

  public List<Copy> listCopies(long uuid) {
    return DATA_NODES.stream().map(node -> getCopy(node, uuid)).toList();
  }

  void registerDeleteByQuery(String node, DeleteByQueryEndpoint.Writer writer) {
    modules
        .get(node)
        .registerDeleteByQuery(routers.get(node), writer, CompletableFuture::completedFuture);
  }

  public boolean warmUpNode(String node) {
    return modules.get(node).warmUp(routers.get(node));
  }

  public void stopSearchModule(String node) {
    modules.get(node).close();
  }

  public NettyTransport getTransport(String node) {
    return transports.get(node);
  }

  /** Indexes a document on the copies of {@code nodes}, which must include node a. */
  public void indexDocument(long uuid, String id, long value, List<String> nodes)
      throws IOException {
    byte[] source =
        toJson("{'@timestamp':%d,'value':%d,'tag':'t','note':'a b'}".formatted(value / 2, value))
            .getBytes(StandardCharsets.UTF_8);
    var item = new WriteItem(WriteItem.Type.INDEX, id, -1, -1, source, 0, source.length);
    var prepared =
        (ShardWriter.Prepared)
            getCopy("a", uuid)
                .index
                .openWriter(1, 1)
                .prepare(
                    new RequestId(1, 1), List.of(item), metadata.getState().indices().get(uuid));
    nodes.forEach(node -> getCopy(node, uuid).index.apply(prepared.record()));
  }

  /** {@code requestLine} is a method and a URI. {@code body} spells JSON with single quotes. */
  public Response sendRequest(String node, String requestLine, String body) {
    return startRequest(node, requestLine, toJson(body).getBytes(StandardCharsets.UTF_8)).join();
  }

  CompletableFuture<Response> startRequest(String node, String requestLine, byte[] body) {
    String[] parts = requestLine.split(" ", 2);
    Router.Match match = routers.get(node).findRoute(parts[0], parts[1]);
    var request =
        new RestRequest(
            match.route(),
            match.parameters(),
            body,
            permittedNames,
            System.nanoTime(),
            Runnable::run,
            requestContext);
    return CompletableFuture.completedFuture(request)
        .thenCompose(match.route().handler()::handle)
        .exceptionally(RestResponse::ofError)
        .thenApply(
            response ->
                new Response(
                    response.status(),
                    Json.MAPPER.readTree(response.buffer(), 0, response.length()),
                    response.headers()))
        .orTimeout(2, TimeUnit.MINUTES);
  }

  @Override
  public void close() throws IOException {
    IOUtils.close(resources);
  }

  private void startNode(String name, String zone) throws IOException {
    NettyTransport transport =
        NettyTransport.start(TransportSettings.forLoopback("home", name, zone));
    ShardService shards =
        createStub(
            ShardService.class,
            (method, arguments) ->
                switch (method) {
                  case "findCopy" -> {
                    Copy copy = copies.get(name + arguments[0]);
                    yield copy == null ? null : createStub(LocalCopy.class, copy::answerCall);
                  }
                  case "isTakeoverPending" -> false;
                  case "getTermDirectory" -> termDirectories.get(name);
                  case "waitUntilStateIsProcessed" ->
                      CompletableFuture.runAsync(stateProcessing, Runnable::run);
                  default -> throw new UnsupportedOperationException(method);
                });
    var module =
        new SearchModule(
            name,
            zone,
            transport,
            metadata,
            shards,
            budgetFactory.get(),
            TestRuntime.createExecutors());
    module.registerRoutes(routers.computeIfAbsent(name, _ -> new Router()));
    modules.put(name, module);
    transports.put(name, transport);
    resources.addAll(List.of(transport, module));
    var node = NodeInfo.newBuilder().setName(name).setZone(zone).setAlive(true).setHoldsData(true);
    metadata.applyDelta(
        MetadataDelta.newBuilder()
            .addNodes(node.setTransportAddress(transport.getLocalPeer().address())));
  }
}
