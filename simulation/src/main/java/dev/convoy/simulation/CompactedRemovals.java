package dev.convoy.simulation;

import dev.convoy.model.HighWaterMarks;
import dev.convoy.model.ShardId;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Tracks the events that were removed as duplicates, and whose source no disk had when a region's
 * disks were replaced. If the replacement destroys the remaining copy, the event is lost.
 */
final class CompactedRemovals {
  private final List<Removal> removals = new ArrayList<>();
  private final Set<Event> erasedEvents = new HashSet<>();

  private record Event(ShardId shardId, String id, History log) {}

  private record Removal(Event event, History log) {}

  /** Records that {@code removalLog} removes the {@code id} that {@code eventLog} stored. */
  void recordRemoval(ShardId shardId, String id, History eventLog, History removalLog) {
    removals.add(new Removal(new Event(shardId, id, eventLog), removalLog));
  }

  /** Call it after a region's disks were replaced. The new disks can bring a source back. */
  void recordReplacement(List<Region> regions) {
    erasedEvents.clear();
    removals.stream()
        .filter(removal -> regions.stream().noneMatch(region -> holdsSource(region, removal)))
        .forEach(removal -> erasedEvents.add(removal.event));
  }

  boolean isErased(ShardId shardId, String id, History eventLog) {
    return erasedEvents.contains(new Event(shardId, id, eventLog));
  }

  private static boolean holdsSource(Region region, Removal removal) {
    Event event = removal.event;
    HighWaterMarks marks = region.committedMarks.getOrDefault(event.shardId, HighWaterMarks.EMPTY);
    return marks.getEnd(event.log.branch) >= event.log.getEnd()
        && region.machines.stream()
            .noneMatch(machine -> machine.disk.hasCompacted(event.shardId, removal.log));
  }
}
