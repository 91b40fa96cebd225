package dev.convoy.simulation;

import static java.util.Objects.requireNonNull;

import dev.convoy.model.proto.ClusterInfo;
import dev.convoy.model.proto.IndexInfo;
import dev.convoy.model.proto.ShardPlacement;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;

/** Everything that one run's components share. */
final class World {
  enum Undelete {
    OFF,
    FROM_STORE,
    /** The indices of {@link UndeleteWorkload} are neither uploaded nor compacted. */
    FROM_COPIES
  }

  static final List<String> REGION_NAMES = List.of("home", "east", "west");

  final Scheduler scheduler;
  final Scenario scenario;

  /** Whether the nodes announce their object store, so that deletions leave snapshots. */
  final Undelete undelete;

  final Network network;
  final EventShipper shipper;
  final HistoryChecker histories;
  final ReorderChecker reorders = new ReorderChecker();
  final DocumentChecker documents = new DocumentChecker();
  final ConditionChecker conditions = new ConditionChecker(this);
  final DocumentWorkload workload;
  final ReadChecker reads = new ReadChecker(this);
  final FreezeChecker freezes = new FreezeChecker(this);
  final Exemptions exemptions = new Exemptions(this);
  final CatalogChecker catalogs = new CatalogChecker();
  final RetentionWorkload retention = new RetentionWorkload(this);
  final List<Region> regions = new ArrayList<>();

  /** How often each notable event occurred, which shows what a set of seeds covers. */
  final Map<String, Long> counters = new TreeMap<>();

  /** A forced compaction is never offered to a backup. */
  boolean forcesCompactions = true;

  /** The placements that primaries have received in answer to an accepted offer of sealing. */
  final List<ShardPlacement> sealingHandovers = new ArrayList<>();

  /** What the operator does after an unfollowed index has made a promotion fail. */
  Consumer<ControllerProcess> refusedPromotionHandler = _ -> {};

  boolean faultsStarted;
  boolean writesEnded;

  /** The lineage that home founded. A region that boots empty has another one until it joins. */
  private final String lineage;

  private final Map<String, Machine> machinesByAddress = new HashMap<>();

  /** Set by a script that restores most voters of a shard beside running controllers. */
  boolean hasRestoredMajority;

  World(Scheduler scheduler, Scenario scenario) {
    this(scheduler, scenario, Undelete.OFF);
  }

  World(Scheduler scheduler, Scenario scenario, Undelete undelete) {
    this.undelete = undelete;
    this.scheduler = scheduler;
    this.scenario = scenario;
    this.network = new Network(scheduler);
    this.shipper = new EventShipper(this);
    this.histories = new HistoryChecker(scheduler, documents);
    this.workload = new DocumentWorkload(this);
    for (String name : REGION_NAMES) {
      var region = new Region(this, name, scenario.nodeCounts().get(regions.size()));
      regions.add(region);
      region.machines.forEach(
          machine -> machinesByAddress.put(machine.info.getTransportAddress(), machine));
    }
    lineage = regions.getFirst().getController().controller.getState().cluster().getUuid();
  }

  /** Returns whether indices are compacted within seconds, as in about half of the scenarios. */
  boolean compactsHistory() {
    return scenario.writeIntervalNanos() % 2 == 1;
  }

  boolean hasJoined(ClusterInfo cluster) {
    return cluster.getCatalog().getLineage().equals(lineage);
  }

  /** Returns whether a region created {@code index} before it joined. */
  boolean predatesJoin(IndexInfo index) {
    return catalogs.indicesOfJoiners.contains(index.getUuid());
  }

  boolean hasJoined(Region region) {
    return hasJoined(region.getState().cluster());
  }

  Region getRegion(String name) {
    return regions.get(REGION_NAMES.indexOf(name));
  }

  Machine getMachine(String address) {
    return requireNonNull(machinesByAddress.get(address), address);
  }

  /** Returns the leader of the highest epoch. */
  Region findLeader() {
    return getRegion(findNewestRegion().getState().cluster().getLeader());
  }

  /** Returns a region that is in the highest epoch. */
  Region findNewestRegion() {
    return Collections.max(
        regions,
        Comparator.comparingLong(
            region -> hasJoined(region) ? region.getState().cluster().getEpoch() : 0));
  }

  void countEvent(String name) {
    counters.merge(name, 1L, Long::sum);
  }
}
