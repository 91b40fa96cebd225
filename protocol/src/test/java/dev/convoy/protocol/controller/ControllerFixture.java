package dev.convoy.protocol.controller;

import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.model.ClusterState;
import dev.convoy.model.Json;
import dev.convoy.model.ShardId;
import dev.convoy.model.proto.Command;
import dev.convoy.model.proto.CommandResult;
import dev.convoy.model.proto.IndexInfo;
import dev.convoy.model.proto.MetadataDelta;
import dev.convoy.model.proto.NodeInfo;
import dev.convoy.model.proto.RegisterNode;
import dev.convoy.model.proto.Resource;
import dev.convoy.model.proto.Rollover;
import dev.convoy.model.proto.SettingsChange;
import dev.convoy.model.proto.ShardPlacement;
import dev.convoy.model.proto.ShardReport;
import dev.convoy.model.proto.ShardReports;
import dev.convoy.model.proto.ShardSample;
import dev.convoy.model.proto.UpdateIndexSettings;
import dev.convoy.protocol.controller.following.CatalogExport;
import dev.convoy.protocol.controller.following.CatalogMirror;
import dev.convoy.protocol.controller.leadership.Incarnations;
import dev.convoy.protocol.controller.leadership.Leadership;
import dev.convoy.protocol.controller.merge.CatalogAdoption;
import dev.convoy.protocol.controller.merge.TailSources;
import dev.convoy.protocol.controller.placement.Topology;
import dev.convoy.protocol.controller.settings.MappingMerger;
import dev.convoy.protocol.controller.state.ChangedKeys;
import dev.convoy.protocol.controller.state.Transaction;
import dev.convoy.protocol.replication.log.AcknowledgedEnds;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import tools.jackson.databind.node.ObjectNode;

/** A controller whose commits succeed at once, with primaries that do what they are asked. */
public final class ControllerFixture {
  private static final MappingMerger MERGER =
      (current, update, _, _) -> {
        ObjectNode merged = Json.MAPPER.createObjectNode();
        ObjectNode properties = merged.putObject("properties");
        for (String json : List.of(current, update)) {
          Json.MAPPER
              .readTree(json)
              .path("properties")
              .properties()
              .forEach(field -> properties.putIfAbsent(field.getKey(), field.getValue()));
        }
        return merged.toString();
      };

  private final String name;
  private final SplittableRandom random;
  private final List<ClusterState> states = new ArrayList<>(List.of(ClusterState.EMPTY));
  private final List<MetadataDelta> deltas = new ArrayList<>();
  private Controller controller;
  private long nowNanos;
  private long nowMillis = 1_800_000_000_000L;

  /** Node {@code i} is called {@code NAME-i} and is in zone {@code i % 3}. */
  public ControllerFixture(String name, int nodeCount, String... remotes) {
    this.name = name;
    random = new SplittableRandom(name.hashCode());
    restartController();
    update(transaction -> Incarnations.beginAbove(transaction, 0));
    IntStream.range(0, nodeCount).forEach(this::register);
    for (String remote : remotes) {
      putSetting("cluster.remote." + remote + ".seeds", remote + ":9300");
    }
  }

  public Controller getController() {
    return controller;
  }

  /** Commits, and returns the state as a replica computes it from the deltas. */
  public ClusterState getState() {
    MetadataDelta delta = controller.takeDelta();
    if (delta != null) {
      deltas.add(delta);
      states.add(states.getLast().apply(delta));
    }
    return states.getLast();
  }

  /** Discards uncommitted changes and everything that the controller kept in memory. */
  public void restartController() {
    controller = new Controller(name, states.getLast(), MERGER, random);
  }

  public CommandResult execute(Command.Builder command) {
    CommandResult result = controller.execute(command.build(), nowMillis);
    assertThat(getState().version()).isEqualTo(result.getVersion());
    return result;
  }

  public void register(int index) {
    execute(
        Command.newBuilder()
            .setRegisterNode(
                RegisterNode.newBuilder()
                    .setNode(
                        NodeInfo.newBuilder()
                            .setName(name + "-" + index)
                            .setZone("zone-" + index % 3)
                            .setTransportAddress(name + ":" + index)
                            .setHoldsData(true))));
  }

