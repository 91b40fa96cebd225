package dev.convoy.server.read.local;

import dev.convoy.model.ByteReader;
import dev.convoy.model.ByteWriter;
import dev.convoy.model.ClusterState;
import dev.convoy.model.ConvoyException;
import dev.convoy.model.CorruptDataException;
import dev.convoy.model.ShardId;
import dev.convoy.model.proto.IndexInfo;
import dev.convoy.server.http.RestRequest;
import java.time.Duration;
import java.util.Base64;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;

/**
 * The nodes that hold one pinned snapshot of each shard. Its text form is the {@code pit_id}, so
 * any node can coordinate a search of it.
 */
public record PointInTime(UUID id, Map<ShardId, String> nodesByShard) {
  private static final int VERSION = 1;

  public static PointInTime parse(String text) {
    try {
      return readFrom(new ByteReader(Base64.getUrlDecoder().decode(text)));
    } catch (IllegalArgumentException | CorruptDataException malformed) {
      throw ConvoyException.illegalArgument("invalid point in time id: " + malformed.getMessage());
    }
  }

  public static PointInTime readFrom(ByteReader input) {
    if (input.readByte() != VERSION) {
      throw new CorruptDataException("unknown version");
    }
    UUID id = Pin.readFrom(input).id();
    Map<ShardId, String> nodesByShard = new LinkedHashMap<>();
    for (int remaining = input.readCount(); remaining > 0; remaining--) {
      nodesByShard.put(input.readShardId(), input.readString());
    }
    return new PointInTime(id, nodesByShard);
  }

  public void writeTo(ByteWriter output) {
    output.writeByte(VERSION);
    new Pin(id, Duration.ZERO).writeTo(output);
    output.writeVarLong(nodesByShard.size());
    nodesByShard.forEach(
        (shardId, node) -> {
          output.writeShardId(shardId);
          output.writeString(node);
        });
  }

  /** Returns the indices of the shards, apart from those that have been deleted. */
  public List<IndexInfo> listExistingIndices(ClusterState state) {
    return listIndexUuids().stream().map(state::findIndex).filter(Objects::nonNull).toList();
  }

  List<Long> listIndexUuids() {
    return nodesByShard.keySet().stream().map(ShardId::indexUuid).distinct().toList();
  }

  /** Throws a 403 unless the caller may read every index that still exists. */
  public void checkAccess(ClusterState state, RestRequest request) {
    listExistingIndices(state)
        .forEach(index -> request.checkAccess(ClusterState.getAccessName(index)));
  }

  public List<ShardId> listExistingShards(ClusterState state) {
    return nodesByShard.keySet().stream()
        .filter(shardId -> state.findIndex(shardId.indexUuid()) != null)
        .toList();
  }

  @Override
  public String toString() {
    var output = new ByteWriter(Long.SIZE);
    writeTo(output);
    return Base64.getUrlEncoder().withoutPadding().encodeToString(output.toByteArray());
  }
}
