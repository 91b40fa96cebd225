package dev.convoy.server.search;

import dev.convoy.index.search.common.SearchBudget;
import dev.convoy.model.ByteReader;
import dev.convoy.model.ByteWriter;
import dev.convoy.model.ShardId;
import dev.convoy.protocol.read.Freshness;
import dev.convoy.transport.Action;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;

/**
 * Pins the snapshots that it reads, or none if it fails. A node's result lists its shards.
 *
 * @param catalogStalenessNanos the staleness of the catalog that listed the shards
 */
record PinRead(LocalReader node, Pin pin, long catalogStalenessNanos)
    implements ShardRead<PointInTime> {
  @Override
  public Action getAction() {
    return Action.PIN_SNAPSHOTS;
  }

  @Override
  public void writeTo(ByteWriter output) {
    pin.writeTo(output);
    output.writeVarLong(catalogStalenessNanos);
  }

  @Override
  public PointInTime execute(ShardBatches shards, SearchBudget budget) {
    var catalog = new Freshness(catalogStalenessNanos, false, false);
    Map<ShardId, String> nodesByShard = new LinkedHashMap<>();
    Set<ShardId> addedShards = new HashSet<>();
    try {
      do {
        for (OpenShard shard : shards.getBatch()) {
          ShardId shardId = shard.getSnapshot().getShardId();
          if (node.pins()
              .addShard(
                  pin,
                  new OpenShard(
                      shard.index(), shard.shared(), shard.freshness().combine(catalog)))) {
            addedShards.add(shardId);
          }
          nodesByShard.put(shardId, node.nodeName());
        }
      } while (shards.openNextBatch());
    } catch (RuntimeException failure) {
      node.pins().release(pin.id(), addedShards::contains);
      throw failure;
    }
    return new PointInTime(pin.id(), nodesByShard);
  }

  @Override
  public void writeResult(PointInTime result, ByteWriter output) {
    result.writeTo(output);
  }

  @Override
  public PointInTime readResult(ByteReader input) {
    return PointInTime.readFrom(input);
  }
}
