package dev.convoy.model.format;

import dev.convoy.model.proto.IndexInfo;
import dev.convoy.model.proto.IndexOrigin;
import dev.convoy.model.proto.RetentionLease;
import dev.convoy.model.proto.RetryWindowInfo;
import dev.convoy.model.proto.ShardPlacement;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Makes decoded entries share their equal strings, and drops their empty maps. A node holds an
 * index and a placement for each of several hundred thousand shards.
 */
public final class EntryInterner {
  private EntryInterner() {}

  public static IndexInfo internIndex(IndexInfo.Builder index) {
    Map<String, String> settings = new LinkedHashMap<>(index.getSettingsMap());
    index.clearSettings().setStream(index.getStream().intern());
    settings.forEach((key, value) -> index.putSettings(key.intern(), value.intern()));
    if (index.hasOrigin()) {
      index.setOrigin(internOrigin(index.getOrigin()));
    }
    if (index.hasStreamOrigin()) {
      index.setStreamOrigin(internOrigin(index.getStreamOrigin()));
    }
    if (index.getRetryWindow().equals(RetryWindowInfo.getDefaultInstance())
        && index.hasRetryWindow()) {
      index.setRetryWindow(RetryWindowInfo.getDefaultInstance());
    }
    return buildWithoutEmptyMaps(index);
  }

  public static ShardPlacement internShard(ShardPlacement.Builder shard) {
    List<String> voters = shard.getVotersList().stream().map(String::intern).toList();
    List<RetentionLease> leases =
        shard.getLeasesList().stream()
            .map(lease -> lease.toBuilder().setClusterUuid(lease.getClusterUuid().intern()).build())
            .toList();
    return shard
        .setPrimary(shard.getPrimary().intern())
        .clearVoters()
        .addAllVoters(voters)
        .clearLeases()
        .addAllLeases(leases)
        .build();
  }

  /** A builder that was copied from a message allocates 130 bytes for each empty map. */
  public static IndexInfo buildWithoutEmptyMaps(IndexInfo.Builder index) {
    if (index.getLocalSettingsCount() == 0) {
      index.clearLocalSettings();
    }
    if (index.getOverriddenSettingsCount() == 0) {
      index.clearOverriddenSettings();
    }
    if (index.getDeletedEndsCount() == 0) {
      index.clearDeletedEnds();
    }
    return index.build();
  }

  private static IndexOrigin internOrigin(IndexOrigin origin) {
    return origin.toBuilder().setClusterUuid(origin.getClusterUuid().intern()).build();
  }
}
