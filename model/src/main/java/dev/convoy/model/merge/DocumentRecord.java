package dev.convoy.model.merge;

import com.google.protobuf.ByteString;
import dev.convoy.model.ByteReader;
import dev.convoy.model.ExternalVersion;
import dev.convoy.model.Origin;
import dev.convoy.model.proto.DocumentRecordMessage;

/**
 * The current state of one id in one shard: a document or a tombstone.
 *
 * @param version the highest {@code _version} of the id's operations
 * @param source empty unless the record is live
 */
public record DocumentRecord(String id, DocumentOrigins origins, long version, ByteString source) {
  /** Returns the record of an id without operations. */
  public static DocumentRecord createAbsent(String id) {
    return new DocumentRecord(id, DocumentOrigins.NONE, 0, ByteString.EMPTY);
  }

  public static DocumentRecord fromMessage(DocumentRecordMessage message) {
    return new DocumentRecord(
        message.getId(),
        DocumentOrigins.readFrom(new ByteReader(message.getOrigins().toByteArray())),
        message.getVersion(),
        message.getSource());
  }

  public DocumentRecordMessage toMessage() {
    return DocumentRecordMessage.newBuilder()
        .setId(id)
        .setOrigins(ByteString.copyFrom(origins.toBytes()))
        .setVersion(version)
        .setSource(source)
        .build();
  }

  public boolean isLive() {
    return origins.isLive();
  }

  /** Returns the size of the source, and of the one that a replay may yet store. */
  public long countSourceBytes() {
    return (long) source.size() + origins.lifetime().replayedSource().size();
  }

  public DocumentRecord withReplayedSource(ByteString replayedSource) {
    return new DocumentRecord(
        id,
        origins.withLifetime(origins.lifetime().withReplayedSource(replayedSource)),
        version,
        source);
  }

  /** Returns whether a write with {@code external} takes effect. A tombstone keeps its version. */
  public boolean accepts(ExternalVersion external) {
    return (!isLive() && origins.base().equals(Origin.NONE)) || external.replaces(version);
  }

  /** Returns this record with {@code newOrigins}, and without its source if they are not live. */
  public DocumentRecord withOrigins(DocumentOrigins newOrigins) {
    return new DocumentRecord(
        id, newOrigins, version, newOrigins.isLive() ? source : ByteString.EMPTY);
  }
}
