package dev.convoy.simulation;

import static dev.convoy.simulation.Scheduler.SECOND;

import dev.convoy.model.ClusterState;
import dev.convoy.model.Json;
import dev.convoy.model.ShardId;
import dev.convoy.model.proto.Command;
import dev.convoy.model.proto.CreateIndex;
import dev.convoy.model.proto.FailoverGroup;
import dev.convoy.model.proto.IndexInfo;
import dev.convoy.model.proto.NodeInfo;
import dev.convoy.model.proto.Resource;
import dev.convoy.model.proto.Rollover;
import dev.convoy.model.proto.SetFollowPaused;
import dev.convoy.model.proto.SetNodeDraining;
import dev.convoy.model.proto.SettingsChange;
import dev.convoy.model.proto.StreamInfo;
import dev.convoy.model.proto.UpdateIndexSettings;
import dev.convoy.protocol.controller.settings.IndexSettings;
import java.util.List;
import java.util.TreeMap;

/** The administrative commands and client writes of a run. */
final class Operator {
  private static final String PLAIN_INDEX = "plain";

  private final World world;
  private final Scheduler scheduler;
  private boolean faultsEnded;
  private int orderedWriteCount;

  Operator(World world) {
    this.world = world;
    scheduler = world.scheduler;
  }

  /**
   * Starts the nodes, makes the other regions follow home, and creates the streams and an index.
   */
  void setUpRegions() {
    world.regions.forEach(region -> region.machines.forEach(Machine::startProcess));
    scheduler.runFor(SECOND / 10);
    world.regions.forEach(region -> configureRegion(region, world.regions.getFirst()));
    new CatalogWorkload(world, PLAIN_INDEX)
        .scheduleChanges(
            () -> world.faultsStarted && !faultsEnded && !world.scenario.faults().isEmpty());
    Region home = world.regions.getFirst();
    if (world.scenario.hasWrongClocks()) {
      world.retention.startStream(home, () -> !faultsEnded);
    }

    if (world.scenario.changesPolicies()) {
      world.retention.startPolicyChanges(() -> world.faultsStarted && !faultsEnded);
    }
    createIndices(home);
  }

  void createIndices(Region region) {
    var settings = new TreeMap<String, String>();
    settings.put(IndexSettings.LEASE_PERIOD, world.scenario.retentionLeaseMillis() + "ms");
    if (world.compactsHistory()) {
      settings.put(IndexSettings.SEAL_DELAY, "2s");
      settings.put(IndexSettings.ERASURE_DELAY, "2s");
    }
    putResource(
        region,
        Resource.Kind.INDEX_TEMPLATE,
        """
        {"index_patterns": ["stream-*"], "data_stream": {}, "template": {"settings": %s}}
        """
            .formatted(Json.MAPPER.writeValueAsString(settings)));
    for (int index = 0; index < world.scenario.streamCount(); index++) {
      region.submitCommand(Command.newBuilder().setCreateStream("stream-" + index));
    }
    settings.put(IndexSettings.SHARD_COUNT, Integer.toString(scheduler.random.nextInt(1, 3)));
    region.submitCommand(
        Command.newBuilder()
            .setCreateIndex(
                CreateIndex.newBuilder().setName(PLAIN_INDEX).putAllSettings(settings)));
  }

  /**
   * Offers a write to every copy of a random write shard, so that a deposed primary gets it too.
   */
  void sendWrite() {
    // Each liveness check needs a write to each shard, which a random choice does not guarantee.
    boolean isStartOverdue =
        !world.faultsStarted && scheduler.getNowNanos() > 30 * Scheduler.SECOND;
    int selector =
        faultsEnded || isStartOverdue
            ? ++orderedWriteCount
            : scheduler.random.nextInt(Integer.MAX_VALUE);
    int targetCount = world.scenario.streamCount() + 1;
    int streamIndex = selector % targetCount;
    for (Region region : world.regions) {
      ClusterState state = region.getState();
      StreamInfo stream = state.streams().get("stream-" + streamIndex);
      IndexInfo index =
          stream == null
              ? state.indicesByName().get(PLAIN_INDEX)
              : state.indices().get(stream.getIndexUuidsList().getLast());
      if (index != null) {
        var shardId = new ShardId(index.getUuid(), selector / targetCount % index.getShardCount());
        for (Machine machine : region.machines) {
          machine.execute(
              node -> {
                SimulatedCopy copy = node.copies.get(shardId);
                SimulatedWriter writer = copy == null ? null : copy.getWriter();
                if (writer != null) {
                  writer.writeRecord();
                }
              });
        }
      }
    }
  }

