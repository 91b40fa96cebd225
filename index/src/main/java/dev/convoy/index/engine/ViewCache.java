package dev.convoy.index.engine;

import dev.convoy.index.ShardSnapshot;
import dev.convoy.index.engine.tail.TailIndexer;
import dev.convoy.model.ShardId;
import java.util.Objects;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The newest view of one scope. Taking a snapshot of it needs no lock.
 *
 * <p>No indexer may get ahead of a capture that is still being turned into a view. A thread
 * therefore holds this object's monitor from capturing a tail until it is indexed, unless it is the
 * applying thread and the cached view satisfies all others.
 */
final class ViewCache {
  private final ShardId shardId;
  private final ShardId sourceId;
  private final LongSupplier erasedEnd;
  private final TailIndexer.Scope scope;
  private final Object replacementLock = new Object();
  private volatile @Nullable ShardView view;
  private volatile long indexedCost;

  /** The flush that holds this object's monitor. */
  volatile @Nullable Thread flushingThread;

  /** Increases when the shard's segments change. */
  private long version;

  /** Holds one reference to each segment of {@code state}. */
  record Capture(ShardCapture state, long appliedCost, long version) {}

  ViewCache(ShardId shardId, ShardId sourceId, LongSupplier erasedEnd, TailIndexer.Scope scope) {
    this.erasedEnd = erasedEnd;
    this.shardId = shardId;
    this.sourceId = sourceId;
    this.scope = scope;
  }

  /** Returns a snapshot of the cached view, or null unless that reaches {@code minEnd}. */
  @Nullable ShardSnapshot findSnapshot(long minEnd) {
    for (ShardView current = view; current != null && current.getEnd() >= minEnd; current = view) {
      ShardSnapshot snapshot = current.tryOpenSnapshot();
      if (snapshot != null) {
        return snapshot;
      }
    }
    return null;
  }

  /**
   * Returns whether a search or a pin holds the view. Unloading would then free nothing, and the
   * next search would map the files again.
   */
  boolean isInUse() {
    ShardView current = view;
    return current != null && current.isShared();
  }

  boolean needsColumns() {
    return scope == TailIndexer.Scope.ALL_FIELDS;
  }

  boolean hasView() {
    return view != null;
  }

  /** Called under the engine's state lock. */
  Capture captureState(LoadedShard shard, long appliedCost) {
    ShardCapture state = shard.captureState();
    state.retainFiles();
    return new Capture(state, appliedCost, version);
  }

  /** Indexes the captured tails, and caches the view unless its segments were replaced. */
  ShardSnapshot createSnapshot(Capture capture) {
    ShardView created;
    try {
      created = capture.state.createView(shardId, sourceId, erasedEnd, scope);
    } catch (RuntimeException failure) {
      capture.state.releaseFiles();
      throw failure;
    }
    ShardSnapshot snapshot = Objects.requireNonNull(created.tryOpenSnapshot());
    synchronized (replacementLock) {
      indexedCost = capture.appliedCost;
      if (capture.version == version) {
        replaceView(created);
      } else {
        created.release();
      }
    }
    return snapshot;
  }

  /** Returns the applied cost of the newest indexed capture. */
  long getIndexedCost() {
    return indexedCost;
  }

  /** Called under the engine's state lock. */
  void invalidateView() {
    synchronized (replacementLock) {
      version++;
      replaceView(null);
    }
  }

  private void replaceView(@Nullable ShardView replacement) {
    ShardView previous = view;
    view = replacement;
    if (previous != null) {
      previous.release();
    }
  }
}
