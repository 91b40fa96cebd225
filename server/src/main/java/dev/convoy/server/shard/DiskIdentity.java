package dev.convoy.server.shard;

import dev.convoy.model.CorruptDataException;
import dev.convoy.model.format.VersionRange;
import dev.convoy.model.proto.DiskPosition;
import dev.convoy.model.proto.RegisterNode;
import dev.convoy.protocol.replication.boot.BootRecord;
import dev.convoy.server.config.NodeConfig;
import dev.convoy.storage.RecordFile;
import java.io.IOException;
import java.nio.file.Path;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The node, cluster and metadata that a data directory belongs to. */
public record DiskIdentity(BootRecord bootRecord, DiskPosition position) {
  private static final Logger LOGGER = LoggerFactory.getLogger(DiskIdentity.class);
  private static final VersionRange POSITION_VERSIONS = new VersionRange("disk position", 1, 1);

  /**
   * Reads the identity and changes nothing. A corrupt file counts as a missing one. Fails if the
   * directory is another node's, or has a later feature level than this release.
   */
  public static DiskIdentity read(NodeConfig config) throws IOException {
    return read(config.dataDir(), config.nodeName());
  }

  static DiskIdentity read(Path root, String nodeName) throws IOException {
    BootRecord bootRecord = BootRecord.NONE;
    try {
      bootRecord = DataDirectory.readBootRecord(root);
    } catch (CorruptDataException corruption) {
      LOGGER.error("treating the previous shutdown as unclean: {}", corruption.getMessage());
    }
    bootRecord.checkNodeName(nodeName);
    byte[] position = null;
    try {
      position = getPositionFile(root).read();
    } catch (CorruptDataException corruption) {
      LOGGER.error("ignoring the disk's metadata position: {}", corruption.getMessage());
    }
    return new DiskIdentity(
        bootRecord,
        position == null ? DiskPosition.getDefaultInstance() : DiskPosition.parseFrom(position));
  }

  static RecordFile getPositionFile(Path root) {
    return new RecordFile(root.resolve("position"), POSITION_VERSIONS);
  }

  /** Returns the UUID with which the disk's cluster was created, or "" for an empty disk. */
  public String getClusterUuid() {
    return bootRecord.sessionId() != 0
        ? bootRecord.clusterUuid()
        : position.getPosition().getClusterUuid();
  }

  RegisterNode createRegistration() {
    return RegisterNode.newBuilder()
        .setPreviousSessionId(bootRecord.sessionId())
        .setClusterUuid(getClusterUuid())
        .setDiskPosition(position)
        .build();
  }
}
