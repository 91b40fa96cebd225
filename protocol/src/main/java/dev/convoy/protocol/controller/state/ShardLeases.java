package dev.convoy.protocol.controller.state;

import dev.convoy.model.Quantities;
import dev.convoy.model.proto.IndexInfo;
import dev.convoy.model.proto.RetentionLease;
import dev.convoy.model.proto.ShardPlacement;
import dev.convoy.protocol.controller.settings.IndexSettings;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;

/** The retention leases in a shard's placement, and their period. */
public final class ShardLeases {
  private static final String DEFAULT_LEASE_PERIOD = "12h";

  private ShardLeases() {}

  /**
   * Gives {@code shard} one lease for each cluster, ordered by UUID. That of {@code preferred}
   * replaces that of {@code others}.
   */
  public static ShardPlacement.Builder mergeLeases(
      ShardPlacement.Builder shard, List<RetentionLease> preferred, List<RetentionLease> others) {
    Map<String, RetentionLease> leasesByUuid = new TreeMap<>();
    Stream.concat(preferred.stream(), others.stream())
        .forEach(lease -> leasesByUuid.putIfAbsent(lease.getClusterUuid(), lease));
    return shard.clearLeases().addAllLeases(leasesByUuid.values());
  }

  /** Returns how long the history of {@code index} is kept for a follower that does not fetch. */
  public static long getLeasePeriodMillis(IndexInfo index) {
    String period = index.getSettingsOrDefault(IndexSettings.LEASE_PERIOD, DEFAULT_LEASE_PERIOD);
    return Quantities.parseStoredDuration(IndexSettings.LEASE_PERIOD, period).toMillis();
  }
}
