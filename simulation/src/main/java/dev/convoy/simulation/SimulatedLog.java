package dev.convoy.simulation;

import static dev.convoy.simulation.Scheduler.MILLISECOND;

import java.util.ArrayList;
import java.util.List;
import java.util.function.LongConsumer;

/** A write-ahead log with group commit. Frames reach the {@link Disk} when an fsync completes. */
final class SimulatedLog {
  private final Scheduler scheduler;
  private final Machine machine;
  private final EventLoop loop;
  private final LongConsumer durableListener;
  private final List<byte[]> unsyncedFrames = new ArrayList<>();
  private long lastTicket;
  private long durableTicket;

  SimulatedLog(Scheduler scheduler, Machine machine, EventLoop loop, LongConsumer durableListener) {
    this.scheduler = scheduler;
    this.machine = machine;
    this.loop = loop;
    this.durableListener = durableListener;
  }

  long getLastTicket() {
    return lastTicket;
  }

  long getDurableTicket() {
    return durableTicket;
  }

  void append(byte[] frame, long ticket) {
    lastTicket = ticket;
    unsyncedFrames.add(frame);
    if (unsyncedFrames.size() == 1) {
      startSync();
    }
  }

  /** Deletes the frames before a durable one. Tickets are consecutive. */
  void deleteBefore(long ticket) {
    List<byte[]> frames = machine.disk.logFrames;
    frames.subList(0, frames.size() - 1 - (int) (durableTicket - ticket)).clear();
  }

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
    long ticket = lastTicket;
    loop.schedule(
        scheduler.sampleNanos(MILLISECOND / 2, 20 * MILLISECOND) + machine.diskDelayNanos,
        () -> {
          persistFrames(frameCount);
          durableTicket = ticket;
          if (!unsyncedFrames.isEmpty()) {
            startSync();
          }
          durableListener.accept(ticket);
        });
  }

  private void persistFrames(int frameCount) {
    machine.disk.logFrames.addAll(unsyncedFrames.subList(0, frameCount));
    unsyncedFrames.subList(0, frameCount).clear();
  }
}
