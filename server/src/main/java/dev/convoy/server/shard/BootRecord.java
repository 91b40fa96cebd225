package dev.convoy.server.shard;

import dev.convoy.model.ByteReader;
import dev.convoy.model.ByteWriter;
import dev.convoy.model.CorruptDataException;
import java.util.HashMap;
import java.util.Map;
import java.util.zip.CRC32C;

/**
 * What a data directory remembers of its latest boot.
 *
 * @param reliableLogEnds empty while the node runs. After a clean shutdown, by copy id, the log end
 *     of each copy that may vote at once.
 */
record BootRecord(
    String clusterUuid, String nodeName, long sessionId, Map<Long, Long> reliableLogEnds) {
  static final BootRecord NONE = new BootRecord("", "", 0, Map.of());

  private static final int FORMAT_VERSION = 1;

  static BootRecord decode(byte[] bytes) {
    int length = bytes.length - Long.BYTES;
    if (length < 1
        || new ByteReader(bytes, length, Long.BYTES).readLong() != computeChecksum(bytes, length)) {
      throw new CorruptDataException("the boot record fails its checksum");
    }
    var input = new ByteReader(bytes, 0, length);
    int version = input.readByte();
    if (version != FORMAT_VERSION) {
      throw new IllegalStateException("unsupported boot record version " + version);
    }
    var record =
        new BootRecord(
            input.readString(), input.readString(), input.readVarLong(), new HashMap<>());
    while (input.remaining() > 0) {
      record.reliableLogEnds.put(input.readVarLong(), input.readVarLong());
    }
    return record;
  }

  byte[] encode() {
    var output = new ByteWriter(256);
    output.writeByte(FORMAT_VERSION);
    output.writeString(clusterUuid);
    output.writeString(nodeName);
    output.writeVarLong(sessionId);
    reliableLogEnds.forEach(
        (copyId, logEnd) -> {
          output.writeVarLong(copyId);
          output.writeVarLong(logEnd);
        });
    output.writeLong(computeChecksum(output.array(), output.length()));
    return output.toByteArray();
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

  private static long computeChecksum(byte[] bytes, int length) {
    var checksum = new CRC32C();
    checksum.update(bytes, 0, length);
    return checksum.getValue();
  }
}
