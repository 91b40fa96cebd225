package dev.convoy.index.write;

import dev.convoy.index.ShardSnapshot;
import dev.convoy.index.document.Operation;
import dev.convoy.index.document.Operation.Kind;
import dev.convoy.index.document.Origin;
import dev.convoy.model.ByteReader;
import dev.convoy.model.ByteWriter;
import java.io.IOException;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * An operation from beyond the fork of another cluster's log, in a form that needs no dictionary.
 *
 * @param id empty for {@link Kind#NOOP}
 * @param source empty unless the kind is {@link Kind#INDEX}
 * @param replacedHash the {@link #hashDocument} of the document that the operation replaced
 */
public record ForeignOperation(
    Origin origin, Kind kind, String id, byte[] source, byte[] replacedHash) {
  private static final int HASH_BYTES = 16;

  /** Exports an operation of the snapshot's history. */
  public static ForeignOperation export(Origin origin, Operation operation, ShardSnapshot snapshot)
      throws IOException {
    boolean replaces = operation.replacedSeqNo() != Operation.NO_SEQ_NO;
    byte[] hash = hashDocument(replaces ? snapshot.readDocument(operation.replacedSeqNo()) : null);
    if (operation.kind() != Kind.INDEX) {
      String id = Objects.requireNonNullElse(operation.id(), "");
      return new ForeignOperation(origin, operation.kind(), id, new byte[0], hash);
    }
    ShardSnapshot.StoredDocument document = snapshot.readDocument(operation.seqNo());
    return new ForeignOperation(origin, Kind.INDEX, document.id(), document.source(), hash);
  }

  public static ForeignOperation readFrom(ByteReader input) {
    return new ForeignOperation(
        new Origin(input.readVarLong(), input.readVarLong()),
        Kind.valueOf(input.readString()),
        input.readString(),
        input.readByteArray(),
        input.readByteArray());
  }

  public void writeTo(ByteWriter output) {
    output.writeVarLong(origin.epoch());
    output.writeVarLong(origin.seqNo());
    output.writeString(kind.name());
    output.writeString(id);
    output.writeByteArray(source);
    output.writeByteArray(replacedHash);
  }

  /**
   * Returns a hash of the source, or no bytes for no document. Versions are compared by content
   * because sequence numbers differ between forks, and because a client's retry is no conflict.
   */
  static byte[] hashDocument(ShardSnapshot.@Nullable StoredDocument document) {
    try {
      return document == null
          ? new byte[0]
          : Arrays.copyOf(
              MessageDigest.getInstance("SHA-256").digest(document.source()), HASH_BYTES);
    } catch (NoSuchAlgorithmException e) {
      throw new AssertionError("every Java platform has SHA-256", e);
    }
  }
}
