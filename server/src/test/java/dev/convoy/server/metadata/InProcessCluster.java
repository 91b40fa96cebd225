package dev.convoy.server.metadata;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.convoy.model.proto.Command;
import dev.convoy.model.proto.CommandResult;
import dev.convoy.model.proto.ControllerHeartbeat;
import dev.convoy.model.proto.NodeInfo;
import dev.convoy.model.proto.RegisterNode;
import dev.convoy.model.proto.Resource;
import dev.convoy.model.proto.SettingsChange;
import dev.convoy.server.config.ConfigParser;
import dev.convoy.server.config.NodeConfig;
import dev.convoy.server.metadata.client.Async;
import dev.convoy.server.metadata.client.MetadataService;
import dev.convoy.server.runtime.TestRuntime;
import dev.convoy.storage.BirthMarker;
import dev.convoy.transport.Action;
import dev.convoy.transport.NettyTransport;
import dev.convoy.transport.TrafficCounters;
import dev.convoy.transport.Transport;
import dev.convoy.transport.TransportSettings;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.lucene.util.IOUtils;

/** Controllers in this JVM, with real sockets and Raft logs but no shards. */
final class InProcessCluster implements Closeable {
  private final String name;
  private final Path directory;
  private final UnaryOperator<Transport> transportDecorator;
  private final PortBlock portBlock = PortBlock.reserveBlock();
  private final List<Integer> ports = new ArrayList<>();
  private final Map<Integer, MetadataNode> nodes = new TreeMap<>();
  private final Map<Integer, NettyTransport> transports = new TreeMap<>();

  InProcessCluster(String name, Path directory, int nodeCount) throws Exception {
    this(name, directory, nodeCount, UnaryOperator.identity());
  }

  InProcessCluster(
      String name, Path directory, int nodeCount, UnaryOperator<Transport> transportDecorator)
      throws Exception {
    this.transportDecorator = transportDecorator;
    this.name = name;
    this.directory = directory;
    for (int index = 0; index < nodeCount; index++) {
      assignNewPort(index);
    }
    startAll();
    for (MetadataNode node : nodes.values()) {
      register(node, 0);
    }
    waitForControllers();
  }

  static MetadataService.Registration register(MetadataNode node, long previousSessionId)
      throws Exception {
    return node.register(RegisterNode.newBuilder().setPreviousSessionId(previousSessionId).build())
        .get(1, TimeUnit.MINUTES);
  }

  /**
   * Waits until no running controller reports a problem. A majority can register nodes while
   * another controller still polls its peers, and that one never votes if a peer stops first.
   */
  void waitForControllers() {
    await()
        .atMost(Duration.ofMinutes(1))
        .untilAsserted(
            () ->
                assertThat(nodes.values())
                    .map(node -> node.getControllerAdministration().findLocalProblem())
                    .containsOnlyNulls());
  }

  /** Moves a controller, or adds one, in the configuration of the nodes that start afterwards. */
  void assignNewPort(int index) {
    int port = portBlock.allocatePort();
    if (index == ports.size()) {
      ports.add(port);
    } else {
      ports.set(index, port);
    }
  }

  MetadataNode start(int index) throws IOException {
    return start(index, ports.size());
  }

  /** Adds and starts a node whose configuration lists only the earlier nodes as controllers. */
  MetadataNode startDataNode(int index) throws IOException {
    assignNewPort(index);
    return start(index, index);
  }

  /** Starts a node whose configuration lists the first {@code controllerCount} nodes. */
  MetadataNode start(int index, int controllerCount) throws IOException {
    String nodeName = name + "-" + index;
    String controllers =
        IntStream.range(0, controllerCount)
            .mapToObj(i -> "{name: %s-%d, address: '%s'}".formatted(name, i, getAddress(i)))
            .collect(Collectors.joining(","));
    NodeConfig config =
        ConfigParser.parse(
            "{cluster_name: %s, node_name: %s, zone: z%d, data_dir: %s, transport: {port: %d}, controllers: [%s]}"
                .formatted(name, nodeName, index, nodeName, ports.get(index), controllers),
            directory);
    var transport =
        NettyTransport.start(
            new TransportSettings(
                name, nodeName, config.zone(), "127.0.0.1", ports.get(index), null, null, null));
    transports.put(index, transport);
    nodes.put(
        index,
        MetadataNode.start(
            config,
            "",
            Map.of(),
            transportDecorator.apply(transport),
            TestRuntime.createExecutors()));
    return getNode(index);
  }

