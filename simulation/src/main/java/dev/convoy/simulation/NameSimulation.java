package dev.convoy.simulation;

import static java.util.Objects.requireNonNull;

import dev.convoy.model.ClusterState;
import dev.convoy.model.ConvoyException;
import dev.convoy.model.proto.BootStamp;
import dev.convoy.model.proto.ClusterInfo;
import dev.convoy.model.proto.Command;
import dev.convoy.model.proto.IndexInfo;
import dev.convoy.model.proto.MetadataDelta;
import dev.convoy.model.proto.ShardPlacement;
import dev.convoy.model.proto.ShardReport;
import dev.convoy.protocol.controller.Controller;
import dev.convoy.protocol.controller.following.CatalogExport;
import dev.convoy.protocol.controller.following.CatalogMirror;
import dev.convoy.protocol.controller.leadership.Completeness;
import dev.convoy.protocol.controller.leadership.EpochProofs;
import dev.convoy.protocol.controller.leadership.Leadership;
import dev.convoy.protocol.controller.leadership.MemberReports;
import dev.convoy.protocol.controller.leadership.Members;
import dev.convoy.protocol.controller.leadership.RoleChanges;
import dev.convoy.protocol.controller.merge.CatalogAdoption;
import dev.convoy.protocol.controller.merge.CatalogChanges;
import dev.convoy.protocol.controller.merge.CatalogMarks;
import dev.convoy.protocol.controller.merge.DeferredJoins;
import dev.convoy.protocol.controller.merge.PendingDeletions;
import dev.convoy.protocol.controller.merge.TailSources;
import dev.convoy.protocol.controller.state.Transaction;
import java.io.PrintStream;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Runs only the catalogs of three clusters without a group, whose users give a few names to
 * aliases, indices and streams, and write to those names on any cluster. Each step of a merge runs
 * by itself, so requests and promotions fall between any two. Documents are only recorded, by
 * {@link NameChecker}.
 */
public final class NameSimulation {
  /** The last one matches a stream template. */
  static final List<String> NAMES = List.of("orders", "depot", "stream-trips");

  static final long NOW_MILLIS = 1_800_000_000_000L;

  private static final int INITIAL_CHANGE_COUNT = 12;
  private static final int STEP_COUNT = 200;
  private static final int CONVERGENCE_ROUND_COUNT = 12;

  final SplittableRandom random;
  final NameChecker checker = new NameChecker();

  private final List<Controller> clusters;
  private final @Nullable PrintStream traceOutput;
  private final Map<String, Long> counters = new TreeMap<>();
  private long epoch = 1;

  private NameSimulation(long seed, @Nullable PrintStream traceOutput) {
    random = new SplittableRandom(seed);
    this.traceOutput = traceOutput;
    String pattern = random.nextInt(4) == 0 ? NameCommands.MEMBER_PREFIX + "*" : "*";
    clusters =
        World.REGION_NAMES.stream()
            .map(name -> CatalogSimulation.createCluster(name, pattern, random.split()))
            .toList();
  }

  /** Runs one seed. */
  public static Simulation.Result runSeed(long seed, @Nullable PrintStream traceOutput) {
    var simulation = new NameSimulation(seed, traceOutput);
    String failure = Simulation.findFailure(simulation::runSteps, traceOutput);
    return new Simulation.Result(seed, failure, simulation.counters);
  }

  Controller getCluster(String name) {
    return clusters.get(World.REGION_NAMES.indexOf(name));
  }

  /**
   * Sends a user's change of {@code name} to {@code cluster}, if that takes itself for the leader.
   */
  void changeName(Controller cluster, String name) {
    ClusterState before = cluster.getState();
    Command command = NameCommands.sampleCommand(random, before, name);
    if (command == null || !Leadership.isLeader(before.cluster())) {
      return;
    }
    try {
      cluster.execute(command, NOW_MILLIS);
    } catch (ConvoyException refusal) {
      checker.checkRefusedCommand(refusal);
      return;
    }
    checker.recordCommand(name, command, before, cluster.getState());
    recordEvent(cluster, "changes of names", PolicyCommands.format(command));
  }

