package dev.convoy.server.store;

import com.google.protobuf.InvalidProtocolBufferException;
import dev.convoy.model.proto.BootStamp;
import dev.convoy.model.proto.ClusterInfo;
import dev.convoy.model.proto.Command;
import dev.convoy.protocol.controller.leadership.Boots;
import dev.convoy.protocol.store.ObjectKey;
import dev.convoy.server.metadata.client.MetadataService;
import dev.convoy.storage.object.ObjectStore;
import java.io.IOException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps the cluster's latest boot in the object store, as a {@link BootStamp} in protobuf encoding.
 * A cluster that finds a boot there which it does not remember was restored. Not thread-safe.
 */
final class BootMarker {
  private static final Logger LOGGER = LoggerFactory.getLogger(BootMarker.class);
  private static final int MAX_BYTES = 1_024;

  private final MetadataService metadata;
  private final ObjectStore store;
  private BootStamp storedBoot = BootStamp.getDefaultInstance();

  BootMarker(MetadataService metadata, ObjectStore store) {
    this.metadata = metadata;
    this.store = store;
  }

  /** Checks and replaces the stored boot, once for each boot of the cluster. Blocks. */
  void recordBoot() throws IOException {
    ClusterInfo cluster = metadata.getState().cluster();
    BootStamp boot = Boots.createStamp(cluster.getUuid(), cluster.getBoot());
    // No backup predates the first boot.
    if (boot.getCount() == 0 || cluster.getBoot().getFirst() || boot.equals(storedBoot)) {
      return;
    }
    String key = formatKey(cluster);
    BootStamp previous = readBoot(store, key);
    if (Boots.isForgotten(cluster.getUuid(), cluster.getBoot(), previous)) {
      // This node's state may be outdated, so the controller compares again.
      metadata.submit(Command.newBuilder().setCheckBoot(previous).build()).join();
    } else {
      store.putObject(key, boot.toByteArray());
      storedBoot = boot;
    }
  }

  /** Returns whether the store holds a boot that {@link #recordBoot} will take for a restore. */
  static boolean hasForgottenBoot(ObjectStore store, ClusterInfo cluster) throws IOException {
    return Boots.isForgotten(
        cluster.getUuid(), cluster.getBoot(), readBoot(store, formatKey(cluster)));
  }

  /** Undoes the write of a copy of the cluster, which the next boot would take for a lost one. */
  static void replaceRejectedBoot(ObjectStore store, ClusterInfo cluster, long rejectedBootId)
      throws IOException {
    String key = formatKey(cluster);
    BootStamp stored = readBoot(store, key);
    if (stored.getCount() > 0 && stored.getId() == rejectedBootId) {
      store.putObject(key, Boots.createStamp(cluster.getUuid(), cluster.getBoot()).toByteArray());
    }
  }

  private static String formatKey(ClusterInfo cluster) {
    return ObjectKey.formatClusterDirectory(cluster) + "boot-" + cluster.getUuid();
  }

  private static BootStamp readBoot(ObjectStore store, String key) throws IOException {
    byte[] content = store.getObject(key, MAX_BYTES);
    try {
      return content == null ? BootStamp.getDefaultInstance() : BootStamp.parseFrom(content);
    } catch (InvalidProtocolBufferException corruption) {
      LOGGER.warn("replacing the unreadable object [{}]", key, corruption);
      return BootStamp.getDefaultInstance();
    }
  }
}
