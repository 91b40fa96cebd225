package dev.convoy.simulation;

import dev.convoy.model.ClusterState;
import dev.convoy.model.freeze.FrozenLogs;
import dev.convoy.model.proto.IndexInfo;
import dev.convoy.model.proto.ShardPlacement;
import dev.convoy.protocol.read.FrozenTimeRanges;
import java.util.Collections;
import java.util.stream.Stream;

/** Checks that a region which has frozen an index holds exactly the recorded logs. */
record FreezeChecker(World world) {
  /** Call it with every committed state of {@code region}. */
  void checkState(Region region, ClusterState previous, ClusterState state) {
    boolean isNewEpoch = previous.cluster().getEpoch() != state.cluster().getEpoch();
    for (IndexInfo index : state.indices().values()) {
      boolean wasFrozen =
          FrozenLogs.isFrozen(
              previous.indices().getOrDefault(index.getUuid(), IndexInfo.getDefaultInstance()));
      if (FrozenLogs.isFrozen(index) && !wasFrozen) {
        world.countEvent(
            index.getHasCompleteRanges()
                ? "freezes with complete ranges"
                : "freezes with other ranges");
        world.countEvent(index.hasFollow() ? "freezes on followers" : "freezes on leaders");
        region.machines.stream()
            .flatMap(machine -> Stream.ofNullable(machine.getProcess()))
            .flatMap(node -> node.copies.values().stream())
            .filter(copy -> copy.shardId.indexUuid() == index.getUuid())
            .forEach(copy -> checkRecords(copy, copy.getApplied()));
      } else if (wasFrozen && !FrozenLogs.isFrozen(index)) {
        boolean hasSource =
            state.listUnfrozenShards().stream()
                .anyMatch(
                    shard ->
                        shard.getKey().getIndexUuid() == index.getUuid()
                            && shard.getTailSourcesCount() > 0);
        world.countEvent(hasSource ? "unfreezes with a tail source" : "unfreezes");
      } else if (wasFrozen && isNewEpoch) {
        world.countEvent("role changes of frozen indices");
      }
    }
  }

  /**
   * Call it when {@code copy} gets the last record of {@code history} as committed. Only the active
   * primary counts, because another copy may still hold a log that the shard has replaced.
   */
  void checkRecords(SimulatedCopy copy, History history) {
    ClusterState state = copy.node.machine.region.getState();
    IndexInfo index = state.indices().get(copy.shardId.indexUuid());
    ShardPlacement placement = state.shards().get(copy.shardId);
    if (index == null
        || placement == null
        || !FrozenLogs.isFrozen(index)
        || !placement.getPrimary().equals(copy.node.machine.host.name)
        || !copy.getStatus().isSettledPrimary(placement.getTerm(), Long.MAX_VALUE)) {
      return;
    }
    long end = FrozenLogs.getLogEnd(index, copy.shardId.shard()).getEnd();
    Invariant.FROZEN_LOGS_STAY.check(
        history.getEnd() <= end,
        () -> "%s has %s, but is frozen at end %d".formatted(copy, history, end));
    var ranges =
        new FrozenTimeRanges(Collections.singletonList(FrozenTimeRanges.findBounds(index)));
    history
        .streamDocuments()
        .map(record -> record.origins().event())
        .filter(event -> event.isPresent())
        .forEach(
            event ->
                Invariant.FROZEN_RANGES_COVER_EVENTS.check(
                    ranges.selectShards(event.timestampMillis(), event.timestampMillis()).get(0),
                    () -> "%s has %s outside %s".formatted(copy, event, index.getTimeRanges())));
  }
}
