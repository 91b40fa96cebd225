package dev.convoy.model.merge;

import dev.convoy.model.ByteReader;
import dev.convoy.model.ByteWriter;
import dev.convoy.model.ExternalVersion;
import dev.convoy.model.Origin;
import org.jspecify.annotations.Nullable;

/**
 * What a merge must know of an id that has had an external version.
 *
 * @param base the version of the last put or delete, or null if the client gave it none
 * @param unversionedDelete the last delete without a version. It stays in effect when a merge voids
 *     the operations that have one.
 */
public record Versioning(@Nullable ExternalVersion base, Origin unversionedDelete) {
  static Versioning readFrom(ByteReader input) {
    return new Versioning(
        input.readByte() == 0 ? null : ExternalVersion.readFrom(input), Origin.readFrom(input));
  }

  void writeTo(ByteWriter output) {
    output.writeByte(base == null ? 0 : 1);
    if (base != null) {
      base.writeTo(output);
    }
    unversionedDelete.writeTo(output);
  }
}
