package dev.convoy.model.freeze;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import dev.convoy.model.proto.RetentionLease;
import dev.convoy.model.proto.ShardKey;
import dev.convoy.model.proto.ShardPlacement;
import dev.convoy.model.proto.StoredCommit;
import java.io.IOException;
import java.lang.ref.WeakReference;
import java.util.HexFormat;
import org.jspecify.annotations.Nullable;

/**
 * One version of a placement, which many cluster states share. That of a frozen index is stored as
 * an {@link Outlines outline and a row}. Thread-safe.
 */
public final class ShardSlot {
  private static final Outlines<ShardPlacement> OUTLINES = new Outlines<>();
  private static final HexFormat HEX = HexFormat.of();

  /** A manifest's key ends with a SHA-256 hash. */
  private static final int HASH_DIGIT_COUNT = 64;

  private final ShardPlacement outline;
  private final byte @Nullable [] row;

  /** The placement, for as long as a reader holds it. */
  private volatile @Nullable WeakReference<ShardPlacement> decoded;

  public ShardSlot(ShardPlacement placement, boolean isFrozen) {
    if (isFrozen) {
      ShardPlacement.Builder remainder = placement.toBuilder();
      row = Outlines.encodeRow(output -> moveFields(remainder, output));
      outline = OUTLINES.internOutline(remainder.build());
    } else {
      outline = placement;
      row = null;
    }
  }

  public boolean isEncoded() {
    return row != null;
  }

  /** Returns the whole placement unless it is encoded. */
  public ShardPlacement getOutline() {
    return outline;
  }

  /** {@code isCached} is false for a scan, which would leave a reference object in every slot. */
  public ShardPlacement getPlacement(long indexUuid, int shard, boolean isCached) {
    if (row == null) {
      return outline;
    }
    WeakReference<ShardPlacement> reference = decoded;
    ShardPlacement placement = reference == null ? null : reference.get();
    if (placement == null) {
      ShardKey key = ShardKey.newBuilder().setIndexUuid(indexUuid).setShard(shard).build();
      placement = Outlines.decodeRow(row, input -> readPlacement(key, input));
      if (isCached) {
        decoded = new WeakReference<>(placement);
      }
    }
    return placement;
  }

  private static void moveFields(ShardPlacement.Builder shard, CodedOutputStream output)
      throws IOException {
    output.writeUInt64NoTag(shard.getTerm());
    output.writeUInt64NoTag(shard.getCreatedVersion());
    output.writeUInt64NoTag(shard.getCollectedStart());
    for (int index = 0; index < shard.getLeasesCount(); index++) {
      RetentionLease lease = shard.getLeases(index);
      output.writeUInt64NoTag(lease.getRetainedFrom());
      shard.setLeases(index, lease.toBuilder().clearRetainedFrom());
    }
    if (shard.hasCommit()) {
      StoredCommit.Builder commit = shard.getCommit().toBuilder();
      moveCommitFields(shard.getKey(), commit, output);
      shard.setCommit(commit);
    }
    shard.clearKey().clearTerm().clearCreatedVersion().clearCollectedStart();
  }

  private ShardPlacement readPlacement(ShardKey key, CodedInputStream input) throws IOException {
    ShardPlacement.Builder shard =
        outline.toBuilder()
            .setKey(key)
            .setTerm(input.readUInt64())
            .setCreatedVersion(input.readUInt64())
            .setCollectedStart(input.readUInt64());
    for (int index = 0; index < outline.getLeasesCount(); index++) {
      shard.setLeases(
          index, outline.getLeases(index).toBuilder().setRetainedFrom(input.readUInt64()));
    }
    if (outline.hasCommit()) {
      shard.setCommit(readCommit(key, input));
    }
    return shard.build();
  }

  /** The outline keeps the part of the manifest's key that precedes the shard's directory. */
  private static void moveCommitFields(
      ShardKey key, StoredCommit.Builder commit, CodedOutputStream output) throws IOException {
    String manifestKey = commit.getManifestKey();
    String directory = formatDirectory(key);
    int directoryStart = manifestKey.indexOf(directory);
    String name =
        directoryStart < 0
            ? manifestKey
            : manifestKey.substring(directoryStart + directory.length());
    int hashStart = endsWithHash(name) ? name.length() - HASH_DIGIT_COUNT : name.length();
    output.writeBoolNoTag(directoryStart >= 0);
    output.writeStringNoTag(name.substring(0, hashStart));
    output.writeByteArrayNoTag(HEX.parseHex(name, hashStart, name.length()));
    output.writeUInt64NoTag(commit.getEnd());
    output.writeFixed64NoTag(commit.getDigest());
    output.writeUInt64NoTag(commit.getSizeBytes());
    output.writeUInt64NoTag(commit.getHistoryStart());
    commit
        .setManifestKey(manifestKey.substring(0, Math.max(0, directoryStart)))
        .clearEnd()
        .clearDigest()
        .clearSizeBytes()
        .clearHistoryStart();
    if (commit.hasMarks()) {
      output.writeBytesNoTag(commit.getMarks());
      commit.setMarks(StoredCommit.getDefaultInstance().getMarks());
    }
  }

  private StoredCommit.Builder readCommit(ShardKey key, CodedInputStream input) throws IOException {
    StoredCommit.Builder commit = outline.getCommit().toBuilder();
    commit
        .setManifestKey(
            commit.getManifestKey()
                + (input.readBool() ? formatDirectory(key) : "")
                + input.readString()
                + HEX.formatHex(input.readByteArray()))
        .setEnd(input.readUInt64())
        .setDigest(input.readFixed64())
        .setSizeBytes(input.readUInt64())
        .setHistoryStart(input.readUInt64());
    return commit.hasMarks() ? commit.setMarks(input.readBytes()) : commit;
  }

  /** A key of another form only makes the row longer. */
  private static String formatDirectory(ShardKey key) {
    return HEX.toHexDigits(key.getIndexUuid()) + "-" + key.getShard() + "/";
  }

  private static boolean endsWithHash(String name) {
    int start = name.length();
    while (start > 0
        && HexFormat.isHexDigit(name.charAt(start - 1))
        && !Character.isUpperCase(name.charAt(start - 1))) {
      start--;
    }
    return name.length() - start >= HASH_DIGIT_COUNT;
  }
}
