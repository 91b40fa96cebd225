package dev.convoy.server.store;

import dev.convoy.model.ClusterState;
import dev.convoy.model.proto.BootPosition;
import dev.convoy.model.proto.BootStamp;
import dev.convoy.model.proto.ClusterInfo;
import dev.convoy.model.proto.Command;
import dev.convoy.model.proto.StoreCommand;
import dev.convoy.protocol.controller.leadership.BootPositions;
import dev.convoy.protocol.store.ObjectKey;
import dev.convoy.storage.object.ObjectStore;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.ReentrantLock;
import java.util.zip.CRC32C;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps the {@link BootPositions} in the object store, one per boot and node. Thread-safe. */
final class PositionMarker {
  private static final Logger LOGGER = LoggerFactory.getLogger(PositionMarker.class);
  private static final int MAX_BYTES = 1_024;
  private static final int OBJECT_BYTES = 2 * Long.BYTES + Integer.BYTES;

  private final String nodeName;
  private final StoreControl control;
  private final ObjectStore store;
  private final ReentrantLock lock = new ReentrantLock();

  private final AtomicLong startedAdvanceCount = new AtomicLong();

  /** The highest number of an advance whose position is stored. The first has the number 1. */
  private final AtomicLong lastStoredAdvance = new AtomicLong();

  /** Guarded by {@link #lock}. */
  private long storedVersion;

  PositionMarker(String nodeName, StoreControl control, ObjectStore store) {
    this.nodeName = nodeName;
    this.control = control;
    this.store = store;
  }

  long getAdvanceCount() {
    return startedAdvanceCount.get();
  }

  /**
   * Ensures that a position is stored that no backup has reached which was taken before {@link
   * #getAdvanceCount} returned {@code advanceCount}. Queued uploads thus share one. Blocks.
   */
  void advancePosition(long advanceCount) throws IOException, InterruptedException {
    if (lastStoredAdvance.get() <= advanceCount
        && BootPositions.isMaintained(control.getState().cluster())) {
      long number = startedAdvanceCount.incrementAndGet();
      TransferPool.waitForResult(
          control.submitLocally(
              Command.newBuilder().setStore(StoreCommand.newBuilder().setAdvanceVersion(true))));
      storePosition();
      lastStoredAdvance.accumulateAndGet(number, Math::max);
    }
  }

  /** Stores the position of this node's state, unless a concurrent call has done so. Blocks. */
  void storePosition() throws IOException, InterruptedException {
    long requiredVersion = control.getState().version();
    lock.lockInterruptibly();
    try {
      ClusterState state = control.getState();
      if (storedVersion < requiredVersion && BootPositions.isMaintained(state.cluster())) {
        BootPosition position = BootPositions.getPosition(state);
        store.putObject(
            formatPrefix(state.cluster(), position.getBootId()) + nodeName,
            encodePosition(position.getBootId(), position.getVersion()));
        storedVersion = state.version();
      }
    } finally {
      lock.unlock();
    }
  }

  /** Hands the controller the highest stored position of each boot that it awaits. Blocks. */
  void checkEndedBoots() throws IOException, InterruptedException {
    ClusterInfo cluster = control.getState().cluster();
    for (BootPosition end : cluster.getBoot().getUncheckedEndsList()) {
      long maxVersion = 0;
      for (Map.Entry<String, Long> object :
          store.listObjects(formatPrefix(cluster, end.getBootId())).entrySet()) {
        maxVersion =
            Math.max(maxVersion, readVersion(object.getKey(), object.getValue(), end.getBootId()));
      }
      if (maxVersion > end.getVersion()) {
        LOGGER.warn(
            "the cluster was restored: its object store knows state version {} of a boot that the"
                + " controllers know only up to version {}",
            maxVersion,
            end.getVersion());
      }
      BootStamp.Builder stamp =
          BootStamp.newBuilder().setStoredPosition(end.toBuilder().setVersion(maxVersion));
      TransferPool.waitForResult(control.submitLocally(Command.newBuilder().setCheckBoot(stamp)));
    }
  }

  /** Returns 0 for a missing or corrupt object. */
  private long readVersion(String key, long listedBytes, long bootId) throws IOException {
    byte[] content = store.getObject(key, MAX_BYTES);
    if (content == null) {
      return 0;
    }
    if (listedBytes == OBJECT_BYTES && content.length != OBJECT_BYTES) {
      throw new IOException(
          "the store has returned %d bytes for [%s], which has %d"
              .formatted(content.length, key, listedBytes));
    }
    long version = content.length == OBJECT_BYTES ? ByteBuffer.wrap(content).getLong() : 0;
    if (!Arrays.equals(content, encodePosition(bootId, version))) {
      LOGGER.warn("ignoring the corrupt object [{}]", key);
      return 0;
    }
    return version;
  }

  /** The checksum keeps a corrupt version from passing for evidence. */
  private static byte[] encodePosition(long bootId, long version) {
    ByteBuffer buffer = ByteBuffer.allocate(OBJECT_BYTES).putLong(version).putLong(bootId);
    var checksum = new CRC32C();
    checksum.update(buffer.array(), 0, buffer.position());
    return buffer.putInt((int) checksum.getValue()).array();
  }

  private static String formatPrefix(ClusterInfo cluster, long bootId) {
    return ObjectKey.formatClusterDirectory(cluster) + "boot-position-%016x-".formatted(bootId);
  }
}
