package dev.convoy.index.engine;

import dev.convoy.index.PinnedSnapshot;
import dev.convoy.index.RetainedMemory;
import dev.convoy.index.ShardSnapshot;
import dev.convoy.model.LogLineage;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Holds a view without holding its memory tails. When a tail is flushed, the view moves to the new
 * segment and treats the segment's later documents as deleted. Results do not depend on the layout,
 * so a reader sees no change.
 */
final class PinnedView implements PinnedSnapshot {
  private static final int PIN_BYTES = 512;

  /** An entry of {@link #parts}. */
  private static final int PART_BYTES = 32;

  private final RetainedMemory memory;
  private final long historyStart;
  private final LogLineage lineage;
  private @Nullable ShardView view;
  private List<RetainedMemory.Part> parts = List.of();

  /** Takes over one reference to {@code view}. */
  private PinnedView(ShardView view, RetainedMemory memory) {
    this.view = view;
    this.memory = memory;
    this.historyStart = view.getHistoryStart();
    this.lineage = view.getLineage();
  }

  /** Takes over one reference to {@code view}, which it releases if it throws a 429. */
  static PinnedView create(ShardView view, RetainedMemory memory) {
    var pin = new PinnedView(view, memory);
    synchronized (pin) {
      view.listTails().forEach(tail -> tail.addPin(pin));
      pin.updateView();
    }
    return pin;
  }

  @Override
  public long getHistoryStart() {
    return historyStart;
  }

  @Override
  public LogLineage getLineage() {
    return lineage;
  }

  @Override
  public synchronized @Nullable ShardSnapshot tryAcquire() {
    return view == null ? null : view.tryOpenSnapshot();
  }

  /** Called when the engine no longer holds one of the view's tails. Never fails the engine. */
  synchronized void onTailRetired() {
    try {
      updateView();
    } catch (RuntimeException failure) {
      // The pin is closed, which its next reader learns from tryAcquire.
    }
  }

  @Override
  public synchronized void close() {
    if (view != null) {
      view.listTails().forEach(tail -> tail.removePin(this));
      view.release();
      view = null;
      memory.replaceParts(parts, List.of());
      parts = List.of();
    }
  }

  /** Closes this pin if it throws. */
  private void updateView() {
    if (view == null) {
      return;
    }
    try {
      for (ShardView next = view.tryReplaceFlushedTail();
          next != null;
          next = view.tryReplaceFlushedTail()) {
        view.release();
        view = next;
      }
      List<RetainedMemory.Part> newParts = view.listRetainedParts();
      newParts.add(
          new RetainedMemory.Part(new Object(), PIN_BYTES + (long) PART_BYTES * newParts.size()));
      memory.replaceParts(parts, newParts);
      parts = newParts;
    } catch (RuntimeException failure) {
      close();
      throw failure;
    }
  }
}
