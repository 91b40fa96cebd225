package dev.convoy.index.search.common;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import org.apache.lucene.util.IOUtils;
import org.jspecify.annotations.Nullable;

/**
 * Runs numbered parts of a search on the calling thread and on idle cores. A <em>slice</em> is the
 * subset of the parts that one thread takes, in ascending order.
 */
public final class Slices<S extends Slices.Slice> {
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