  /** Returns whether {@code follower} now has the current catalog of its leader. */
  boolean mirrorLeader(Controller follower) {
    ClusterInfo info = follower.getState().cluster();
    ClusterState leader = getCluster(info.getLeader()).getState();
    if (!Leadership.isLeader(leader.cluster())
        || leader.cluster().getEpoch() != info.getEpoch()
        || needsReport(leader.cluster(), info)) {
      return false;
    }
    MetadataDelta update = CatalogSimulation.export(leader, info.getName());
    runStep(follower, "mirrored catalogs", transaction -> CatalogMirror.apply(transaction, update));
    checker.copyChoices(leader.cluster().getName(), info.getName());
    return true;
  }

  void recordEvent(Controller cluster, String event, String details) {
    counters.merge(event, 1L, Long::sum);
    if (traceOutput != null) {
      ClusterState state = cluster.getState();
      traceOutput.println("%s: %s %s".formatted(state.cluster().getName(), event, details));
      traceOutput.println("    " + NameChecker.describeNames(state));
    }
  }

  private void runSteps() {
    Controller home = clusters.getFirst();
    home.update(NOW_MILLIS, Completeness::trackLineage);
    home.execute(NameCommands.createStreamTemplate(), NOW_MILLIS);
    if (random.nextBoolean()) {
      // Some conflicts need an alias of which every cluster knows several members.
      for (int change = 0; change < INITIAL_CHANGE_COUNT; change++) {
        NAMES.forEach(name -> changeName(home, name));
      }
    }
    clusters.forEach(member -> advanceExchange(home, member));
    for (int step = 0; step < STEP_COUNT; step++) {
      runRandomStep();
    }
    Controller leader =
        clusters.stream()
            .filter(cluster -> Leadership.isLeader(cluster.getState().cluster()))
            .max(Comparator.comparingLong(cluster -> cluster.getState().cluster().getEpoch()))
            .orElseThrow();
    for (int round = 0; round < CONVERGENCE_ROUND_COUNT; round++) {
      clusters.forEach(member -> advanceExchange(leader, member));
      checkDeletions(leader);
    }
    checker.checkConvergedState(leader.getState());
  }

  private void runRandomStep() {
    Controller cluster = clusters.get(random.nextInt(clusters.size()));
    String name = NAMES.get(random.nextInt(NAMES.size()));
    int choice = random.nextInt(100);
    if (choice < 25) {
      changeName(cluster, name);
    } else if (choice < 55) {
      new NameRequest(this, cluster, name).run();
    } else if (choice < 59) {
      epoch++;
      runStep(
          cluster,
          "region promotions",
          transaction -> {
            Leadership.promote(transaction, epoch, Leadership.Handover.NONE);
            CatalogChanges.recordExistingResources(transaction);
            RoleChanges.finishChange(transaction);
          });
      checker.recordPromotion(cluster.getState());
    } else if (choice < 66) {
      checkDeletions(cluster);
    } else {
      advanceExchange(cluster, clusters.get(random.nextInt(clusters.size())));
    }
  }

  /** Runs the next step of {@code CatalogPoller} between the two clusters. */
  private void advanceExchange(Controller leader, Controller member) {
    ClusterInfo info = leader.getState().cluster();
    if (leader.equals(member)
        || !Leadership.isLeader(info)
        || member.getState().cluster().getEpoch() > info.getEpoch()) {
      return;
    }
    exchangeFailoverMessages(leader, member);
    ClusterState reported = member.getState();
    String name = reported.cluster().getName();
    if (CatalogAdoption.awaitsChanges(leader.getState().cluster(), name)) {
      MetadataDelta changes =
          CatalogExport.exportChanges(reported, info.getCatalog().getSeenVersionsMap());
      runMerge(
          leader,
          reported,
          "merged changes",
          update -> CatalogAdoption.applyChanges(update, changes));
      checker.announceChoices(name, info.getName());
    } else if (needsReport(leader.getState().cluster(), reported.cluster())) {
      runMerge(
          leader,
          reported,
          "merged catalogs",
          transaction -> {
            MemberReports.requestReport(transaction, name);
            if (CatalogAdoption.apply(
                transaction, CatalogSimulation.export(reported, info.getName()))) {
              checker.mergeChoices(name, info.getName());
            }
          });
      recoverTails(leader, name);
    } else {
      leader.update(NOW_MILLIS, transaction -> MemberReports.completeReport(transaction, name));
      mirrorLeader(member);
    }
  }

