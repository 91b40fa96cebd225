package dev.convoy.index.write;

import dev.convoy.index.ShardSnapshot;
import dev.convoy.index.document.Operation;
import dev.convoy.index.document.Operation.Kind;
import dev.convoy.index.document.Origin;
import dev.convoy.index.document.RecordDecoder;
import dev.convoy.model.RecordCursor;
import dev.convoy.model.ShardId;
import java.io.IOException;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.Arrays;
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

  /** Decodes an operation of {@code record}, which {@code decoder} has scanned or skipped. */
  public static ForeignOperation decode(
      ShardId shardId,
      RecordCursor record,
      Operation operation,
      RecordDecoder decoder,
      Origin origin,
      byte[] replacedHash) {
    Kind kind = operation.kind();
    String id = kind == Kind.NOOP ? "" : operation.resolveId(shardId, record);
    byte[] source = kind == Kind.INDEX ? decoder.readSource(operation) : new byte[0];
    return new ForeignOperation(origin, kind, id, source, replacedHash);
  }

  /** Returns the {@link #replacedHash} of an operation of the snapshot's history. */
  public static byte[] hashReplacedDocument(Operation operation, ShardSnapshot snapshot)
      throws IOException {
    boolean replaces = operation.replacedSeqNo() != Operation.NO_SEQ_NO;
    return hashDocument(replaces ? snapshot.readDocument(operation.replacedSeqNo()) : null);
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
