package dev.convoy.server.metadata;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.convoy.index.mapping.Mapping;
import dev.convoy.model.Branch;
import dev.convoy.model.ClusterState;
import dev.convoy.model.Epochs;
import dev.convoy.model.FollowScope;
import dev.convoy.model.HighWaterMarks;
import dev.convoy.model.RunningTime;
import dev.convoy.model.ShardId;
import dev.convoy.model.freeze.FrozenLogs;
import dev.convoy.model.proto.CatalogRequest;
import dev.convoy.model.proto.CatalogResponse;
import dev.convoy.model.proto.Command;
import dev.convoy.model.proto.LogEnd;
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
import dev.convoy.model.proto.StreamInfo;
import dev.convoy.protocol.catalog.CatalogPoll;
import dev.convoy.protocol.catalog.CatalogPoller;
import dev.convoy.protocol.controller.Controller;
import dev.convoy.protocol.controller.leadership.Incarnations;
import dev.convoy.protocol.controller.leadership.Leadership;
import dev.convoy.protocol.controller.leadership.MemberReports;
import dev.convoy.protocol.controller.leadership.RoleChanges;
import dev.convoy.protocol.controller.merge.TailSources;
import dev.convoy.protocol.controller.settings.MappingMerger;
import dev.convoy.protocol.controller.state.Transaction;
import dev.convoy.server.metadata.client.MetadataCodec;
import dev.convoy.server.metadata.raft.StateHistory;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.lang.ref.Reference;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntConsumer;
import java.util.function.Supplier;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Measures what old generations cost the controllers of three regions of 60 nodes. The controllers,
 * their pollers and the codec are real and run in one thread, without Raft, sockets or shards. Runs
 * only when named with {@code -Dtest}.
 */
class HistoryScaleBenchmark {
  private static final int STREAM_COUNT = 400;
  private static final int NODE_COUNT = 60;
  private static final List<String> REGIONS = List.of("home", "east", "west");
  private static final LogEnd LOG = LogEnd.newBuilder().setEnd(2_700_000).setDigest(42).build();
  private static final Path MAPPING_FILE =
      Path.of("../cli/src/main/resources/dev/convoy/cli/bench/workload/freight-mappings.json");

  private final Map<String, Region> regions = new LinkedHashMap<>();
  private final SplittableRandom random = new SplittableRandom(1);
  private long nowMillis = 1_800_000_000_000L;

  @ParameterizedTest
  @CsvSource({"168,false", "168,true", "750,true"})
  void measureHistory(int generationCount, boolean freezes) throws IOException {
    REGIONS.forEach(name -> regions.put(name, new Region(name, NODE_COUNT)));
    Region home = regions.get("home");
    createHistory(home, generationCount, freezes);
    regions.values().stream().skip(1).forEach(region -> region.follow(home));
    runUntilQuiet();
    if (freezes) {
      freezeGenerations(home);
    }
    System.out.printf(
        "MEASURED %d shards, %d unfrozen%n",
        home.state.shards().size(), home.state.unfrozenIndices().size());
    measureHeap(home.state);
    for (int run = 0; run < 3; run++) {
      Region leader = regions.get(REGIONS.get(run));
      Region successor = regions.get(REGIONS.get((run + 1) % REGIONS.size()));
      measure("a new Raft leader", () -> successor.run(successor::restartController));
      measure(
          "a member's boot",
          () ->
              leader.update(
                  transaction ->
                      REGIONS.stream()
                          .filter(name -> !name.equals(leader.name))
                          .forEach(name -> MemberReports.requestReport(transaction, name))));
      long epoch = Epochs.pack(run + 2, 1);
      measure(
          "a promotion",
          () -> {
            successor.update(
                transaction -> Leadership.promote(transaction, epoch, Leadership.Handover.NONE));
            regions.values().stream()
                .filter(region -> !region.equals(successor))
                .forEach(
                    region ->
                        region.update(
                            transaction ->
                                Leadership.followLeader(transaction, epoch, successor.name)));
          });
      regions
          .values()
          .forEach(
              region -> assertThat(region.state.streams()).isEqualTo(successor.state.streams()));
    }
  }

