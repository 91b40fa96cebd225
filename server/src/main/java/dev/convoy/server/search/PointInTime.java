package dev.convoy.server.search;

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
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.UUID;

/**
 * The nodes that hold one pinned snapshot of each shard. Its text form is the {@code pit_id}, so
 * any node can coordinate a search of it.
 */
record PointInTime(UUID id, Map<ShardId, String> nodesByShard) {
  private static final int VERSION = 1;

  static PointInTime parse(String text) {
    try {
      return readFrom(new ByteReader(Base64.getUrlDecoder().decode(text)));
    } catch (IllegalArgumentException | CorruptDataException malformed) {
      throw ConvoyException.illegalArgument("invalid point in time id: " + malformed.getMessage());
    }
  }

  static PointInTime readFrom(ByteReader input) {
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

  void writeTo(ByteWriter output) {
    output.writeByte(VERSION);
    new Pin(id, Duration.ZERO).writeTo(output);
    output.writeVarLong(nodesByShard.size());
    nodesByShard.forEach(
        (shardId, node) -> {
          output.writeShardId(shardId);
          output.writeString(node);
        });
  }

  /** Returns the shards, after checking that they still exist and that the caller may read them. */
  Collection<ShardId> authorizeShards(ClusterState state, RestRequest request) {
    for (ShardId shardId : nodesByShard.keySet()) {
      IndexInfo index = state.indices().get(shardId.indexUuid());
      if (index == null) {
        throw ConvoyException.indexNotFound(ShardId.formatUuid(shardId.indexUuid()));
      }
      request.checkAccess(ClusterState.getAccessName(index));
    }
    return nodesByShard.keySet();
  }

  @Override
  public String toString() {
    var output = new ByteWriter(Long.SIZE);
    writeTo(output);
    return Base64.getUrlEncoder().withoutPadding().encodeToString(output.toByteArray());
  }
}