  public void setAlive(String node, boolean alive) {
    controller.setNodeAlive(node, alive, nowMillis);
  }

  public void putSetting(String key, String value) {
    execute(
        Command.newBuilder()
            .setUpdateClusterSettings(SettingsChange.newBuilder().putUpdated(key, value)));
  }

  /** Single quotes in {@code json} stand for double quotes. */
  public void putResource(Resource.Kind kind, String resourceName, String json) {
    execute(
        Command.newBuilder()
            .setPutResource(
                Resource.newBuilder()
                    .setKind(kind)
                    .setName(resourceName)
                    .setJson(json.replace('\'', '"'))));
  }

  public void putStreamTemplate(String settingsJson) {
    putResource(
        Resource.Kind.INDEX_TEMPLATE,
        "events",
        "{'index_patterns':'events-*','data_stream':{},'template':{'settings':"
            + settingsJson
            + "}}");
  }

  public void createStreams(int count) {
    for (int i = 0; i < count; i++) {
      create("events-" + i);
    }
  }

  public void create(String target) {
    execute(Command.newBuilder().setAutoCreate(target));
  }

  public CommandResult rollOver(String stream) {
    CommandResult result =
        execute(Command.newBuilder().setRollover(Rollover.newBuilder().setStream(stream)));
    IndexInfo previous = getIndex(result.getOldIndex());
    Command.Builder finish = Command.newBuilder();
    for (int shard = 0; shard < previous.getShardCount(); shard++) {
      finish
          .getRecordTimeRangesBuilder()
          .addEntriesBuilder()
          .setIndexUuid(previous.getUuid())
          .setFinishedShard(shard);
    }
    execute(finish);
    return result;
  }

  public void deleteIndex(String index) {
    execute(Command.newBuilder().setDeleteIndex(getIndex(index).getUuid()));
  }

  public void putIndexSetting(String index, String key, String value) {
    execute(
        Command.newBuilder()
            .setUpdateIndexSettings(
                UpdateIndexSettings.newBuilder()
                    .addIndexUuids(getIndex(index).getUuid())
                    .setChange(SettingsChange.newBuilder().putUpdated(key, value))));
  }

  public IndexInfo getIndex(String index) {
    return getState().indicesByName().get(index);
  }

  public ShardPlacement getShard(String index) {
    return getState().shards().get(new ShardId(getIndex(index).getUuid(), 0));
  }

  public List<String> listBackingIndices(String stream) {
    return getState().streams().get(stream).getIndexUuidsList().stream()
        .map(uuid -> getState().indices().get(uuid).getName())
        .toList();
  }

  public void report(ShardPlacement shard, ShardReport.Builder report) {
    execute(
        Command.newBuilder()
            .setReportShards(
                ShardReports.newBuilder()
                    .addReports(report.setKey(shard.getKey()).setTerm(shard.getTerm()))));
  }

  void reportTailRecovered(String index, String source) {
    ShardPlacement shard = getShard(index);
    long round = TailSources.getRound(getState().cluster(), shard, source);
    report(shard, ShardReport.newBuilder().setTailRecovered(source).setReportRound(round));
  }

  public void recordSample(String index, long operationCount) {
    recordSamples(
        List.of(
            ShardSample.newBuilder()
                .setKey(getShard(index).getKey())
                .setEnd(operationCount)
                .setDocumentCount(operationCount)
                .setSizeBytes(100 * operationCount)
                .build()));
  }

  /** Returns the sample of the current primary of {@code index}, with its acknowledged end. */
  public ShardSample createSample(String index, long end) {
    ShardPlacement shard = getShard(index);
    var sample = ShardSample.newBuilder().setKey(shard.getKey()).setTerm(shard.getTerm());
    AcknowledgedEnds.addToSample(getState(), shard, end, sample.setEnd(end));
    return sample.build();
  }

  public void startTerm(String index) {
    ShardPlacement shard = getShard(index);
    report(shard, ShardReport.newBuilder().setNominatePrimary(shard.getPrimary()));
  }

  public void recordSamples(List<ShardSample> samples) {
    controller.recordSamples(samples, nowMillis);
  }

