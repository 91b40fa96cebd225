package dev.convoy.simulation;

import static dev.convoy.simulation.Scheduler.MILLISECOND;
import static dev.convoy.simulation.Scheduler.SECOND;

import dev.convoy.model.ClusterState;
import dev.convoy.model.RunningTime;
import dev.convoy.model.proto.Command;
import dev.convoy.model.proto.CommandBatch;
import dev.convoy.model.proto.IndexInfo;
import dev.convoy.model.proto.MetadataDelta;
import dev.convoy.model.proto.Resource;
import dev.convoy.model.proto.Rollover;
import dev.convoy.model.proto.StreamInfo;
import dev.convoy.protocol.controller.leadership.Leadership;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BooleanSupplier;

/**
 * Rolls over a stream whose generations expire, sends {@link PolicyCommands} to every leader, and
 * checks the deletions against true time. These streams and indices get no writes.
 */
final class RetentionWorkload {
  static final String STREAM = "expiring";

  private static final int MAX_GENERATION_COUNT = 4;

  /** The wall-clock time tells two leaders' rollovers of one index apart. */
  private record RolloverKey(long indexUuid, long wallMillis) {
    static RolloverKey of(IndexInfo index) {
      return new RolloverKey(index.getUuid(), index.getRolledOverMillis());
    }
  }

  private record Step(String cluster, long version) {}

  private final World world;
  private final Set<Step> stepsWithCommands = new HashSet<>();
  private final Map<RolloverKey, Long> rolloverNanos = new HashMap<>();
  private final Map<Long, Long> creationNanos = new HashMap<>();
  private final RetentionChecker checker = new RetentionChecker();
  private long retentionMillis;

  RetentionWorkload(World world) {
    this.world = world;
  }

  /** Creates the stream, and rolls it over at random times while {@code isActive} holds. */
  void startStream(Region leader, BooleanSupplier isActive) {
    retentionMillis = world.scheduler.random.nextLong(1_000, 25_000);
    CommandBatch.Builder setup = CommandBatch.newBuilder();
    setup
        .addCommandsBuilder()
        .getPutResourceBuilder()
        .setKind(Resource.Kind.LIFECYCLE_POLICY)
        .setName(STREAM)
        .setJson(
            """
            {"policy": {"phases": {"hot": {"actions": {"rollover": {"max_age": "1h"}}},
              "delete": {"min_age": "%dms", "actions": {"delete": {}}}}}}
            """
                .formatted(retentionMillis));
    setup
        .addCommandsBuilder()
        .getPutResourceBuilder()
        .setKind(Resource.Kind.INDEX_TEMPLATE)
        .setName(STREAM)
        .setJson(
            """
            {"index_patterns": "%s", "data_stream": {},
             "template": {"settings": {"lifecycle.name": "%s"}}}
            """
                .formatted(STREAM, STREAM));
    setup.addCommandsBuilder().setCreateStream(STREAM);
    leader.submitCommand(Command.newBuilder().setBatch(setup));
    scheduleRollover(isActive);
  }

  /** Sends {@link PolicyCommands} at random times while {@code isActive} holds. */
  void startPolicyChanges(BooleanSupplier isActive) {
    var commands = new PolicyCommands(world.scheduler.random.split());
    CatalogWorkload.scheduleTasks(world, isActive, process -> runCommand(process, commands));
  }