  void stopCleanly(int index) throws IOException {
    nodes.remove(index).close();
    transports.remove(index).close();
  }

  /** Closes the transport first, so the others see a crash. */
  void stop(int index) throws IOException {
    transports.remove(index).close();
    nodes.remove(index).close();
  }

  /** Copies a stopped node's data directory without the marker that would reveal the copy. */
  void copyDisk(int index, Path target) throws IOException {
    Path source = getDataDirectory(index);
    try (Stream<Path> files = Files.walk(source)) {
      for (Path file : files.filter(path -> !path.endsWith(BirthMarker.FILE_NAME)).toList()) {
        Files.copy(file, target.resolve(source.relativize(file)));
      }
    }
  }

  /** Makes {@code source} the data directory of a stopped node. */
  void replaceDisk(int index, Path source) throws IOException {
    IOUtils.rm(getDataDirectory(index));
    Files.move(source, getDataDirectory(index));
  }

  MetadataNode getNode(int index) {
    return nodes.get(index);
  }

  Path getDataDirectory(int index) {
    return directory.resolve(name + "-" + index);
  }

  String getAddress(int index) {
    return "127.0.0.1:" + ports.get(index);
  }

  int findLeader() {
    String address = nodes.values().iterator().next().getControllerLeaderAddress();
    return IntStream.range(0, ports.size())
        .filter(index -> getAddress(index).equals(address))
        .findFirst()
        .orElseThrow(() -> new AssertionError("no node has the address " + address));
  }

  CommandResult execute(Command.Builder command) {
    return nodes.values().iterator().next().submit(command.build()).join();
  }

  /** Registers data nodes that exist only as heartbeats, which {@code timer} sends. */
  void addSimulatedNodes(int count, Async timer) throws IOException {
    var transport = NettyTransport.start(TransportSettings.forLoopback(name, "simulated", "z0"));
    transports.put(-1, transport);
    for (int i = 0; i < count; i++) {
      var node =
          NodeInfo.newBuilder()
              .setName("simulated-" + i)
              .setZone("z" + i % 3)
              .setHoldsData(true)
              .setTransportAddress(transport.getLocalPeer().address());
      long sessionId =
          execute(Command.newBuilder().setRegisterNode(RegisterNode.newBuilder().setNode(node)))
              .getSessionId();
      byte[] heartbeat =
          ControllerHeartbeat.newBuilder()
              .setNode(node.getName())
              .setSessionId(sessionId)
              .build()
              .toByteArray();
      timer.scheduleRepeatedly(
          Duration.ofMillis(250),
          () -> {
            for (int index = 0; index < ports.size(); index++) {
              var _ =
                  transport.request(
                      getAddress(index),
                      Action.CONTROLLER_HEARTBEAT,
                      heartbeat,
                      Duration.ofSeconds(2));
            }
          });
    }
  }

  long sumBytesSentTo(String cluster) {
    return transports.values().stream()
        .flatMap(transport -> transport.getTraffic().listTotals().stream())
        .filter(total -> total.cluster().equals(cluster))
        .mapToLong(TrafficCounters.Total::sentBytes)
        .sum();
  }

  void follow(InProcessCluster leader) {
    addRemote(leader);
    execute(
        Command.newBuilder()
            .setPutResource(
                Resource.newBuilder()
                    .setKind(Resource.Kind.AUTO_FOLLOW_PATTERN)
                    .setName("all")
                    .setJson(
                        "{\"remote_cluster\":\"%s\",\"leader_index_patterns\":[\"*\"]}"
                            .formatted(leader.name))));
  }

  void addRemote(InProcessCluster remote) {
    execute(
        Command.newBuilder()
            .setUpdateClusterSettings(
                SettingsChange.newBuilder()
                    .putUpdated(
                        "cluster.remote." + remote.name + ".seeds",
                        remote.getAddress(remote.findLeader()))));
  }

  void startAll() throws IOException {
    for (int index = 0; index < ports.size(); index++) {
      start(index);
    }
  }

  void stopAll() throws IOException {
    for (int index : List.copyOf(nodes.keySet())) {
      stop(index);
    }
  }

  @Override
  public void close() throws IOException {
    stopAll();
    transports.values().forEach(NettyTransport::close);
    portBlock.close();
  }
}
