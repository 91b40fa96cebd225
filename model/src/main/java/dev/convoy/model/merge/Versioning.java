package dev.convoy.model.merge;

import dev.convoy.model.ByteReader;
import dev.convoy.model.ByteWriter;
import dev.convoy.model.ExternalVersion;
import dev.convoy.model.Origin;
import org.jspecify.annotations.Nullable;

/**
 * The part of {@link DocumentOrigins} for an id that has had an external version. A record without
 * an {@link OperationSet} derives one from it.
 *
 * @param base the version of the last put or delete, or null if the client gave it none
 * @param unversionedDelete the last delete without a version. It stays in effect when a merge voids
 *     the operations that have one.
 * @param firstPut if the last put repeated the version of a document, the earliest known put of
 *     that version; otherwise none. A tail can have changed the document between the two.
 */
public record Versioning(
    @Nullable ExternalVersion base, Origin unversionedDelete, Origin firstPut) {
  private static final int HAS_BASE = 1;
  private static final int HAS_FIRST_PUT = 2;

  public Versioning(@Nullable ExternalVersion base, Origin unversionedDelete) {
    this(base, unversionedDelete, Origin.NONE);
  }

  static Versioning readFrom(ByteReader input) {
    int flags = input.readByte();
    return new Versioning(
        (flags & HAS_BASE) == 0 ? null : ExternalVersion.readFrom(input),
        Origin.readFrom(input),
        (flags & HAS_FIRST_PUT) == 0 ? Origin.NONE : Origin.readFrom(input));
  }

  void writeTo(ByteWriter output) {
    boolean hasFirstPut = !firstPut.equals(Origin.NONE);
    output.writeByte((base == null ? 0 : HAS_BASE) | (hasFirstPut ? HAS_FIRST_PUT : 0));
    if (base != null) {
      base.writeTo(output);
    }
    unversionedDelete.writeTo(output);
    if (hasFirstPut) {
      firstPut.writeTo(output);
    }
  }
}
