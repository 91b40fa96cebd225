package dev.convoy.simulation;

import dev.convoy.model.ClusterState;
import dev.convoy.model.proto.ClusterInfo;
import dev.convoy.model.proto.Command;
import dev.convoy.model.proto.CommandBatch;
import dev.convoy.model.proto.MetadataDelta;
import dev.convoy.model.proto.Resource;
import dev.convoy.protocol.controller.Controller;
import dev.convoy.protocol.controller.following.CatalogExport;
import dev.convoy.protocol.controller.following.CatalogMirror;
import dev.convoy.protocol.controller.leadership.Incarnations;
import dev.convoy.protocol.controller.leadership.Leadership;
import dev.convoy.protocol.controller.leadership.MemberReports;
import dev.convoy.protocol.controller.leadership.RoleChanges;
import dev.convoy.protocol.controller.merge.CatalogAdoption;
import dev.convoy.protocol.controller.merge.CatalogChanges;
import dev.convoy.protocol.controller.merge.CatalogMarks;
import dev.convoy.protocol.controller.state.Transaction;
import java.io.PrintStream;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Runs only the catalogs of three clusters without a group, whose followers follow some names and
 * keep local streams, indices, templates and policies under the others. Any cluster takes {@link
 * PolicyCommands}, and is promoted, reports and mirrors, in random order. No such step may fail.
 */
public final class CatalogSimulation {
  private static final int STEP_COUNT = 150;
  private static final long NOW_MILLIS = 1_800_000_000_000L;

  final List<Controller> clusters;

  private final SplittableRandom random;
  private final @Nullable PrintStream traceOutput;
  private final PolicyCommands commands;
  private final RetentionChecker checker = new RetentionChecker();
  private final boolean unfollows;
  private long epoch = 1;

  CatalogSimulation(long seed, boolean unfollows, @Nullable PrintStream traceOutput) {
    this.unfollows = unfollows;
    random = new SplittableRandom(seed);
    this.traceOutput = traceOutput;
    commands = new PolicyCommands(random.split());
    clusters =
        World.REGION_NAMES.stream()
            .map(name -> createCluster(name, "*-0", random.split()))
            .toList();
  }

  /** Runs one seed. */
  public static Simulation.Result runSeed(long seed, @Nullable PrintStream traceOutput) {
    return runSteps(seed, false, traceOutput);
  }

  /** Runs one seed in which users also send {@link FollowerCommands}. */
  public static Simulation.Result runLocalSeed(long seed, @Nullable PrintStream traceOutput) {
    return runSteps(seed, true, traceOutput);
  }

  private static Simulation.Result runSteps(
      long seed, boolean unfollows, @Nullable PrintStream traceOutput) {
    var simulation = new CatalogSimulation(seed, unfollows, traceOutput);
    String failure =
        Simulation.findFailure(
            () -> {
              for (int step = 0; step < STEP_COUNT; step++) {
                simulation.runRandomStep();
              }
            },
            traceOutput);
    return new Simulation.Result(seed, failure, Map.of("region promotions", simulation.epoch - 1));
  }

  /** Every cluster but home follows the names that match {@code pattern}. */
  static Controller createCluster(String name, String pattern, SplittableRandom random) {
    Controller cluster = SimulatedMappings.createController(name, ClusterState.EMPTY, random);
    cluster.update(NOW_MILLIS, transaction -> Incarnations.beginAbove(transaction, 0));
    CommandBatch.Builder setup = CommandBatch.newBuilder();
    setup
        .addCommandsBuilder()
        .getRegisterNodeBuilder()
        .getNodeBuilder()
        .setName(name)
        .setHoldsData(true);
    for (String remote : World.REGION_NAMES) {
      if (!remote.equals(name)) {
        setup
            .addCommandsBuilder()
            .getUpdateClusterSettingsBuilder()
            .putUpdated("cluster.remote." + remote + ".seeds", remote + ":9300");
      }
    }
    if (!name.equals(World.REGION_NAMES.getFirst())) {
      setup
          .addCommandsBuilder()
          .getPutResourceBuilder()
          .setKind(Resource.Kind.AUTO_FOLLOW_PATTERN)
          .setName(FollowerCommands.PATTERN_NAME)
          .setJson(
              "{\"remote_cluster\": \"home\", \"leader_index_patterns\": [\"%s\"]}"
                  .formatted(pattern));
    }
    cluster.execute(Command.newBuilder().setBatch(setup).build(), NOW_MILLIS);
    return cluster;
  }

