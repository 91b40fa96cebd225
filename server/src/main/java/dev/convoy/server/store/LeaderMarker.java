package dev.convoy.server.store;

import com.google.protobuf.InvalidProtocolBufferException;
import dev.convoy.model.proto.BootStamp;
import dev.convoy.model.proto.ClusterInfo;
import dev.convoy.model.proto.Command;
import dev.convoy.model.proto.LeaderRecord;
import dev.convoy.protocol.controller.leadership.Boots;
import dev.convoy.protocol.controller.leadership.LeaderRecords;
import dev.convoy.protocol.store.ObjectKey;
import dev.convoy.server.metadata.client.MetadataService;
import dev.convoy.storage.object.ObjectStore;
import java.io.IOException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps the record of {@link LeaderRecords} in the object store. Not thread-safe. */
final class LeaderMarker {
  private static final Logger LOGGER = LoggerFactory.getLogger(LeaderMarker.class);
  private static final int MAX_BYTES = 1 << 20;

  private final MetadataService metadata;
  private final ObjectStore store;
  private LeaderRecord checkedRecord = LeaderRecord.getDefaultInstance();

  LeaderMarker(MetadataService metadata, ObjectStore store) {
    this.metadata = metadata;
    this.store = store;
  }

  /** Hands the stored record to the controller after a boot, and then keeps it current. Blocks. */
  void updateRecord() throws IOException {
    ClusterInfo cluster = metadata.getState().cluster();
    if (!LeaderRecords.isMaintained(cluster)) {
      return;
    }
    LeaderRecord record = LeaderRecords.createRecord(cluster);
    boolean isAwaited = cluster.getBoot().getAwaitsLeaderRecord();
    if (record.equals(checkedRecord) && !isAwaited) {
      return;
    }
    String key = ObjectKey.formatClusterDirectory(cluster) + "boot-leader";
    LeaderRecord stored = readRecord(key);
    if (LeaderRecords.isSuperseded(cluster, stored)) {
      return;
    }
    if (isAwaited
        || (stored.getLineage().equals(record.getLineage())
            && stored.getIncarnation() > record.getIncarnation())) {
      submitRecord(cluster, stored);
      return;
    }
    // A cluster that has never had a member needs no record.
    if (record.getMembersCount() > 0 || !stored.getLineage().isEmpty()) {
      if (!stored.equals(record)) {
        store.putObject(key, record.toByteArray());
      }
      if (!cluster.getLeadership().getHasLeaderRecord()) {
        submitRecord(cluster, record);
      }
    }
    checkedRecord = record;
  }

  private void submitRecord(ClusterInfo cluster, LeaderRecord record) {
    BootStamp stamp = Boots.createStamp(cluster.getUuid(), cluster.getBoot());
    metadata
        .submit(
            Command.newBuilder().setCheckBoot(stamp.toBuilder().setLeaderRecord(record)).build())
        .join();
  }

  private LeaderRecord readRecord(String key) throws IOException {
    byte[] content = store.getObject(key, MAX_BYTES);
    try {
      return content == null ? LeaderRecord.getDefaultInstance() : LeaderRecord.parseFrom(content);
    } catch (InvalidProtocolBufferException corruption) {
      LOGGER.warn("replacing the unreadable object [{}]", key, corruption);
      return LeaderRecord.getDefaultInstance();
    }
  }
}