  /** A third of 198 nodes dies and returns, four per tick. Handovers succeed at once. */
  @Test
  void measureZoneOutage() throws IOException {
    REGIONS.forEach(name -> regions.put(name, new Region(name, 198)));
    Region home = regions.get("home");
    createHistory(home, 168, true);
    freezeGenerations(home);
    for (int run = 0; run < 3; run++) {
      String zone = "zone-" + run;
      List<List<NodeInfo>> groups =
          home.state.nodes().values().stream()
              .filter(node -> node.getZone().equals(zone))
              .gather(Gatherers.windowFixed(4))
              .toList();
      measureTicks(home, "an idle minute", 600, _ -> {});
      measureTicks(
          home,
          "a zone's loss",
          170,
          tick -> {
            if (tick == 0) {
              groups.stream()
                  .flatMap(List::stream)
                  .forEach(node -> home.controller.setNodeAlive(node.getName(), false, nowMillis));
            }
          });
      measureTicks(
          home,
          "its return",
          groups.size(),
          tick ->
              groups
                  .get(tick)
                  .forEach(
                      node ->
                          home.controller.execute(
                              Command.newBuilder()
                                  .setRegisterNode(
                                      RegisterNode.newBuilder()
                                          .setNode(node)
                                          .setPreviousSessionId(node.getSessionId()))
                                  .build(),
                              nowMillis)));
      measureTicks(home, "the next five minutes", 3_000, _ -> {});
    }
  }

  /** Three nodes join 15, and take over copies. Learners catch up at once. */
  @Test
  void measureRebalancing() throws IOException {
    REGIONS.forEach(name -> regions.put(name, new Region(name, 15)));
    Region home = regions.get("home");
    createHistory(home, 168, true);
    freezeGenerations(home);
    home.controller.recordSamples(
        home.state.shards().keySet().stream()
            .map(
                shardId ->
                    ShardSample.newBuilder().setKey(shardId.toKey()).setSizeBytes(1 << 27).build())
            .toList(),
        nowMillis);
    IntStream.range(15, 18).forEach(home::registerNode);
    for (int run = 0; run < 3; run++) {
      measureTicks(home, "two minutes of rebalancing", 1_200, _ -> {});
    }
    System.out.printf(
        "MEASURED %d copies on a new node%n",
        home.state
            .shardTable()
            .selectByOutline(shard -> shard.getVotersList().contains("home-15"))
            .size());
  }

  /** Runs {@code change} and a tick in each batch. The first batch has the elections of a loss. */
  private void measureTicks(Region region, String event, int tickCount, IntConsumer change) {
    var batchMillis = new ArrayList<Double>();
    long startVersion = region.state.version();
    long deltaBytes = 0;
    for (int tick = 0; tick < tickCount; tick++) {
      int number = tick;
      nowMillis += 100;
      region.controller.advanceTime(TimeUnit.MILLISECONDS.toNanos(nowMillis));
      region.resetCounters();
      region.run(
          () -> {
            change.accept(number);
            region.controller.tick(nowMillis);
          });
      batchMillis.add(region.cpuNanos / 1e6);
      deltaBytes += region.deltaBytes;
      region.stepPrimaries();
    }
    System.out.printf(
        "MEASURED %s: first batch %.0f ms, longest %.0f ms, all %.0f ms; %d versions, %d kB%n",
        event,
        batchMillis.getFirst(),
        Collections.max(batchMillis),
        batchMillis.stream().mapToDouble(millis -> millis).sum(),
        region.state.version() - startVersion,
        deltaBytes / 1_000);
  }