  private void runRandomStep() {
    Controller cluster = clusters.get(random.nextInt(clusters.size()));
    Controller other = clusters.get(random.nextInt(clusters.size()));
    ClusterInfo info = cluster.getState().cluster();
    int choice = random.nextInt(unfollows ? 26 : 20);
    if (choice < 12 || choice >= 22) {
      Command command =
          choice < 12
              ? commands.sampleCommand(cluster.getState())
              : commands.sampleFollowerCommand(cluster.getState());
      if (command != null && tryCommand(cluster, command)) {
        trace(cluster, "runs " + PolicyCommands.format(command));
      }
    } else if (choice == 12 && !Leadership.isJoining(info)) {
      promoteCluster(cluster);
    } else if (Leadership.isLeader(info)
        && !other.equals(cluster)
        && other.getState().cluster().getEpoch() <= info.getEpoch()) {
      exchangeCatalogs(cluster, other);
    }
  }

  boolean tryCommand(Controller cluster, Command command) {
    return checker.tryCommand(cluster, command, NOW_MILLIS);
  }

  void promoteCluster(Controller cluster) {
    epoch++;
    runStep(
        cluster,
        "is promoted",
        transaction -> {
          Leadership.promote(transaction, epoch, Leadership.Handover.NONE);
          CatalogChanges.recordExistingResources(transaction);
        });
  }

  /** Runs the steps of {@code CatalogPoller}, until a partition ends them at a random point. */
  void exchangeCatalogs(Controller leader, Controller member) {
    ClusterInfo info = leader.getState().cluster();
    String name = member.getState().cluster().getName();
    boolean wasLeader = Leadership.isLeader(member.getState().cluster());
    runStep(
        member,
        "follows " + info.getName(),
        transaction -> {
          transaction.updateCluster(
              cluster -> cluster.getCatalogBuilder().setLineage(info.getCatalog().getLineage()));
          if (transaction.getCluster().getEpoch() < info.getEpoch()) {
            Leadership.followLeader(transaction, info.getEpoch(), info.getName());
          }
          RoleChanges.applyBatch(transaction);
        });
    ClusterState reported = member.getState();
    ClusterState unmerged = leader.getState();
    if (info.getFailover().getUnadoptedClustersList().contains(name)
        || !CatalogMarks.coversReader(
            info.getCatalog(), name, reported.cluster().getCatalog().getSeenVersionsMap())) {
      runStep(
          leader,
          "merges the changes of " + name,
          transaction -> {
            MemberReports.requestReport(transaction, name);
            CatalogAdoption.applyChanges(
                transaction,
                CatalogExport.exportChanges(reported, info.getCatalog().getSeenVersionsMap()));
            RoleChanges.applyBatch(transaction);
          });
      if (isInterrupted()) {
        return;
      }
      runStep(
          leader,
          "merges the catalog of " + name,
          transaction -> CatalogAdoption.apply(transaction, export(reported, info.getName())));
      if (wasLeader) {
        RetentionChecker.checkUnitedCopies(
            unmerged.omitDeletedIndices(), reported.omitDeletedIndices(), leader.getState());
      }
    }
    // As in CatalogPoll.revealsTail, a leader that has deferred the adoption refuses the poll.
    if (!isInterrupted()
        && CatalogMarks.coversReader(
            leader.getState().cluster().getCatalog(),
            name,
            reported.cluster().getCatalog().getSeenVersionsMap())) {
      leader.update(NOW_MILLIS, RoleChanges::applyBatch);
      MetadataDelta update = export(leader.getState(), name);
      runStep(member, "mirrors", transaction -> CatalogMirror.apply(transaction, update));
      RetentionChecker.checkMirroring(reported.omitDeletedIndices(), member.getState());
    }
  }

  private boolean isInterrupted() {
    return random.nextInt(5) == 0;
  }

  private void runStep(Controller cluster, String description, Consumer<Transaction> change) {
    ClusterState before = cluster.getState().omitDeletedIndices();
    cluster.update(NOW_MILLIS, change);
    trace(cluster, description);
    ClusterState after = cluster.getState().omitDeletedIndices();
    List<ClusterState> others =
        clusters.stream()
            .filter(other -> !other.equals(cluster))
            .map(other -> other.getState().omitDeletedIndices())
            .toList();
    RetentionChecker.checkNoDeletionStarts(before, after, others);
    checker.checkStep(before, after, others);
    before.streams().keySet().forEach(stream -> checker.checkLocalStream(before, after, stream));
  }

  private void trace(Controller cluster, String description) {
    if (traceOutput != null) {
      ClusterState state = cluster.getState();
      traceOutput.println(state.cluster().getName() + " " + description);
      traceOutput.println("    " + RetentionChecker.describeRetentions(state));
    }
  }

  static MetadataDelta export(ClusterState state, String reader) {
    return CatalogExport.export(ClusterState.EMPTY, state, state.toSnapshot(), reader);
  }
}
