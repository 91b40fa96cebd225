package dev.convoy.index.search.common;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntConsumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.apache.lucene.util.IOUtils;
import org.jspecify.annotations.Nullable;

/**
 * Runs numbered parts of a search on the calling thread and on idle cores. A <em>slice</em> is the
 * subset of the parts that one thread takes, in ascending order.
 */
public final class Slices<S extends Slices.Slice> {
  /** A shorter loop reads no clock. */
  private static final int MIN_LOOP_COUNT = 16;

  private static final int MAX_TASK_COUNT = 64;

  private final int partCount;
  private final Supplier<S> sliceFactory;
  private final IdleCores cores;
  private final AtomicInteger nextPart = new AtomicInteger();

  // Guarded by this.
  private final List<S> finishedSlices = new ArrayList<>();
  private int runningCount;
  private boolean isClosed;
  private @Nullable Throwable failure;

  /** The state of one thread. */
  public interface Slice {
    void runPart(int part) throws IOException;

    /** Follows the slice's last part, on the same thread. */
    default void finishSlice() throws IOException {}
  }

  private Slices(int partCount, Supplier<S> sliceFactory, IdleCores cores) {
    this.partCount = partCount;
    this.sliceFactory = sliceFactory;
    this.cores = cores;
  }

  /**
   * Runs each part once, and returns the slices of the other threads. No thread runs a part after
   * this method has returned or thrown.
   *
   * @param ownSlice runs on the calling thread
   * @param sliceFactory called on each other thread that gets a part
   */
  public static <S extends Slice> List<S> runParts(
      int partCount, int maxSliceCount, S ownSlice, Supplier<S> sliceFactory, IdleCores cores)
      throws IOException {
    var slices = new Slices<>(partCount, sliceFactory, cores);
    try {
      int sliceCount = 1;
      while (sliceCount < Math.min(maxSliceCount, partCount)
          && cores.tryStartTask(slices::runOtherSlice)) {
        sliceCount++;
      }
      for (int part = slices.takePart(); part >= 0; part = slices.takePart()) {
        ownSlice.runPart(part);
      }
      ownSlice.finishSlice();
    } finally {
      slices.awaitOtherSlices();
    }
    return slices.listFinishedSlices();
  }

  /**
   * Calls {@code body} for each index below {@code count}. If the first calls predict a long time,
   * the others run on idle cores too, in any order.
   */
  public static void runLoop(int count, IdleCores cores, IntConsumer body) {
    long startNanos = count < MIN_LOOP_COUNT ? 0 : System.nanoTime();
    for (int index = 0; index < count; index++) {
      int remainingCount = count - index;
      if (index % MIN_LOOP_COUNT == MIN_LOOP_COUNT / 4
          && remainingCount > MIN_LOOP_COUNT / 2
          && count >= MIN_LOOP_COUNT) {
        int taskCount =
            countTasks((System.nanoTime() - startNanos) / index * remainingCount, cores);
        if (taskCount > 1) {
          int first = index;
          int partCount = (int) Math.min(remainingCount, 4L * taskCount);
          Slice slice =
              part ->
                  IntStream.range(
                          (int) (first + (long) remainingCount * part / partCount),
                          (int) (first + remainingCount * (part + 1L) / partCount))
                      .forEach(body);
          try {
            var _ = runParts(partCount, taskCount, slice, () -> slice, cores);
          } catch (IOException failure) {
            throw new UncheckedIOException(failure);
          }
          return;
        }
      }
      body.accept(index);
    }
  }

  /** Returns among how many threads work of {@code nanos} is worth dividing now. */
  public static int countTasks(long nanos, IdleCores cores) {
    int count = Math.clamp(nanos / Math.max(1, cores.getMinTaskNanos()), 1, MAX_TASK_COUNT);
    return count > 2 && cores.hasIdleCore() ? count : 1;
  }

  private int takePart() {
    int part = nextPart.getAndIncrement();
    return part < partCount ? part : -1;
  }

  private void runOtherSlice() {
    if (!tryRegisterSlice()) {
      return;
    }
    S slice = null;
    Throwable error = null;
    try {
      for (int part = takePart(); part >= 0; part = cores.isOversubscribed() ? -1 : takePart()) {
        slice = slice == null ? sliceFactory.get() : slice;
        slice.runPart(part);
      }
      if (slice != null) {
        slice.finishSlice();
      }
    } catch (Throwable thrown) {
      nextPart.set(partCount);
      error = thrown;
    }
    unregisterSlice(slice, error);
  }

  private synchronized boolean tryRegisterSlice() {
    runningCount += isClosed ? 0 : 1;
    return !isClosed;
  }

  private synchronized void unregisterSlice(@Nullable S slice, @Nullable Throwable error) {
    if (slice != null) {
      finishedSlices.add(slice);
    }
    failure = failure == null ? error : failure;
    runningCount--;
    notifyAll();
  }

  /** Ignores interrupts, because the caller may unmap the files that the slices read. */
  private synchronized void awaitOtherSlices() {
    nextPart.set(partCount);
    isClosed = true;
    boolean isInterrupted = false;
    while (runningCount > 0) {
      try {
        wait();
      } catch (InterruptedException _) {
        isInterrupted = true;
      }
    }
    if (isInterrupted) {
      Thread.currentThread().interrupt();
    }
  }

  private synchronized List<S> listFinishedSlices() throws IOException {
    if (failure != null) {
      throw IOUtils.rethrowAlways(failure);
    }
    return finishedSlices;
  }
}