  /** Gives each generation what a sealed one has: time ranges, a stored commit and two leases. */
  private void createHistory(Region home, int generationCount, boolean freezes) throws IOException {
    home.execute(
        Command.newBuilder()
            .setPutResource(
                Resource.newBuilder()
                    .setName("freight")
                    .setJson(
                        "{\"index_patterns\":\"freight-*\",\"data_stream\":{},\"template\":{\"settings\":{\"lifecycle.name\":\"freight\"},\"mappings\":%s}}"
                            .formatted(Files.readString(MAPPING_FILE)))));
    IntStream.range(0, STREAM_COUNT)
        .forEach(stream -> home.execute(Command.newBuilder().setCreateStream("freight-" + stream)));
    for (int generation = 1; generation < generationCount; generation++) {
      advanceTime(Duration.ofHours(1));
      for (StreamInfo stream : home.state.streams().values()) {
        long uuid = stream.getIndexUuidsList().getLast();
        nowMillis++;
        home.controller.execute(
            Command.newBuilder()
                .setRollover(Rollover.newBuilder().setStream(stream.getName()))
                .build(),
            nowMillis);
        Command.Builder finish = Command.newBuilder();
        finish
            .getRecordTimeRangesBuilder()
            .addEntriesBuilder()
            .setIndexUuid(uuid)
            .setFinishedShard(0)
            .getRangesBuilder()
            .addBounds(nowMillis - 3_600_000)
            .addBounds(nowMillis);
        home.controller.execute(finish.build(), nowMillis);
        home.controller.update(
            nowMillis,
            transaction -> {
              ShardPlacement.Builder shard = transaction.getShard(new ShardId(uuid, 0)).toBuilder();
              shard
                  .getCommitBuilder()
                  .setManifestKey(
                      "%s/%s/%d-%016x%016x%016x%016x"
                          .formatted(
                              transaction.getCluster().getUuid(),
                              new ShardId(uuid, 0),
                              transaction.getPendingVersion(),
                              random.nextLong(),
                              random.nextLong(),
                              random.nextLong(),
                              random.nextLong()))
                  .setEnd(LOG.getEnd())
                  .setDigest(random.nextLong())
                  .setSizeBytes(random.nextInt(1 << 30))
                  .setHistoryStart(LOG.getEnd())
                  .setMarks(
                      ByteString.copyFrom(
                          HighWaterMarks.EMPTY
                              .raise(Branch.of(transaction.getCluster(), 1), LOG.getEnd())
                              .toBytes()));
              regions.values().stream()
                  .skip(1)
                  .forEach(
                      region ->
                          shard
                              .addLeasesBuilder()
                              .setClusterUuid(region.state.cluster().getUuid())
                              .setRetainedFrom(LOG.getEnd()));
              transaction.putShard(shard.setCollectedStart(LOG.getEnd()));
            });
      }
      home.run(() -> {});
      if (freezes && generation < generationCount - 1) {
        // A rollover takes time for each unfrozen generation of its stream.
        home.update(
            transaction ->
                home.state.unfrozenIndices().values().stream()
                    .filter(RunningTime::isRolledOver)
                    .forEach(
                        index ->
                            transaction.putIndex(
                                FrozenLogs.closeIndex(index.toBuilder()).build())));
        home.confirmLogs();
      }
    }
  }

  private void freezeGenerations(Region home) {
    int frozenCount;
    do {
      frozenCount = home.state.indices().size() - home.state.unfrozenIndices().size();
      for (int count = 0; count < 20; count++) {
        advanceTime(Duration.ofSeconds(1));
        home.run(() -> home.controller.tick(nowMillis));
      }
      home.confirmLogs();
    } while (frozenCount < home.state.indices().size() - home.state.unfrozenIndices().size());
    runUntilQuiet();
    regions.values().forEach(Region::confirmLogs);
  }

  private void advanceTime(Duration duration) {
    for (long remaining = duration.toMillis(); remaining > 0; remaining -= 10_000) {
      nowMillis += Math.min(remaining, 10_000);
      regions
          .values()
          .forEach(
              region -> region.controller.advanceTime(TimeUnit.MILLISECONDS.toNanos(nowMillis)));
    }
  }

  /**
   * Prints the CPU time and the uncompressed Raft entries of the busiest region, until all tails
   * are reported.
   */
  private void measure(String event, Runnable trigger) {
    regions.values().forEach(Region::resetCounters);
    trigger.run();
    runUntilQuiet();
    System.out.printf(
        "MEASURED %s: %d ms, %d kB of deltas, %d kB of catalogs received%n",
        event,
        regions.values().stream().mapToLong(region -> region.cpuNanos).max().orElseThrow()
            / 1_000_000,
        regions.values().stream().mapToLong(region -> region.deltaBytes).max().orElseThrow()
            / 1_000,
        regions.values().stream().mapToLong(region -> region.receivedBytes).max().orElseThrow()
            / 1_000);
  }

  private void runUntilQuiet() {
    for (int quietRoundCount = 0; quietRoundCount < 3; ) {
      long versionSum = regions.values().stream().mapToLong(region -> region.state.version()).sum();
      nowMillis += 100;
      regions.values().forEach(Region::tick);
      quietRoundCount =
          versionSum == regions.values().stream().mapToLong(region -> region.state.version()).sum()
              ? quietRoundCount + 1
              : 0;
    }
  }

