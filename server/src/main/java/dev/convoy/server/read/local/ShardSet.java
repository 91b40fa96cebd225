package dev.convoy.server.read.local;

import dev.convoy.model.ByteReader;
import dev.convoy.model.ByteWriter;
import dev.convoy.model.CorruptDataException;
import dev.convoy.model.ShardId;
import java.util.BitSet;
import java.util.List;

/**
 * Some shards of a {@link ShardList}, which a search routes, sends, checks and fails over as one
 * unit, at one bit per shard. Any copy may answer for them, from any checkpoint.
 *
 * @param positions must not be modified
 */
public record ShardSet(ShardList list, BitSet positions) {
  /** Reads the result of {@link #writePositions}. */
  public static ShardSet readPositions(ShardList list, ByteReader input) {
    BitSet positions = BitSet.valueOf(input.readByteArray());
    if (positions.isEmpty() || positions.length() > list.targets.size()) {
      throw new CorruptDataException(
          "a set with the length %d does not fit a list of %d shards"
              .formatted(positions.length(), list.targets.size()));
    }
    return new ShardSet(list, positions);
  }

  public void writePositions(ByteWriter output) {
    output.writeByteArray(positions.toByteArray());
  }

  public boolean isEmpty() {
    return positions.isEmpty();
  }

  public int countShards() {
    return positions.cardinality();
  }

  public boolean contains(ShardId shardId) {
    int position = list.findPosition(shardId);
    return position >= 0 && positions.get(position);
  }

  /** The set must not be empty. */
  public ShardTarget getNewestTarget() {
    return list.targets.get(positions.nextSetBit(0));
  }

  /** Returns the shards, newest first, at a cost per shard. */
  public List<ShardTarget> listTargets() {
    return positions.stream().mapToObj(list.targets::get).toList();
  }

  public ShardSet retainPositions(BitSet retained) {
    var result = (BitSet) positions.clone();
    result.and(retained);
    return new ShardSet(list, result);
  }

  public ShardSet removePositions(BitSet removed) {
    var result = (BitSet) positions.clone();
    result.andNot(removed);
    return new ShardSet(list, result);
  }

  public ShardSet addPositions(BitSet added) {
    var result = (BitSet) positions.clone();
    result.or(added);
    return new ShardSet(list, result);
  }

  /** Returns the set of this shard alone, which is empty unless this set contains it. */
  public ShardSet retainShard(ShardId shardId) {
    var result = new BitSet();
    if (contains(shardId)) {
      result.set(list.findPosition(shardId));
    }
    return new ShardSet(list, result);
  }

  public ShardSet removeShard(ShardId shardId) {
    return contains(shardId) ? removePositions(retainShard(shardId).positions) : this;
  }

  /** Returns a list of exactly these shards, for a node that cannot read positions. */
  public ShardList toList() {
    return list.getSublist(positions);
  }
}