  private static boolean needsReport(ClusterInfo leader, ClusterInfo member) {
    return leader.getFailover().getUnadoptedClustersList().contains(member.getName())
        || !CatalogMarks.coversReader(
            leader.getCatalog(), member.getName(), member.getCatalog().getSeenVersionsMap());
  }

  /** The member enters the leader's epoch, and the leader learns its UUID and its epochs. */
  private void exchangeFailoverMessages(Controller leader, Controller member) {
    ClusterInfo info = leader.getState().cluster();
    member.update(
        NOW_MILLIS,
        transaction -> {
          transaction.updateCluster(
              cluster -> cluster.getCatalogBuilder().setLineage(info.getCatalog().getLineage()));
          if (transaction.getCluster().getEpoch() < info.getEpoch()) {
            Leadership.followLeader(transaction, info.getEpoch(), info.getName());
          }
          RoleChanges.finishChange(transaction);
        });
    ClusterInfo sender = member.getState().cluster();
    BootStamp boot = BootStamp.newBuilder().setClusterUuid(sender.getUuid()).build();
    leader.update(
        NOW_MILLIS,
        transaction -> {
          Members.updateMember(transaction, sender.getName(), known -> known.setBoot(boot));
          EpochProofs.mergeRecords(transaction, sender.getLeadership().getEpochsList());
        });
  }

  private void recoverTails(Controller leader, String member) {
    for (ShardPlacement shard : leader.getState().shards().values()) {
      if (TailSources.findSource(shard, member) >= 0) {
        long round = TailSources.getRound(leader.getState().cluster(), shard, member);
        reportShard(
            leader, shard, ShardReport.newBuilder().setTailRecovered(member).setReportRound(round));
      }
    }
  }

  /** Stands for the primaries, which look for writes after each merged deletion. */
  private void checkDeletions(Controller cluster) {
    ClusterState state = cluster.getState();
    if (!Leadership.isLeader(state.cluster())) {
      return;
    }
    for (ShardPlacement shard : state.shards().values()) {
      if (PendingDeletions.isCheckDue(state, shard)) {
        IndexInfo index = requireNonNull(state.indices().get(shard.getKey().getIndexUuid()));
        reportShard(
            cluster,
            shard,
            ShardReport.newBuilder()
                .setWrittenAfterDeletion(checker.isWrittenAfterDeletion(index)));
      }
    }
    runMerge(
        cluster,
        state,
        "checks of deletions",
        transaction -> {
          PendingDeletions.deleteChecked(transaction);
          DeferredJoins.startDueJoins(transaction);
        });
  }

  private static void reportShard(
      Controller cluster, ShardPlacement shard, ShardReport.Builder report) {
    Command.Builder command = Command.newBuilder();
    command
        .getReportShardsBuilder()
        .addReports(report.setKey(shard.getKey()).setTerm(shard.getTerm()));
    cluster.execute(command.build(), NOW_MILLIS);
  }

  private void runMerge(
      Controller leader, ClusterState source, String event, Consumer<Transaction> merge) {
    ClusterState before = leader.getState();
    leader.update(NOW_MILLIS, merge);
    leader.takeDelta();
    recordEvent(leader, event, "of " + source.cluster().getName());
    checker.checkMerge(before, leader.getState());
  }

  private void runStep(Controller cluster, String event, Consumer<Transaction> change) {
    cluster.update(NOW_MILLIS, change);
    cluster.takeDelta();
    recordEvent(cluster, event, "");
  }
}
