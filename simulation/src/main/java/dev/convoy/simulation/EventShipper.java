package dev.convoy.simulation;

import static java.util.Objects.requireNonNull;

import dev.convoy.model.Branch;
import dev.convoy.model.ConvoyException;
import dev.convoy.model.ErrorCode;
import dev.convoy.model.Json;
import dev.convoy.model.RetryWindow;
import dev.convoy.model.ShardId;
import dev.convoy.model.WriteItem;
import dev.convoy.model.WriteResult;
import dev.convoy.model.proto.Command;
import dev.convoy.model.proto.Rollover;
import dev.convoy.model.proto.StreamInfo;
import dev.convoy.protocol.controller.leadership.Leadership;
import dev.convoy.protocol.write.BulkItem;
import dev.convoy.protocol.write.CoordinatorState;
import java.nio.charset.StandardCharsets;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.WeakHashMap;

/**
 * A client that sends events through coordinators, retries those with ids and replays old ones. It
 * checks that a leader commits each event at most once, and none that it refused.
 */
final class EventShipper {
  private static final long EVENT_INTERVAL_MILLIS = 60_000;

  /** Enough for some generations to leave the retry window. */
  private static final int FAST_ROLLOVER_COUNT = RetryWindow.MAX_ROLLOVER_COUNT + 4;

  private static final int MAX_RETRIED_EVENTS = 4;

  private final World world;
  private final Map<NodeProcess, CoordinatorState> coordinators = new WeakHashMap<>();
  private final List<Event> eventsWithIds = new ArrayList<>();
  private final IdentityHashMap<byte[], Event> eventsBySource = new IdentityHashMap<>();
  private final Deque<Event> unconfirmedEvents = new ArrayDeque<>();
  private int remainingRolloverCount;
  private boolean sendsIdsInBursts;

  private static final class Event {
    final String stream;
    final WriteItem write;
    final List<LoggedCopy> copies = new ArrayList<>();
    boolean wasRefused;

    Event(String stream, WriteItem write) {
      this.stream = stream;
      this.write = write;
    }
  }

  private record LoggedCopy(ShardId shardId, History log) {}

  EventShipper(World world) {
    this.world = world;
    remainingRolloverCount = world.scheduler.sampleBoolean(0.15) ? FAST_ROLLOVER_COUNT : 0;
  }

  static OptionalLong findMillis(byte[] source) {
    return Json.MAPPER.readTree(source).path(SimulatedRecord.TIMESTAMP_FIELD).longValueOpt();
  }

  /** May send one bulk to a node of each region, and less often to a follower. */
  void sendEvents() {
    Scheduler scheduler = world.scheduler;
    if (world.scenario.streamCount() == 0 || scheduler.sampleBoolean(0.5)) {
      return;
    }
    for (Region region : world.regions) {
      if (Leadership.isLeader(region.getState().cluster())) {
        scheduler.sampleElement(region.machines).execute(this::sendBulk);
        StreamInfo stream = region.getState().streams().get("stream-0");
        if (stream != null
            && world.faultsStarted
            && remainingRolloverCount > 0
            && scheduler.sampleBoolean(0.3)) {
          remainingRolloverCount--;
          region.submitCommand(
              Command.newBuilder()
                  .setRollover(
                      Rollover.newBuilder()
                          .setStream(stream.getName())
                          .setExpectedWriteIndex(stream.getIndexUuidsList().getLast())));
        }
      } else if (scheduler.sampleBoolean(0.25)) {
        scheduler.sampleElement(region.machines).execute(this::sendBulk);
      }
    }
  }

  /** From now on, sends events with ids only for 3 s of every 23 s. */
  void limitIdsToBursts() {
    sendsIdsInBursts = true;
  }

  CoordinatorState getCoordinator(NodeProcess node) {
    return coordinators.computeIfAbsent(
        node, _ -> new CoordinatorState(node.machine.host.name, world.scheduler.random));
  }

  void recordLogged(WriteItem item, ShardId shardId, History log) {
    getEvent(item).copies.add(new LoggedCopy(shardId, log));
  }

  /** Copies in different branches are left to the merge, and to the {@link DocumentChecker}. */
  void checkEvent(WriteItem item) {
    Event event = getEvent(item);
    List<Branch> branches =
        event.copies.stream()
            .filter(copy -> world.histories.isCommitted(copy.shardId, copy.log))
            .map(copy -> copy.log.branch)
            .toList();
    Invariant.EVENTS_ARE_STORED_ONCE.check(
        event.wasRefused ? branches.isEmpty() : Set.copyOf(branches).size() == branches.size(),
        () ->
            "the %s event %s is committed in %s"
                .formatted(
                    event.wasRefused ? "refused" : "retried",
                    new String(item.buffer(), StandardCharsets.UTF_8),
                    event.copies));
  }

  private void sendBulk(NodeProcess node) {
    if (!node.getState().nodes().containsKey(node.machine.host.name)) {
      return;
    }
    List<BulkItem> items = new ArrayList<>();
    for (int count = world.scheduler.random.nextInt(1, 5); items.size() < count; ) {
      Event event = sampleEvent();
      items.add(new BulkItem(event.stream, event.write));
    }
    new SimulatedForwarder(node).writeItems(items, () -> items.forEach(this::handleResult));
  }

  private Event sampleEvent() {
    SplittableRandom random = world.scheduler.random;
    boolean omitsId =
        sendsIdsInBursts && world.scheduler.getNowNanos() / Scheduler.SECOND % 23 >= 3;
    int kind = omitsId ? 3 : random.nextInt(5);
    if (kind == 0 && !unconfirmedEvents.isEmpty()) {
      return unconfirmedEvents.removeFirst();
    }
    if (kind <= 2 && !eventsWithIds.isEmpty()) {
      // A recent event may still be in flight.
      int maxAge = kind == 2 ? eventsWithIds.size() : Math.min(3, eventsWithIds.size());
      return eventsWithIds.get(eventsWithIds.size() - 1 - random.nextInt(maxAge));
    }
    int number = eventsBySource.size() + 1;
    byte[] source =
        "{\"%s\":%d}"
            .formatted(SimulatedRecord.TIMESTAMP_FIELD, number * EVENT_INTERVAL_MILLIS)
            .getBytes(StandardCharsets.UTF_8);
    String id = kind == 3 ? null : "shipped-" + number;
    var event =
        new Event(
            "stream-" + random.nextInt(world.scenario.streamCount()),
            new WriteItem(
                WriteItem.Type.CREATE,
                id,
                WriteItem.UNCONDITIONAL,
                WriteItem.UNCONDITIONAL,
                source,
                0,
                source.length));
    eventsBySource.put(source, event);
    if (id != null) {
      eventsWithIds.add(event);
    }
    return event;
  }

  private void handleResult(BulkItem item) {
    Event event = getEvent(item.getWrite());
    if (!(item.getResult() instanceof WriteResult.Failure(ConvoyException error))) {
      world.countEvent("shipped events");
    } else if (error.hasCode(ErrorCode.VERSION_CONFLICT)) {
      world.countEvent("refused replays");
    } else if (event.write.id() == null) {
      event.wasRefused = !error.isServerFailure();
    } else if (unconfirmedEvents.size() < MAX_RETRIED_EVENTS) {
      unconfirmedEvents.add(event);
    }
    checkEvent(event.write);
  }

  private Event getEvent(WriteItem item) {
    return requireNonNull(eventsBySource.get(item.buffer()));
  }
}
