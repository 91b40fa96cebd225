package dev.convoy.server.read.local;

import dev.convoy.model.ClusterState;
import dev.convoy.model.ShardId;
import dev.convoy.model.proto.MetadataDelta;
import dev.convoy.model.proto.ShardPlacement;
import dev.convoy.server.metadata.client.MetadataService;
import java.util.Arrays;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.stream.Stream;
import org.apache.lucene.internal.hppc.BitMixer;

/**
 * Tells a cache whether one stream has changed, at a cost that does not depend on the stream's
 * size. Streams whose names collide count as one, which only repeats work. Thread-safe.
 */
public final class StreamChanges implements MetadataService.Listener {
  private static final int SLOT_COUNT = 4_096;
  private static final int INDEX_SLOT_COUNT = 65_536;

  private final AtomicLongArray changeVersions = new AtomicLongArray(SLOT_COUNT);
  private final AtomicLongArray indexChangeVersions = new AtomicLongArray(INDEX_SLOT_COUNT);
  private final AtomicLong[] copyChangeCounts = new AtomicLong[SLOT_COUNT];
  private volatile ClusterState processedState = ClusterState.EMPTY;

  public StreamChanges() {
    Arrays.setAll(copyChangeCounts, _ -> new AtomicLong());
  }

  /**
   * Returns true only if the indices of {@code stream}, and the nodes of their copies, are the same
   * in {@code state} as in the state of {@code version}.
   */
  public boolean isUnchanged(String stream, long version, ClusterState state) {
    return isUnchanged(changeVersions, getSlot(stream), version, state);
  }

  /** Like {@link #isUnchanged(String, long, ClusterState)}, for one index. */
  public boolean isIndexUnchanged(long indexUuid, long version, ClusterState state) {
    return isUnchanged(indexChangeVersions, getIndexSlot(indexUuid), version, state);
  }

  private boolean isUnchanged(
      AtomicLongArray versions, int slot, long version, ClusterState state) {
    // As an early listener, this lacks a state only before its first call or after a failed one.
    return version == state.version()
        || (processedState.version() >= Math.max(version, state.version())
            && versions.get(slot) <= Math.min(version, state.version()));
  }

  /** Returns the counter of every {@link IdleWatch} on this node's copies of {@code stream}. */
  AtomicLong getCopyChangeCount(String stream) {
    return copyChangeCounts[getSlot(stream)];
  }

  @Override
  public void onStateChanged(ClusterState state, MetadataDelta delta) {
    ClusterState previous = processedState;
    Set<String> streams = new HashSet<>(delta.getRemovedStreamsList());
    delta.getStreamsList().forEach(stream -> streams.add(stream.getName()));
    Set<Long> uuids = new HashSet<>(delta.getRemovedIndicesList());
    delta.getIndicesList().forEach(index -> uuids.add(index.getUuid()));
    for (ShardPlacement placement : delta.getShardsList()) {
      ShardPlacement before = previous.shards().get(ShardId.fromKey(placement.getKey()));
      if (before == null
          || !before.getLearnersList().equals(placement.getLearnersList())
          || !Preference.listCopies(before).equals(Preference.listCopies(placement))) {
        uuids.add(placement.getKey().getIndexUuid());
      }
    }
    for (long uuid : uuids) {
      indexChangeVersions.set(getIndexSlot(uuid), state.version());
      Stream.of(previous, state)
          .flatMap(version -> Stream.ofNullable(version.indices().get(uuid)))
          .forEach(index -> streams.add(index.getStream()));
    }
    streams.forEach(stream -> changeVersions.set(getSlot(stream), state.version()));
    processedState = state;
  }

  private static int getIndexSlot(long indexUuid) {
    return BitMixer.mix32(Long.hashCode(indexUuid)) & (INDEX_SLOT_COUNT - 1);
  }

  private static int getSlot(String stream) {
    return BitMixer.mix32(stream.hashCode()) & (SLOT_COUNT - 1);
  }
}
