package dev.convoy.server.read.coordinator;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.convoy.index.search.common.WireLists;
import dev.convoy.model.ByteReader;
import dev.convoy.model.ByteWriter;
import dev.convoy.server.read.local.ShardSet;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The sets of a request to another node: their ids, or their shards once the node has answered that
 * it lacks one. The node keeps the sets that it has received. Thread-safe.
 */
public final class ShardSetCodec {
  /** Each rollover replaces a set, and nothing announces that the old one is unused. */
  private static final Duration RETENTION = Duration.ofMinutes(10);

  /** About 100 bytes each, with their {@code IdleShards}. */
  private static final int MAX_SHARD_COUNT = 200_000;

  private final Cache<Long, ShardSet> setsById =
      Caffeine.newBuilder()
          .executor(Runnable::run)
          .expireAfterAccess(RETENTION)
          .maximumWeight(MAX_SHARD_COUNT)
          .<Long, ShardSet>weigher((_, set) -> set.targets.size())
          .build();

  static void writeSets(ByteWriter output, List<ShardSet> sets, boolean includesShards) {
    output.writeBoolean(includesShards);
    WireLists.writeList(
        output,
        sets,
        includesShards ? ShardSet::writeShardIds : (set, _) -> output.writeLong(set.id));
  }

  /** Returns null if an id is unknown. */
  @Nullable List<ShardSet> readSets(ByteReader input) {
    if (input.readBoolean()) {
      return WireLists.readList(input, ShardSet::readShardIds).stream()
          .map(set -> setsById.get(set.id, _ -> set))
          .toList();
    }
    List<ShardSet> sets = new ArrayList<>();
    for (long id : WireLists.readList(input, ByteReader::readLong)) {
      ShardSet set = setsById.getIfPresent(id);
      if (set == null) {
        return null;
      }
      sets.add(set);
    }
    return sets;
  }
}