  /** Moves the wall clock, and not the monotonic clock. */
  public void shiftWallClock(Duration offset) {
    nowMillis += offset.toMillis();
  }

  public void advance(Duration duration) {
    advanceWithoutTick(duration);
    controller.tick(nowMillis);
  }

  public void advanceWithoutTick(Duration duration) {
    nowMillis += duration.toMillis();
    long endNanos = nowNanos + duration.toNanos();
    controller.advanceTime(nowNanos);
    while (nowNanos < endNanos) {
      nowNanos = Math.min(endNanos, nowNanos + Duration.ofSeconds(5).toNanos());
      controller.advanceTime(nowNanos);
    }
  }

  /** Lets every primary that has a majority take one step. */
  public void stepPrimaries() {
    var topology = new Topology(getState().nodes().values());
    for (ShardPlacement shard : getState().shards().values()) {
      if (!topology.hasLiveMajority(shard.getVotersList())) {
        continue;
      }
      if (shard.getOutgoingVotersCount() > 0) {
        report(shard, ShardReport.newBuilder().setVoterChangeCommitted(true));
      } else if (!shard.getPreferredPrimary().isEmpty()) {
        report(shard, ShardReport.newBuilder().setNominatePrimary(shard.getPreferredPrimary()));
      } else if (shard.getLearnersCount() > 0 && topology.isAlive(shard.getLearners(0))) {
        report(shard, ShardReport.newBuilder().setLearnerCaughtUp(shard.getLearners(0)));
      }
    }
  }

  public void runUntilStable() {
    for (int round = 0; round < 200; round++) {
      long version = getState().version();
      advance(Duration.ofSeconds(5));
      stepPrimaries();
      if (getState().version() == version) {
        assertThat(getState()).isEqualTo(controller.getState());
        return;
      }
    }
    throw new AssertionError("the placement does not converge");
  }

  public List<ClusterState> listStates() {
    return states;
  }

  public void update(Consumer<Transaction> change) {
    controller.update(nowMillis, change);
  }

  public void follow(ControllerFixture leader, String pattern) {
    putResource(
        Resource.Kind.AUTO_FOLLOW_PATTERN,
        "pattern",
        "{'remote_cluster':'%s','leader_index_patterns':['%s']}".formatted(leader.name, pattern));
    update(
        transaction ->
            transaction.updateCluster(
                cluster ->
                    cluster
                        .getCatalogBuilder()
                        .setLineage(leader.getState().cluster().getCatalog().getLineage())));
    mirror(leader);
  }

  /** Applies the leader's catalog changes and returns them. */
  public MetadataDelta mirror(ControllerFixture leader) {
    MetadataDelta update =
        leader.exportCatalog((int) CatalogMirror.getAppliedVersion(getState().cluster()), name);
    update(transaction -> CatalogMirror.apply(transaction, update));
    return update;
  }

  public void promote(long epoch) {
    update(transaction -> Leadership.promote(transaction, epoch, Leadership.Handover.NONE));
  }

  public void enterEpochOf(ControllerFixture leader) {
    update(
        transaction ->
            Leadership.followLeader(
                transaction, leader.getState().cluster().getEpoch(), leader.name));
  }

  /** Boots from {@code backup}, which is an earlier result of {@link #getState}. */
  public void restoreState(ClusterState backup) {
    deltas.subList((int) backup.version(), deltas.size()).clear();
    states.subList((int) backup.version() + 1, states.size()).clear();
    nowMillis += 10_000;
    restartController();
    update(transaction -> Incarnations.beginAbove(transaction, 0));
  }

  long getNowMillis() {
    return nowMillis;
  }

  /** Makes {@code source} follow this cluster, and adopts its indices. */
  public void adopt(ControllerFixture source) {
    source.enterEpochOf(this);
    MetadataDelta snapshot = source.exportCatalog(0, name);
    update(transaction -> CatalogAdoption.apply(transaction, snapshot));
  }

  public MetadataDelta exportCatalog(int knownVersion, String reader) {
    ClusterState state = getState();
    ClusterState base = states.get(knownVersion);
    return CatalogExport.export(
        base,
        state,
        ChangedKeys.mergeDeltas(base, state, deltas.subList(knownVersion, deltas.size())),
        reader);
  }
}