  /**
   * Call it at the moment at which a controller takes {@code delta}, before its commit.
   *
   * @param mirroredStates the states within {@code delta} that end a step. Mirroring may shorten
   *     the retention of a followed index, and a promotion or an unfollow in the same delta may
   *     not.
   * @param nowNanos the true time of the transactions of {@code delta}, before any stall
   */
  void checkDelta(
      ClusterState previous,
      List<ClusterState> mirroredStates,
      MetadataDelta delta,
      long nowNanos) {
    for (IndexInfo index : delta.getIndicesList()) {
      creationNanos.putIfAbsent(index.getUuid(), nowNanos);
      if (RunningTime.isRolledOver(index)) {
        rolloverNanos.putIfAbsent(RolloverKey.of(index), nowNanos);
      }
    }
    if (world.scenario.changesPolicies()
        && delta.getIndicesCount() + delta.getResourcesCount() > 0) {
      ClusterState before = previous.omitDeletedIndices();
      for (ClusterState mirrored : mirroredStates) {
        ClusterState after = mirrored.omitDeletedIndices();
        checkStep(before, after);
        before = after;
      }
      checkStep(before, previous.apply(delta).omitDeletedIndices());
    }
    for (IndexInfo index : previous.listIndicesDeletedBy(delta)) {
      if (index.hasFollow()) {
        continue;
      }
      if (index.getStream().equals(STREAM)) {
        checkAge(previous, index, retentionMillis, nowNanos);
      } else if (ClusterState.getAccessName(index).startsWith(PolicyCommands.PREFIX)) {
        checkAge(previous, index, checker.computeMinAgeMillis(previous, index), nowNanos);
      }
    }
  }

  /** Call it after the disks of {@code region} were replaced. */
  void recordReplacement(Region region) {
    checker.recordReplacement(region.name, region.getState().version());
  }

  /** Describes a generation that has yet to be deleted. */
  Optional<String> findRetainedGeneration() {
    return Optional.ofNullable(world.findLeader().getState().streams().get(STREAM))
        .filter(stream -> stream.getIndexUuidsCount() > 1)
        .map(stream -> "retention leaves the generations " + stream.getIndexUuidsList());
  }

  private void checkStep(ClusterState before, ClusterState after) {
    List<ClusterState> others =
        world.regions.stream().map(region -> region.getState().omitDeletedIndices()).toList();
    if (!stepsWithCommands.contains(new Step(after.cluster().getName(), after.version()))) {
      RetentionChecker.checkNoDeletionStarts(before, after, others);
    }
    checker.checkStep(before, after, others);
  }

  private void checkAge(ClusterState state, IndexInfo index, long minAgeMillis, long nowNanos) {
    world.countEvent("lifecycle deletions");
    long startNanos =
        index.getStream().isEmpty()
            ? creationNanos.getOrDefault(index.getUuid(), nowNanos)
            : rolloverNanos.getOrDefault(RolloverKey.of(index), nowNanos);
    // Running time is rounded down to milliseconds in each cluster that an index has passed.
    long ageMillis = (nowNanos - startNanos) / MILLISECOND;
    Invariant.NO_EARLY_DELETION.check(
        ageMillis + World.REGION_NAMES.size() >= minAgeMillis,
        () ->
            "%s deletes %s after %d of %d ms"
                .formatted(state.cluster().getName(), index.getName(), ageMillis, minAgeMillis));
  }

  private void runCommand(ControllerProcess process, PolicyCommands commands) {
    ClusterState before = process.controller.getState();
    if (before.indices().isEmpty()
        || !Leadership.isLeader(before.cluster())
        || !world.catalogs.changes.isChecked(before.cluster())) {
      return;
    }
    Command command = commands.sampleCommand(before);
    if (checker.tryCommand(process.controller, command, process.loop.getWallTimeMillis())) {
      stepsWithCommands.add(
          new Step(before.cluster().getName(), process.controller.getState().version()));
      world.countEvent("policy changes");
      world.scheduler.trace(process.loop.host, () -> "runs " + PolicyCommands.format(command));
    }
  }

  private void scheduleRollover(BooleanSupplier isActive) {
    world.scheduler.schedule(
        world.scheduler.sampleNanos(SECOND / 2, 10 * SECOND),
        () -> {
          Region leader = world.findLeader();
          StreamInfo stream = leader.getState().streams().get(STREAM);
          if (isActive.getAsBoolean()
              && stream != null
              && stream.getIndexUuidsCount() < MAX_GENERATION_COUNT) {
            leader.submitCommand(
                Command.newBuilder().setRollover(Rollover.newBuilder().setStream(STREAM)));
          }
          scheduleRollover(isActive);
        });
  }
}
