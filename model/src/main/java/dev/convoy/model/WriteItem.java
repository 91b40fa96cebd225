package dev.convoy.model;

import java.util.Arrays;
import java.util.Map;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * One document write, as a client sent it. The source is a range of a request buffer and is not yet
 * validated; it is the update body for {@link Type#UPDATE} and empty for {@link Type#DELETE}.
 *
 * @param id the client's id, or null for a generated one
 * @param ifSeqNo the expected sequence number of the current document, or {@link #UNCONDITIONAL}
 * @param externalVersion the {@code _version} that the client chose, or null
 * @param dynamicTemplates by path, the name of the dynamic template that maps it if it is new
 * @param checkedMillis see {@link #toIdCheck}
 * @param allowsIncomplete see {@link #allowIncomplete}
 */
public record WriteItem(
    Type type,
    @Nullable String id,
    long ifSeqNo,
    long ifPrimaryTerm,
    byte[] buffer,
    int sourceOffset,
    int sourceLength,
    @Nullable ExternalVersion externalVersion,
    Map<String, String> dynamicTemplates,
    long checkedMillis,
    boolean allowsIncomplete) {
  public static final long UNCONDITIONAL = -1;
  public static final long ANY_TIMESTAMP = Long.MIN_VALUE;

  private static final int OMITTED_SOURCE = -1;

  public WriteItem(
      Type type,
      @Nullable String id,
      long ifSeqNo,
      long ifPrimaryTerm,
      byte[] buffer,
      int sourceOffset,
      int sourceLength) {
    this(
        type,
        id,
        ifSeqNo,
        ifPrimaryTerm,
        buffer,
        sourceOffset,
        sourceLength,
        null,
        Map.of(),
        ANY_TIMESTAMP,
        false);
  }

  /**
   * Returns a create of this id without a source, for a backing index that has rolled over or
   * another part of a split name.
   *
   * @param millis the timestamp that a conflicting document must have, or {@link #ANY_TIMESTAMP}
   */
  public WriteItem toIdCheck(long millis) {
    return new WriteItem(
        Type.CREATE,
        id,
        UNCONDITIONAL,
        UNCONDITIONAL,
        buffer,
        OMITTED_SOURCE,
        0,
        null,
        Map.of(),
        millis,
        false);
  }

  /** Returns this write with a condition that does not wait for a former leader's tail. */
  public WriteItem allowIncomplete() {
    return new WriteItem(
        type,
        id,
        ifSeqNo,
        ifPrimaryTerm,
        buffer,
        sourceOffset,
        sourceLength,
        externalVersion,
        dynamicTemplates,
        checkedMillis,
        true);
  }

  public WriteItem withExternalVersion(@Nullable ExternalVersion version) {
    return version == null
        ? this
        : new WriteItem(
            type,
            id,
            ifSeqNo,
            ifPrimaryTerm,
            buffer,
            sourceOffset,
            sourceLength,
            version,
            dynamicTemplates,
            checkedMillis,
            allowsIncomplete);
  }

  public WriteItem withDynamicTemplates(Map<String, String> namesByPath) {
    return namesByPath.isEmpty()
        ? this
        : new WriteItem(
            type,
            id,
            ifSeqNo,
            ifPrimaryTerm,
            buffer,
            sourceOffset,
            sourceLength,
            externalVersion,
            namesByPath,
            checkedMillis,
            allowsIncomplete);
  }

  /** Returns whether this item cannot change an existing document. */
  public boolean onlyAdds() {
    return type == Type.CREATE || (type == Type.INDEX && id == null);
  }

  /**
   * Returns whether a former leader's writes could change the answer to this item, unless a client
   * has written its document in the current epoch. A create that finds no document is merged as a
   * put, and one with the stored source repeats the write that stored it.
   *
   * @param storedSource that of the id's document, or null if it has none
   */
  public boolean dependsOnTail(byte @Nullable [] storedSource, BooleanSupplier isUpsert) {
    if (allowsIncomplete) {
      return false;
    }
    return ifSeqNo != UNCONDITIONAL
        || switch (type) {
          case CREATE -> storedSource != null && !hasSource(storedSource);
          case UPDATE -> storedSource == null && !isUpsert.getAsBoolean();
          case INDEX, DELETE -> false;
        };
  }

  /** Returns whether this is a client's create with exactly {@code storedSource}. */
  public boolean isReplayOf(byte[] storedSource) {
    return type == Type.CREATE && !allowsIncomplete && hasSource(storedSource);
  }

  private boolean hasSource(byte[] source) {
    return Arrays.equals(
        buffer, sourceOffset, sourceOffset + sourceLength, source, 0, source.length);
  }

  public boolean isSourceOmitted() {
    return sourceOffset == OMITTED_SOURCE;
  }

  /** The bulk action. */
  public enum Type {
    CREATE,
    INDEX,
    UPDATE,
    DELETE
  }
}
