package dev.convoy.server.shard;

import static java.util.Objects.requireNonNull;

import dev.convoy.model.ClusterState;
import dev.convoy.model.ShardId;
import dev.convoy.model.proto.IndexInfo;
import dev.convoy.protocol.replication.CopyHealth;
import dev.convoy.protocol.replication.DamagedCopy;
import dev.convoy.protocol.replication.message.ReplicationEvent;
import dev.convoy.server.metadata.client.MetadataService;
import dev.convoy.server.monitor.MonitorRegistry;
import java.util.EnumMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.slf4j.event.Level;

/** Logs and counts the protocol's events, and shows damaged copies in health and metrics. */
final class ReplicationMonitor {
  private static final Logger LOGGER = LoggerFactory.getLogger(ReplicationMonitor.class);
  private static final int MAX_DESCRIBED_COPIES = 10;

  private final MetadataService metadata;
  private final Map<ReplicationEvent.Type, LongAdder> eventCounts =
      new EnumMap<>(ReplicationEvent.Type.class);
  private volatile List<DamagedCopy> damagedCopies = List.of();

  ReplicationMonitor(MonitorRegistry registry, MetadataService metadata) {
    this.metadata = metadata;
    for (ReplicationEvent.Type type : ReplicationEvent.Type.values()) {
      var count = new LongAdder();
      eventCounts.put(type, count);
      registry.addCounter("convoy.replication.events", count::sum, "type", formatName(type));
    }
    for (CopyHealth health : CopyHealth.values()) {
      registry.addGauge(
          "convoy.damaged.copies", () -> listCopies(health).size(), "state", formatName(health));
    }
    registry.addHealthCheck("degraded_copies", () -> describeCopies(CopyHealth.DEGRADED));
    registry.addHealthCheck("replaceable_copies", () -> describeCopies(CopyHealth.REPLACEABLE));
    registry.addCriticalHealthCheck(
        "quarantined_copies", () -> describeCopies(CopyHealth.QUARANTINED));
  }

  void setDamagedCopies(List<DamagedCopy> copies) {
    damagedCopies = copies;
  }

  void recordEvent(ReplicationEvent event) {
    requireNonNull(eventCounts.get(event.type())).increment();
    Level level =
        switch (event.type()) {
          case DAMAGE, QUARANTINE, INVARIANT_VIOLATION -> Level.ERROR;
          case REBUILD_FAILURE -> Level.WARN;
          case ELECTION, NOMINATION, RESIGNATION, TRUNCATION, ABSTENTION, REBUILD, REPAIR ->
              Level.INFO;
        };
    LOGGER
        .atLevel(level)
        .log(
            "{} of {} in term {}: {}",
            formatName(event.type()),
            describeShard(event.shardId()),
            event.term(),
            event.detail());
  }

  /** Omits the retained copies of deleted indices, which no request reads or repairs. */
  private List<DamagedCopy> listCopies(CopyHealth health) {
    return damagedCopies.stream()
        .filter(copy -> copy.health() == health && !isIndexDeleted(copy.shardId()))
        .toList();
  }

  private boolean isIndexDeleted(ShardId shardId) {
    IndexInfo index = metadata.getState().indices().get(shardId.indexUuid());
    return index != null && ClusterState.isDeleted(index);
  }

  private @Nullable String describeCopies(CopyHealth health) {
    List<DamagedCopy> copies = listCopies(health);
    if (copies.isEmpty()) {
      return null;
    }
    String consequence =
        switch (health) {
          case DEGRADED -> "shards whose only copy is partly unreadable";
          case REPLACEABLE -> "damaged copies that are being replaced";
          case QUARANTINED -> "shards that are unavailable until POST /{index}/_repair succeeds";
        };
    return copies.stream()
        .limit(MAX_DESCRIBED_COPIES)
        .map(copy -> describeShard(copy.shardId()) + ": " + copy.cause())
        .collect(Collectors.joining("; ", consequence + " (" + copies.size() + "): ", ""));
  }

  private String describeShard(ShardId shardId) {
    IndexInfo index = metadata.getState().indices().get(shardId.indexUuid());
    return index == null
        ? "shard " + shardId
        : "shard [%s][%d] (%s)".formatted(index.getName(), shardId.shard(), shardId);
  }

  private static String formatName(Enum<?> value) {
    return value.name().toLowerCase(Locale.ROOT);
  }
}