  void rollOverStreams() {
    Region leader = world.findLeader();
    for (StreamInfo stream : leader.getState().streams().values()) {
      leader.submitCommand(
          Command.newBuilder()
              .setRollover(
                  Rollover.newBuilder()
                      .setStream(stream.getName())
                      .setExpectedWriteIndex(stream.getIndexUuidsList().getLast())));
    }
  }

  void changeReplicaCounts(Region region) {
    int nodeCount = Math.min(5, region.machines.size());
    int voterCount = scheduler.random.nextInt(2, nodeCount + 1);
    SettingsChange.Builder change =
        SettingsChange.newBuilder()
            .putUpdated(IndexSettings.REPLICA_COUNT, Integer.toString(voterCount - 1))
            .putUpdated(
                IndexSettings.SEARCH_REPLICA_COUNT,
                Integer.toString(scheduler.random.nextInt(nodeCount - voterCount + 1)));
    region.submitCommand(
        Command.newBuilder()
            .setUpdateIndexSettings(
                UpdateIndexSettings.newBuilder()
                    .addAllIndexUuids(region.getState().indices().keySet())
                    .setChange(change)));
  }

  void setFollowPaused(Region region, boolean paused) {
    List<Long> uuids =
        region.getState().indices().values().stream()
            .filter(index -> index.hasFollow() && index.getFollow().getPaused() != paused)
            .map(IndexInfo::getUuid)
            .toList();
    if (!uuids.isEmpty()) {
      region.submitCommand(
          Command.newBuilder()
              .setSetFollowPaused(
                  SetFollowPaused.newBuilder().addAllIndexUuids(uuids).setPaused(paused)));
    }
  }

  /** Reverts the pauses and drains that are still in force, and ends the catalog changes. */
  void resumeNormalOperation() {
    faultsEnded = world.faultsStarted;
    for (Region region : world.regions) {
      setFollowPaused(region, false);
      region.getState().nodes().values().stream()
          .filter(NodeInfo::getDraining)
          .forEach(
              node ->
                  region.submitCommand(
                      Command.newBuilder()
                          .setSetNodeDraining(
                              SetNodeDraining.newBuilder().setNode(node.getName()))));
    }
  }

  /** Makes {@code region} follow {@code source}, unless they are the same. */
  void configureRegion(Region region, Region source) {
    SettingsChange.Builder settings =
        SettingsChange.newBuilder()
            .putUpdated(
                "cluster.routing.allocation.node_left.delayed_timeout",
                scheduler.sampleElement(List.of("1ms", "2s", "1m")))
            .putUpdated("cluster.generation.freeze_delay", world.scenario.getFreezeDelay());
    if (world.scenario.faults().contains(Scenario.Fault.SLOW_NODE)) {
      // Simulated clients exceed the low rates, so that groups get further replica sets.
      settings.putUpdated(
          "cluster.rollover.target_shard_write_rate",
          scheduler.sampleElement(List.of("2", "10", "30000")));
    }
    for (Region remote : world.regions) {
      if (!remote.equals(region)) {
        settings.putUpdated(
            "cluster.remote." + remote.name + ".seeds",
            remote.machines.getFirst().info.getTransportAddress());
      }
    }
    region.submitCommand(Command.newBuilder().setUpdateClusterSettings(settings));
    if (!region.equals(source)) {
      putResource(
          region,
          Resource.Kind.AUTO_FOLLOW_PATTERN,
          """
          {"remote_cluster": "%s", "leader_index_patterns": ["*"]}
          """
              .formatted(source.name));
    }
    if (world.scenario.hasFailoverGroup()) {
      region.submitCommand(
          Command.newBuilder()
              .setSetFailoverGroup(FailoverGroup.newBuilder().addAllClusters(World.REGION_NAMES)));
    }
  }

  private static void putResource(Region region, Resource.Kind kind, String json) {
    region.submitCommand(
        Command.newBuilder()
            .setPutResource(
                Resource.newBuilder().setKind(kind).setName("simulation").setJson(json)));
  }
}
