package dev.convoy.index.document;

import dev.convoy.index.mapping.Mapping;
import dev.convoy.model.ByteReader;
import dev.convoy.model.ByteWriter;
import dev.convoy.model.CorruptDataException;
import java.util.List;

/**
 * A mapping as a shard logs it. The first operation has one, so it also carries the format version.
 */
record VersionedMapping(long version, Mapping mapping) {
  static final VersionedMapping NONE = new VersionedMapping(0, Mapping.EMPTY);

  private static final int FORMAT_VERSION = 3;

  /** Reads a mapping in which {@code fieldNames} keep their ordinals. */
  static VersionedMapping readFrom(ByteReader input, List<String> fieldNames) {
    int formatVersion = input.readByte();
    if (formatVersion != FORMAT_VERSION) {
      throw new CorruptDataException(
          "record format version is " + formatVersion + ", expected " + FORMAT_VERSION);
    }
    return new VersionedMapping(
        input.readVarLong(), Mapping.parse(input.readString()).withOrdinals(fieldNames));
  }

  void writeTo(ByteWriter output) {
    output.writeByte(FORMAT_VERSION);
    output.writeVarLong(version);
    output.writeString(mapping.toJson());
  }
}
