package dev.convoy.model;

import dev.convoy.model.format.UnsupportedFormatException;
import dev.convoy.model.format.VersionRange;
import dev.convoy.model.proto.IndexOrigin;
import java.util.ArrayList;
import java.util.Base64;
import java.util.Collection;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * The {@code _checkpoint} of one or more write responses. A copy in any region holds the writes if
 * its high-water marks cover its shard's entry in {@code marks}. See docs/formats-index.md.
 *
 * @param epoch at most the epoch in which any of the writes was logged
 * @param committedEnds the end of each shard's log after the writes. A forked log can reach it with
 *     other operations, and a merged log can hold the writes without reaching it.
 * @param indexOrigins for each branch that created any of the indices, the latest of their origins.
 *     A catalog's marks tell from them whether an absent index was deleted or never arrived.
 * @param hasPositions whether some writes are known by {@code committedEnds} alone, because they
 *     come from a token of version 1
 * @param hasUnmergedDeletes whether some writes deleted events of which a merge could still bring
 *     other copies
 */
public record CheckpointToken(
    long epoch,
    Map<ShardId, Long> committedEnds,
    Map<ShardId, HighWaterMarks> marks,
    List<IndexOrigin> indexOrigins,
    boolean hasPositions,
    boolean hasUnmergedDeletes) {
  /** No cluster is in this epoch, so its token makes a read wait for every acknowledged write. */
  public static final long NO_EPOCH = 0;

  /**
   * No index has this UUID. Its position asks for every acknowledged write, and its marks name the
   * leaders that acknowledged them.
   */
  public static final ShardId ALL_SHARDS = new ShardId(0, 0);

  /** Half the limit of a request line, so that a read can send the token in its URL. */
  private static final int MAX_LENGTH = 64 << 10;

  private static final int POSITIONS_VERSION = 1;
  private static final int MARKS_VERSION = 2;
  private static final int UNMERGED_DELETES_VERSION = 3;
  private static final VersionRange VERSIONS =
      new VersionRange("the token", POSITIONS_VERSION, UNMERGED_DELETES_VERSION);
  private static final int TYPICAL_ENTRY_BYTES = 14;

  /** Creates a token of version 1. */
  public CheckpointToken(long epoch, Map<ShardId, Long> committedEnds) {
    this(epoch, committedEnds, Map.of(), List.of(), !committedEnds.isEmpty());
  }

  /** Creates a token without unmerged deletes. */
  public CheckpointToken(
      long epoch,
      Map<ShardId, Long> committedEnds,
      Map<ShardId, HighWaterMarks> marks,
      List<IndexOrigin> indexOrigins,
      boolean hasPositions) {
    this(epoch, committedEnds, marks, indexOrigins, hasPositions, false);
  }

  /** Parses one token, or several separated by commas. Malformed text fails with status 400. */
  public static CheckpointToken parse(String text) {
    var builder = new Builder(Long.MAX_VALUE);
    try {
      for (String token : text.split(",", -1)) {
        readToken(new ByteReader(Base64.getUrlDecoder().decode(token)), builder);
      }
    } catch (IllegalArgumentException
        | CorruptDataException
        | UnsupportedFormatException malformed) {
      throw ConvoyException.illegalArgument(
          "[min_checkpoint] is not the [_checkpoint] of a write response: "
              + malformed.getMessage());
    }
    return builder.build();
  }

  /** Returns the {@code _checkpoint} of a response's body. */
  public String format() {
    return shorten(toString(), MAX_LENGTH);
  }

  /** Returns {@code text}, which stands for this token, or else a short and stricter token. */
  public String shorten(String text, int maxLength) {
    return text.length() <= maxLength ? text : coverAllWrites().toString();
  }

  /**
   * Returns a token that asks for every write which this one's leaders have acknowledged. A mark
   * from before {@code epoch} is that of an operation which the leader of {@code epoch} held.
   */
  private CheckpointToken coverAllWrites() {
    var builder = new Builder(NO_EPOCH);
    builder.addShard(ALL_SHARDS, null, 0);
    marks.values().stream()
        .flatMap(shardMarks -> shardMarks.getEnds().keySet().stream())
        .filter(branch -> branch.epoch() >= epoch)
        .distinct()
        .forEach(branch -> builder.addShard(ALL_SHARDS, branch, 1));
    if (builder.marks.isEmpty() && epoch != NO_EPOCH) {
      builder.addShard(ALL_SHARDS, new Branch(epoch, 0), 1);
    }
    return builder.build();
  }

  @Override
  public String toString() {
    if (marks.isEmpty()) {
      return formatPositions();
    }
    String text =
        formatToken(
            hasUnmergedDeletes ? UNMERGED_DELETES_VERSION : MARKS_VERSION, this::writeMarks);
    return hasPositions ? text + "," + formatPositions() : text;
  }

  private String formatPositions() {
    return formatToken(POSITIONS_VERSION, output -> writeEnds(committedEnds.entrySet(), output));
  }

  private String formatToken(int version, Consumer<ByteWriter> entryWriter) {
    var output =
        new ByteWriter((committedEnds.size() + indexOrigins.size() + 3) * TYPICAL_ENTRY_BYTES);
    output.writeByte(version);
    output.writeVarLong(epoch);
    entryWriter.accept(output);
    output.writeVarLong(computeChecksum(output.array(), output.length()));
    return Base64.getUrlEncoder().withoutPadding().encodeToString(output.toByteArray());
  }

  /** Groups the entries by branch, since those of one response nearly always share theirs. */
  private void writeMarks(ByteWriter output) {
    Map<Branch, List<Map.Entry<ShardId, Long>>> groups = new LinkedHashMap<>();
    for (var shard : marks.entrySet()) {
      for (var mark : shard.getValue().getEnds().entrySet()) {
        groups
            .computeIfAbsent(mark.getKey(), _ -> new ArrayList<>())
            .add(Map.entry(shard.getKey(), mark.getValue()));
      }
    }
    output.writeVarLong(groups.size());
    groups.forEach(
        (branch, ends) -> {
          branch.writeTo(output);
          writeEnds(ends, output);
        });
    output.writeVarLong(indexOrigins.size());
    for (IndexOrigin origin : indexOrigins) {
      IndexOriginCodec.writeOrigin(origin, output);
    }
  }

  private static void writeEnds(Collection<Map.Entry<ShardId, Long>> ends, ByteWriter output) {
    output.writeVarLong(ends.size());
    for (var entry : ends) {
      output.writeShardId(entry.getKey());
      output.writeVarLong(entry.getValue());
    }
  }

  private static void readToken(ByteReader input, Builder builder) {
    int version = VERSIONS.checkVersion(input.readByte());
    boolean hasBranches = version >= MARKS_VERSION;
    builder.hasUnmergedDeletes |= version == UNMERGED_DELETES_VERSION;
    long tokenEpoch = input.readVarLong();
    builder.epoch = Math.min(builder.epoch, tokenEpoch);
    for (int groupCount = hasBranches ? input.readCount() : 1; groupCount > 0; groupCount--) {
      Branch branch = hasBranches ? Branch.readFrom(input) : null;
      int shardCount = input.readCount();
      if (shardCount == 0 && tokenEpoch == NO_EPOCH) {
        // Release 0.4.0 wrote this for every acknowledged write.
        builder.addShard(ALL_SHARDS, null, 0);
      }
      for (int remaining = shardCount; remaining > 0; remaining--) {
        builder.addShard(input.readShardId(), branch, input.readVarLong());
      }
    }
    for (int remaining = hasBranches ? input.readCount() : 0; remaining > 0; remaining--) {
      builder.addIndexOrigin(IndexOriginCodec.readOrigin(input));
    }
    long expectedChecksum = computeChecksum(input.array(), input.position());
    if (input.readVarLong() != expectedChecksum || input.remaining() != 0) {
      throw new CorruptDataException("checksum mismatch");
    }
  }

  private static long computeChecksum(byte[] bytes, int length) {
    var checksum = new CRC32C();
    checksum.update(bytes, 0, length);
    return checksum.getValue();
  }

  /** A catalog's branch. {@code clusterUuid} is empty unless the branch has no incarnation. */
  private record CatalogBranch(long epoch, long incarnation, String clusterUuid, boolean isLocal) {
    static CatalogBranch of(IndexOrigin origin) {
      return new CatalogBranch(
          origin.getEpoch(),
          origin.getIncarnation(),
          origin.getIncarnation() == 0 ? origin.getClusterUuid() : "",
          origin.getVersion() == 0);
    }

    IndexOrigin createOrigin(long version) {
      return IndexOrigin.newBuilder()
          .setEpoch(epoch)
          .setIncarnation(incarnation)
          .setClusterUuid(clusterUuid)
          .setVersion(version)
          .build();
    }
  }

  /** Collects the shards of one token. Not thread-safe. */
  public static final class Builder {
    private final Map<ShardId, Long> committedEnds = new LinkedHashMap<>();
    private final Map<ShardId, HighWaterMarks> marks = new LinkedHashMap<>();
    private final Map<CatalogBranch, Long> catalogVersions = new LinkedHashMap<>();
    private long epoch;
    private boolean hasPositions;
    private boolean hasUnmergedDeletes;

    public Builder(long epoch) {
      this.epoch = epoch;
    }

    /**
     * Adds a shard whose log has committed up to {@code end}.
     *
     * @param branch the branch of the operation before {@code end}, or null if it is unknown
     */
    public void addShard(ShardId shardId, @Nullable Branch branch, long end) {
      committedEnds.merge(shardId, end, Math::max);
      if (branch == null) {
        hasPositions = true;
      } else {
        marks.put(shardId, marks.getOrDefault(shardId, HighWaterMarks.EMPTY).raise(branch, end));
      }
    }

    /** Call it for the index of each shard that is added with a branch. */
    public void addIndexOrigin(IndexOrigin origin) {
      catalogVersions.merge(CatalogBranch.of(origin), origin.getVersion(), Math::max);
    }

    /** Makes a token of version 3, which nodes below feature level 3 cannot parse. */
    public void markUnmergedDeletes() {
      hasUnmergedDeletes = true;
    }

    public void addToken(CheckpointToken token) {
      epoch = Math.min(epoch, token.epoch);
      token.committedEnds.forEach((shardId, end) -> committedEnds.merge(shardId, end, Math::max));
      token.marks.forEach((shardId, added) -> marks.merge(shardId, added, HighWaterMarks::union));
      token.indexOrigins.forEach(this::addIndexOrigin);
      hasPositions |= token.hasPositions;
      hasUnmergedDeletes |= token.hasUnmergedDeletes;
    }

    public CheckpointToken build() {
      Map<ShardId, Long> ends = Collections.unmodifiableMap(committedEnds);

      List<IndexOrigin> origins = new ArrayList<>(catalogVersions.size());
      catalogVersions.forEach((branch, version) -> origins.add(branch.createOrigin(version)));
      return new CheckpointToken(
          epoch,
          ends,
          Collections.unmodifiableMap(marks),
          List.copyOf(origins),
          hasPositions,
          hasUnmergedDeletes);
    }
  }
}
