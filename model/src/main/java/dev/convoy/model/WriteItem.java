package dev.convoy.model;

import org.jspecify.annotations.Nullable;

/**
 * One document write, as a client sent it. The source is a range of a request buffer and is not yet
 * validated; it is the update body for {@link Type#UPDATE} and empty for {@link Type#DELETE}.
 *
 * @param id the client's id, or null for a generated one
 * @param ifSeqNo the expected sequence number of the current document, or {@link #UNCONDITIONAL}
 */
public record WriteItem(
    Type type,
    @Nullable String id,
    long ifSeqNo,
    long ifPrimaryTerm,
    byte[] buffer,
    int sourceOffset,
    int sourceLength) {
  public static final long UNCONDITIONAL = -1;

  private static final int OMITTED_SOURCE = -1;

  /**
   * Returns this item for a backing index that has rolled over, which only checks a create's id.
   */
  public WriteItem omitSource() {
    return new WriteItem(type, id, ifSeqNo, ifPrimaryTerm, buffer, OMITTED_SOURCE, 0);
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
