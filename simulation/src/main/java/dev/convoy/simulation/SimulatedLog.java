package dev.convoy.simulation;

import static dev.convoy.simulation.Scheduler.MILLISECOND;

import dev.convoy.model.ShardId;
import dev.convoy.protocol.replication.LogRetention;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.LongConsumer;

/** A write-ahead log with group commit. Frames reach the {@link Disk} when an fsync completes. */
final class SimulatedLog implements LogRetention.Host {
  private final Scheduler scheduler;
  private final Machine machine;
  private final EventLoop loop;
  private final LongConsumer durableListener;
  private final List<Frame> unsyncedFrames = new ArrayList<>();
  private final NavigableMap<Long, List<Runnable>> actionsByTicket = new TreeMap<>();
  private long currentSegment;

  private record Frame(long segment, long ticket, byte[] bytes) {}

  SimulatedLog(Scheduler scheduler, Machine machine, EventLoop loop, LongConsumer durableListener) {
    this.scheduler = scheduler;
    this.machine = machine;
    this.loop = loop;
    this.durableListener = durableListener;
    currentSegment =
        machine.disk.logSegments.isEmpty() ? 1 : machine.disk.logSegments.lastKey() + 1;
  }

  int getUnsyncedFrameCount() {
    return unsyncedFrames.size();
  }

  /** Runs {@code action} once the frames appended so far are durable. */
  void runWhenDurable(Runnable action) {
    if (unsyncedFrames.isEmpty()) {
      action.run();
    } else {
      actionsByTicket
          .computeIfAbsent(unsyncedFrames.getLast().ticket, _ -> new ArrayList<>())
          .add(action);
    }
  }

  void append(byte[] frame, long ticket) {
    unsyncedFrames.add(new Frame(currentSegment, ticket, frame));
    if (unsyncedFrames.size() == 1) {
      startSync();
    }
  }

  @Override
  public void startSegment() {
    currentSegment++;
  }

  @Override
  public long getCurrentSegment() {
    return currentSegment;
  }

  @Override
  public void deleteSegmentsBefore(long segment) {
    machine.disk.logSegments.headMap(segment).clear();
  }

  /** Simulated copies flush at random times anyway. */
  @Override
  public void startFlush(ShardId shardId) {}

  /** Unless the shutdown is clean, a random suffix of the unsynced frames is lost. */
  void close(boolean clean) {
    int frameCount =
        clean
            ? unsyncedFrames.size()
            : scheduler.random.nextBoolean()
                ? 0
                : scheduler.random.nextInt(unsyncedFrames.size() + 1);
    persistFrames(frameCount);
  }

  private void startSync() {
    int frameCount = unsyncedFrames.size();
    long ticket = unsyncedFrames.getLast().ticket;
    loop.schedule(
        scheduler.sampleNanos(MILLISECOND / 2, 20 * MILLISECOND) + machine.diskDelayNanos,
        () -> {
          if (machine.diskSpace == Machine.DiskSpace.NONE) {
            loop.schedule(200 * MILLISECOND, this::startSync);
            return;
          }
          persistFrames(frameCount);
          if (!unsyncedFrames.isEmpty()) {
            startSync();
          }
          durableListener.accept(ticket);
          while (!actionsByTicket.isEmpty() && actionsByTicket.firstKey() <= ticket) {
            actionsByTicket.pollFirstEntry().getValue().forEach(Runnable::run);
          }
        });
  }

  private void persistFrames(int frameCount) {
    List<Frame> frames = unsyncedFrames.subList(0, frameCount);
    frames.forEach(
        frame ->
            machine
                .disk
                .logSegments
                .computeIfAbsent(frame.segment, _ -> new ArrayList<>())
                .add(frame.bytes));
    frames.clear();
  }
}
