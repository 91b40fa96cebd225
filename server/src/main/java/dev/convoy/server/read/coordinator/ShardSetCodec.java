package dev.convoy.server.read.coordinator;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.convoy.model.ByteReader;
import dev.convoy.model.ByteWriter;
import dev.convoy.model.CorruptDataException;
import dev.convoy.server.read.local.ShardList;
import dev.convoy.server.read.local.ShardSet;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/**
 * The sets of a request to another node. Each names its {@link ShardList} by id, or lists the
 * shards once the node has answered that it cannot find one. Thread-safe.
 */
public final class ShardSetCodec {
  /** Each rollover replaces a list, and nothing announces that the old one is unused. */
  private static final Duration RETENTION = Duration.ofMinutes(10);

  /** About 100 bytes each, with their {@code IdleShards}. */
  private static final int MAX_SHARD_COUNT = 200_000;

  private final Cache<Long, ShardList> listsById =
      Caffeine.newBuilder()
          .executor(Runnable::run)
          .expireAfterAccess(RETENTION)
          .maximumWeight(MAX_SHARD_COUNT)
          .<Long, ShardList>weigher((_, list) -> list.targets.size())
          .build();

  private final LongFunction<@Nullable ShardList> localLists;

  /** {@code localLists} returns the list of the stream of an index UUID, in this node's state. */
  public ShardSetCodec(LongFunction<@Nullable ShardList> localLists) {
    this.localLists = localLists;
  }

  /** Without {@code usesPositions}, each set is sent as a whole list of its own. */
  public static void writeSets(
      ByteWriter output, List<ShardSet> sets, boolean includesShards, boolean usesPositions) {
    output.writeBoolean(includesShards);
    output.writeVarLong(sets.size());
    for (ShardSet set : sets) {
      ShardList list = usesPositions ? set.list() : set.toList();
      if (includesShards) {
        list.writeShardIds(output);
      } else {
        output.writeLong(list.id);
        if (usesPositions) {
          output.writeLong(list.targets.getFirst().shardId().indexUuid());
        }
      }
      if (usesPositions) {
        set.writePositions(output);
      }
    }
  }

  /** Returns null if an id is unknown. */
  public @Nullable List<ShardSet> readSets(ByteReader input, boolean usesPositions) {
    boolean includesShards = input.readBoolean();
    List<ShardSet> sets = new ArrayList<>();
    for (int remainingCount = input.readCount(); remainingCount > 0; remainingCount--) {
      ShardList list = includesShards ? readList(input) : findList(input, usesPositions);
      if (list == null) {
        return null;
      }
      sets.add(usesPositions ? ShardSet.readPositions(list, input) : list.selectAll());
    }
    return sets;
  }

  private ShardList readList(ByteReader input) {
    ShardList list = ShardList.readShardIds(input);
    if (list.targets.isEmpty()) {
      throw new CorruptDataException("a shard list is empty");
    }
    return listsById.get(list.id, _ -> list);
  }

  private @Nullable ShardList findList(ByteReader input, boolean hasIndexUuid) {
    long id = input.readLong();
    ShardList known = listsById.getIfPresent(id);
    if (!hasIndexUuid) {
      return known;
    }
    long indexUuid = input.readLong();
    ShardList local = known == null ? localLists.apply(indexUuid) : null;
    return local != null && local.id == id ? listsById.get(id, _ -> local) : known;
  }
}
