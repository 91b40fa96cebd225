package dev.convoy.model.merge;

import com.google.protobuf.ByteString;
import dev.convoy.model.ByteReader;
import dev.convoy.model.ExternalVersion;
import dev.convoy.model.Origin;
import dev.convoy.model.proto.DocumentRecordMessage;
import org.jspecify.annotations.Nullable;

/**
 * The current state of one id in one shard: a document or a tombstone.
 *
 * @param version the highest {@code _version} of the id's operations
 * @param source empty unless the record is live
 * @param operations empty if {@code origins} and {@code version} imply them, or are all that is
 *     known. The effective ones have their values in {@code source}.
 */
public record DocumentRecord(
    String id, DocumentOrigins origins, long version, ByteString source, OperationSet operations) {
  public DocumentRecord(String id, DocumentOrigins origins, long version, ByteString source) {
    this(id, origins, version, source, OperationSet.EMPTY);
  }

  /** Returns the record of an id without operations. */
  public static DocumentRecord createAbsent(String id) {
    return new DocumentRecord(id, DocumentOrigins.NONE, 0, ByteString.EMPTY);
  }

  public static DocumentRecord fromMessage(DocumentRecordMessage message) {
    return new DocumentRecord(
        message.getId(),
        DocumentOrigins.readFrom(new ByteReader(message.getOrigins().toByteArray())),
        message.getVersion(),
        message.getSource(),
        OperationSet.readFrom(new ByteReader(message.getOperations().toByteArray())));
  }

  public DocumentRecordMessage toMessage() {
    return DocumentRecordMessage.newBuilder()
        .setId(id)
        .setOrigins(ByteString.copyFrom(origins.toBytes()))
        .setVersion(version)
        .setSource(source)
        .setOperations(ByteString.copyFrom(operations.toBytes()))
        .build();
  }

  public boolean isLive() {
    return origins.isLive();
  }

  /** Returns the size of the source, and of those that a later join may yet restore. */
  public long countSourceBytes() {
    return (long) source.size()
        + origins.lifetime().replayedSource().size()
        + operations.countValueBytes();
  }

  public DocumentRecord withReplayedSource(ByteString replayedSource) {
    return new DocumentRecord(
        id,
        origins.withLifetime(origins.lifetime().withReplayedSource(replayedSource)),
        version,
        source,
        operations);
  }

  /** Returns the stored operations, or else the implied ones. */
  public OperationSet listOperations() {
    return operations.isEmpty() ? OperationSet.deriveFrom(origins, version) : operations;
  }

  /**
   * Returns this record with {@code newOperations}. It gets none if they have another result than
   * its origins, as after a join that has moved or dropped an operation.
   */
  public DocumentRecord withOperations(OperationSet newOperations) {
    OperationSet stored =
        newOperations.eraseValues(operation -> !origins.base().isAfter(operation.origin()));
    boolean isStored =
        stored.agreesWith(origins) && !stored.equals(OperationSet.deriveFrom(origins, version));
    return new DocumentRecord(id, origins, version, source, isStored ? stored : OperationSet.EMPTY);
  }

  /** Returns the external version of the last put or delete, unless an update has changed it. */
  public @Nullable ExternalVersion findDocumentVersion() {
    ExternalVersion external = origins.findExternalVersion();
    return external == null
            || origins.fields().isEmpty()
            || (origins.isPut() && external.value() == version)
        ? external
        : null;
  }

  /** Returns whether a write with {@code external} takes effect. A tombstone keeps its version. */
  public boolean accepts(ExternalVersion external) {
    return (!isLive() && origins.base().equals(Origin.NONE)) || external.replaces(version);
  }

  /**
   * Returns this record with {@code newOrigins}, and without its source if they are not live. It
   * keeps its operations only if the new origins name the same ones.
   */
  public DocumentRecord withOrigins(DocumentOrigins newOrigins) {
    boolean keepsOperations =
        !operations.isEmpty()
            && newOrigins.lastDelete().equals(origins.lastDelete())
            && operations.agreesWith(newOrigins);
    return new DocumentRecord(
        id,
        newOrigins,
        version,
        newOrigins.isLive() ? source : ByteString.EMPTY,
        keepsOperations ? operations : OperationSet.EMPTY);
  }
}
