package dev.convoy.server.read.local;

import dev.convoy.index.search.common.SearchBudget;
import dev.convoy.model.ByteReader;
import dev.convoy.model.ByteWriter;
import dev.convoy.model.ShardId;
import dev.convoy.model.proto.ClusterInfo;
import dev.convoy.model.proto.IndexInfo;
import dev.convoy.protocol.read.Freshness;
import dev.convoy.transport.Action;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;

/**
 * Pins the snapshots that it reads, or none if it fails. A node's result lists its shards.
 *
 * @param catalog the freshness of the catalog that listed the shards, at {@code createdNanos}
 */
public record PinRead(LocalReader node, Pin pin, Freshness catalog, long createdNanos)
    implements ShardRead<PointInTime> {

  public static PinRead create(LocalReader node, Pin pin, ClusterInfo cluster, Freshness catalog) {
    boolean isIncomplete = catalog.incomplete();
    return new PinRead(
        node, pin, new Freshness(catalog.stalenessNanos(), false, isIncomplete), System.nanoTime());
  }

  /** The staleness of an incomplete catalog is sent as its bitwise complement. */
  public static PinRead readFrom(LocalReader node, ByteReader input) {
    Pin pin = Pin.readFrom(input);
    long encoded = input.readVarLong();
    var catalog = new Freshness(encoded < 0 ? ~encoded : encoded, false, encoded < 0);
    return new PinRead(node, pin, catalog, System.nanoTime());
  }

  /** The pinned documents lack those writes also after the live index has been repaired. */
  @Override
  public PinRead markIncomplete() {
    return new PinRead(
        node, pin, new Freshness(catalog.stalenessNanos(), false, true), createdNanos);
  }

  /** The searches of a point in time are not known yet. */
  @Override
  public boolean mayReadPath(IndexInfo index, String path) {
    return true;
  }

  @Override
  public Action getAction() {
    return Action.PIN_SNAPSHOTS;
  }

  @Override
  public void writeTo(ByteWriter output) {
    pin.writeTo(output);
    output.writeVarLong(
        catalog.incomplete() ? ~catalog.stalenessNanos() : catalog.stalenessNanos());
  }

  @Override
  public PointInTime execute(ShardBatches shards, SearchBudget budget) {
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
                      shard.index(),
                      shard.shared(),
                      shard
                          .freshness()
                          .combine(catalog.addAge(System.nanoTime() - createdNanos))))) {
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