  private static void measureHeap(ClusterState state) {
    ByteString snapshot = MetadataCodec.compress(state.toSnapshot());
    long emptyBytes = measureHeapBytes();
    long startNanos = System.nanoTime();
    ClusterState copy =
        ClusterState.EMPTY.apply(
            MetadataCodec.decompress(snapshot, MetadataDelta.newBuilder()).build());
    long elapsedMillis = TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos);
    long heapBytes = measureHeapBytes() - emptyBytes;
    System.out.printf(
        "MEASURED a node's state of %d indices: %d MB, loaded in %d ms from %d kB%n",
        copy.indices().size(), heapBytes / 1_000_000, elapsedMillis, snapshot.size() / 1_000);
    startNanos = System.nanoTime();
    for (ShardId shardId : copy.shards().keySet()) {
      assertThat(copy.shards().get(shardId) != null && copy.findIndex(shardId.indexUuid()) != null)
          .isTrue();
    }
    elapsedMillis = TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos);
    System.out.printf(
        "MEASURED after a lookup of every entry, which took %d ms: %d MB%n",
        elapsedMillis, (measureHeapBytes() - emptyBytes) / 1_000_000);
    try {
      assertThat(copy.toSnapshot().equals(state.toSnapshot())).isTrue();
    } finally {
      // The baseline emptyBytes includes the snapshot.
      Reference.reachabilityFence(snapshot);
    }
  }

  private static long measureHeapBytes() {
    System.gc();
    return ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed();
  }

  /** A controller whose commits succeed at once, and whose primaries find no tail. */
  private final class Region implements CatalogPoller.Effects {
    final String name;
    Controller controller;
    ClusterState state = ClusterState.EMPTY;
    long cpuNanos;
    long deltaBytes;
    long receivedBytes;
    private final StateHistory history = new StateHistory(32 << 20);
    private final List<Runnable> afterCommit = new ArrayList<>();
    private CatalogPoller poller = new CatalogPoller(this);

    Region(String name, int nodeCount) {
      this.name = name;
      controller = createController();
      update(transaction -> Incarnations.beginAbove(transaction, 0));
      SettingsChange.Builder settings =
          SettingsChange.newBuilder().putUpdated("cluster.max_shards", "1000000");
      REGIONS.forEach(
          remote -> settings.putUpdated("cluster.remote." + remote + ".seeds", remote + ":9300"));
      execute(Command.newBuilder().setUpdateClusterSettings(settings));
      IntStream.range(0, nodeCount).forEach(this::registerNode);
    }

    void registerNode(int node) {
      execute(
          Command.newBuilder()
              .setRegisterNode(
                  RegisterNode.newBuilder()
                      .setNode(
                          NodeInfo.newBuilder()
                              .setName(name + "-" + node)
                              .setZone("zone-" + node % 3)
                              .setTransportAddress(name + "-" + node + ":9300")
                              .setHoldsData(true))));
    }

    void follow(Region leader) {
      execute(
          Command.newBuilder()
              .setPutResource(
                  Resource.newBuilder()
                      .setKind(Resource.Kind.AUTO_FOLLOW_PATTERN)
                      .setName("all")
                      .setJson(
                          "{\"remote_cluster\":\"%s\",\"leader_index_patterns\":[\"*\"]}"
                              .formatted(leader.name))));
      update(
          transaction ->
              transaction.updateCluster(
                  cluster ->
                      cluster
                          .getCatalogBuilder()
                          .setLineage(leader.state.cluster().getCatalog().getLineage())));
    }

    void restartController() {
      controller = createController();
      controller.advanceTime(TimeUnit.MILLISECONDS.toNanos(nowMillis));
      controller.tick(nowMillis);
      poller = new CatalogPoller(this);
    }

    void confirmLogs() {
      reportShards(shard -> Stream.of(ShardReport.newBuilder().setFrozenLog(LOG)));
    }

    /** Lets each primary take one step of its handover or its change of voters. */
    void stepPrimaries() {
      ShardReports.Builder reports = ShardReports.newBuilder();
      for (ShardPlacement shard :
          state
              .shardTable()
              .selectByOutline(
                  shard ->
                      !shard.getPreferredPrimary().isEmpty()
                          || shard.getLearnersCount() + shard.getOutgoingVotersCount() > 0)) {
        ShardReport.Builder report =
            reports.addReportsBuilder().setKey(shard.getKey()).setTerm(shard.getTerm());
        if (shard.getOutgoingVotersCount() > 0) {
          report.setVoterChangeCommitted(true);
        } else if (!shard.getPreferredPrimary().isEmpty()) {
          report.setNominatePrimary(shard.getPreferredPrimary());
        } else {
          report.setLearnerCaughtUp(shard.getLearners(0));
        }
      }
      execute(Command.newBuilder().setReportShards(reports));
    }

    void tick() {
      run(
          () -> {
            controller.update(nowMillis, RoleChanges::applyBatch);
            poller.tick(controller);
          });
      if (REGIONS.stream().anyMatch(controller::isTailPending)
          && state.cluster().getFailover().getUnadoptedClustersCount() == 0) {
        reportShards(
            shard ->
                shard.getTailSourcesList().stream()
                    .map(
                        source ->
                            ShardReport.newBuilder()
                                .setTailRecovered(source.getCluster())
                                .setReportRound(
                                    TailSources.getRound(
                                        state.cluster(), shard, source.getCluster()))));
      }
    }

    void execute(Command.Builder command) {
      run(() -> controller.execute(command.build(), nowMillis));
    }

    void update(Consumer<Transaction> change) {
      run(() -> controller.update(nowMillis, change));
    }

    /** Commits the changes of {@code work}. Applying them to the committed state counts too. */
    void run(Runnable work) {
      chargeCpu(
          () -> {
            work.run();
            MetadataDelta delta = controller.takeDelta();
            if (delta != null) {
              ByteString entry = MetadataCodec.compress(delta);
              MetadataDelta decoded =
                  MetadataCodec.decompress(entry, MetadataDelta.newBuilder()).build();
              deltaBytes +=
                  decoded.toBuilder().clearIndices().build().getSerializedSize()
                      + decoded.getIndicesList().stream()
                          .mapToLong(
                              index -> index.getSerializedSize() - index.getMappingJson().length())
                          .sum();
              history.append(decoded, 0);
              state = history.getState();
            }
            return true;
          });
      List<Runnable> callbacks = List.copyOf(afterCommit);
      afterCommit.clear();
      callbacks.forEach(Runnable::run);
    }

    void resetCounters() {
      cpuNanos = 0;
      deltaBytes = 0;
      receivedBytes = 0;
    }

    @Override
    public long getNanoTime() {
      return TimeUnit.MILLISECONDS.toNanos(nowMillis);
    }

    @Override
    public long getWallTimeMillis() {
      return nowMillis;
    }

    @Override
    public void runAfterCommit(Runnable callback) {
      afterCommit.add(callback);
    }

    @Override
    public void scheduleTick(long delayNanos) {}

    @Override
    public void sendRequest(
        String cluster,
        CatalogRequest request,
        BiConsumer<Controller, Optional<CatalogResponse>> handler) {
      Region source = regions.get(cluster);
      Optional<ByteString> response =
          source.chargeCpu(
              () -> source.answerPoll(new CatalogPoll(name, FollowScope.UNLIMITED, request, 0)));
      response.ifPresent(bytes -> receivedBytes += bytes.size());
      run(
          () ->
              handler.accept(
                  controller,
                  response.map(
                      bytes ->
                          MetadataCodec.decompress(bytes, CatalogResponse.newBuilder()).build())));
    }

    private Optional<ByteString> answerPoll(CatalogPoll poll) {
      if (!poll.isAnswerable(state.cluster())) {
        return Optional.empty();
      }
      StateHistory.Step change = history.getChangeWithoutSnapshot(poll.request().getKnownVersion());
      return Optional.of(
          MetadataCodec.compress(
              poll.createResponse(change.base(), state, change.delta(), 0, OptionalLong.empty())));
    }

    private void reportShards(Function<ShardPlacement, Stream<ShardReport.Builder>> createReports) {
      ShardReports.Builder reports = ShardReports.newBuilder();
      for (ShardPlacement shard : state.listUnfrozenShards()) {
        createReports
            .apply(shard)
            .forEach(
                report ->
                    reports.addReports(report.setKey(shard.getKey()).setTerm(shard.getTerm())));
      }
      execute(Command.newBuilder().setReportShards(reports));
    }

    private <T> T chargeCpu(Supplier<T> work) {
      long startNanos = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
      T result = work.get();
      cpuNanos += ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - startNanos;
      return result;
    }

    private Controller createController() {
      MappingMerger merger =
          (current, update, _, _) ->
              Mapping.parse(current).merge(Mapping.parse(update)).toJson().intern();
      return new Controller(name, state, merger, random.split());
    }
  }
}
