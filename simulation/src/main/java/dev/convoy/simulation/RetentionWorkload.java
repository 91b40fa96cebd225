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
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.function.BooleanSupplier;

/**
 * Rolls over a stream whose generations expire, and checks their deletions against true time. The
 * stream gets no writes.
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

  private final World world;
  private final Map<RolloverKey, Long> rolloverNanos = new HashMap<>();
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

  /** Call it at the moment at which a controller takes {@code delta}, before its commit. */
  void checkDelta(ClusterState previous, MetadataDelta delta) {
    long nowNanos = world.scheduler.getNowNanos();
    for (IndexInfo index : delta.getIndicesList()) {
      if (RunningTime.isRolledOver(index)) {
        rolloverNanos.putIfAbsent(RolloverKey.of(index), nowNanos);
      }
    }
    for (long uuid : delta.getRemovedIndicesList()) {
      IndexInfo index = previous.indices().get(uuid);
      if (index != null && index.getStream().equals(STREAM) && !index.hasFollow()) {
        world.countEvent("lifecycle deletions");
        // Running time is rounded down to milliseconds in each cluster that an index has passed.
        long ageMillis =
            (nowNanos - rolloverNanos.getOrDefault(RolloverKey.of(index), nowNanos)) / MILLISECOND;
        Invariant.NO_EARLY_DELETION.check(
            ageMillis + World.REGION_NAMES.size() >= retentionMillis,
            () ->
                "%s deletes %s after %d of %d ms"
                    .formatted(
                        previous.cluster().getName(), index.getName(), ageMillis, retentionMillis));
      }
    }
  }

  /** Describes a generation that has yet to be deleted. */
  Optional<String> findRetainedGeneration() {
    return Optional.ofNullable(world.findLeader().getState().streams().get(STREAM))
        .filter(stream -> stream.getIndexUuidsCount() > 1)
        .map(stream -> "retention leaves the generations " + stream.getIndexUuidsList());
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
