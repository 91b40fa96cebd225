package dev.convoy.protocol.replication.boot;

import dev.convoy.model.ByteReader;
import dev.convoy.model.ByteWriter;
import dev.convoy.model.ClusterState;
import dev.convoy.model.format.FeatureLevel;
import dev.convoy.model.format.VersionRange;
import dev.convoy.model.proto.Command;
import dev.convoy.model.proto.NodeInfo;
import dev.convoy.model.proto.ShardReports;
import dev.convoy.protocol.replication.ReplicationNode;
import dev.convoy.protocol.replication.log.ChecksummedBytes;
import java.util.HashMap;
import java.util.Map;

/**
 * What a data directory remembers of its latest boot. The layout is in docs/formats-node.md.
 *
 * @param reliableLogEnds empty while the node runs. After a clean shutdown, by copy id, the log end
 *     of each copy that may vote at once.
 */
public record BootRecord(
    String clusterUuid, String nodeName, long sessionId, Map<Long, Long> reliableLogEnds) {
  /** Stands for a missing or corrupt record. */
  public static final BootRecord NONE = new BootRecord("", "", 0, Map.of());

  private static final VersionRange READABLE_VERSIONS =
      new VersionRange("the boot record", 1, FeatureLevel.LATEST.getNumber());

  public static BootRecord decode(byte[] bytes) {
    ByteReader input = ChecksummedBytes.openContent(bytes, READABLE_VERSIONS);
    var record =
        new BootRecord(
            input.readString(), input.readString(), input.readVarLong(), new HashMap<>());
    while (input.remaining() > 0) {
      record.reliableLogEnds.put(input.readVarLong(), input.readVarLong());
    }
    return record;
  }

  /**
   * The version is {@code featureLevel}. Every release reads this file first, so one that lacks the
   * level refuses the directory before it changes any data.
   */
  public byte[] encode(int featureLevel) {
    var output = new ByteWriter(256);
    output.writeByte(featureLevel);
    output.writeString(clusterUuid);
    output.writeString(nodeName);
    output.writeVarLong(sessionId);
    reliableLogEnds.forEach(
        (copyId, logEnd) -> {
          output.writeVarLong(copyId);
          output.writeVarLong(logEnd);
        });
    return ChecksummedBytes.seal(output);
  }

  /** Returns the record of a clean shutdown. The log of {@code node} must be durable. */
  public BootRecord recordShutdown(ReplicationNode node) {
    return new BootRecord(clusterUuid, nodeName, sessionId, node.listReliableCopies());
  }

  /**
   * Returns the command that declares this record durable. Once it has committed, the controllers
   * recognize a disk from before this boot.
   */
  public Command createConfirmation() {
    return Command.newBuilder()
        .setReportShards(ShardReports.newBuilder().setConfirmedSessionId(sessionId))
        .build();
  }

  /** Fails unless this boot is the node's current one in {@code state}. */
  public void checkRegistered(ClusterState state) {
    NodeInfo self = state.nodes().get(nodeName);
    if (self == null || self.getSessionId() != sessionId) {
      throw new IllegalStateException(
          "node [%s] was removed, or another process has registered under its name"
              .formatted(nodeName));
    }
  }

  /** Fails if a node of another name than {@code configuredName} has used the directory. */
  public void checkNodeName(String configuredName) {
    if (sessionId != 0 && !nodeName.equals(configuredName)) {
      throw new IllegalStateException(
          "data_dir belongs to node [%s], but [node_name] is [%s]"
              .formatted(nodeName, configuredName));
    }
  }

  /** Refuses metadata that would make this node delete its copies as unknown. */
  void checkSuccessor(BootRecord next) {
    if (sessionId != 0
        && !(clusterUuid.equals(next.clusterUuid)
            && nodeName.equals(next.nodeName)
            && sessionId < next.sessionId)) {
      throw new IllegalStateException(
          ("data_dir belongs to node [%s] of cluster [%s] at boot %d, but the controllers"
                  + " registered node [%s] of cluster [%s] at boot %d")
              .formatted(
                  nodeName,
                  clusterUuid,
                  sessionId,
                  next.nodeName,
                  next.clusterUuid,
                  next.sessionId));
    }
  }
}
