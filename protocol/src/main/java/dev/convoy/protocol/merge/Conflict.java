package dev.convoy.protocol.merge;

import com.google.protobuf.ByteString;
import dev.convoy.model.Origin;
import dev.convoy.model.Sha256;
import dev.convoy.model.ShardId;
import dev.convoy.model.merge.DocumentOrigins;
import dev.convoy.model.merge.DocumentRecord;
import java.util.HexFormat;

/**
 * An acknowledged version of a document that a merge displaced.
 *
 * @param version the newest displaced origin. A later delete erases the entry.
 * @param key unique within the shard, and the same whenever the conflict is found again
 */
public record Conflict(
    ShardId shardId,
    String documentId,
    Origin version,
    String key,
    ByteString source,
    String reason) {
  private static final int KEY_BYTES = 12;

  /** {@code displaced} has only the origins of {@code record} that were displaced. */
  static Conflict create(
      ShardId shardId, DocumentRecord record, DocumentOrigins displaced, String reason) {
    return new Conflict(
        shardId,
        record.id(),
        displaced.streamOrigins().reduce(Origin.NONE, Origin::max),
        computeKey(displaced),
        record.source(),
        reason);
  }

  static String computeKey(DocumentOrigins origins) {
    return formatHash(origins.toBytes());
  }

  /** Also depends on the id and the source, for a version whose origins are not unique. */
  static String computeKey(DocumentRecord record) {
    return formatHash(record.toMessage().toBuilder().clearOperations().build().toByteArray());
  }

  private static String formatHash(byte[] bytes) {
    return HexFormat.of().formatHex(Sha256.computeHash(bytes), 0, KEY_BYTES);
  }

  Conflict withIndexUuid(long indexUuid) {
    return new Conflict(
        new ShardId(indexUuid, shardId.shard()), documentId, version, key, source, reason);
  }

  Conflict withKey(String newKey) {
    return new Conflict(shardId, documentId, version, newKey, source, reason);
  }
}
