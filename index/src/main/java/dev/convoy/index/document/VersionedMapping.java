package dev.convoy.index.document;

import dev.convoy.index.mapping.Mapping;
import dev.convoy.model.ByteReader;
import dev.convoy.model.ByteWriter;
import dev.convoy.model.format.VersionRange;
import java.util.List;

/**
 * A mapping as a shard logs it. The first operation has one, so it also carries the format version
 * of the record bodies from there on.
 */
record VersionedMapping(int formatVersion, long version, Mapping mapping) {
  static final int INITIAL_FORMAT = 3;

  /** Adds the {@link MergeSection}. */
  static final int BRANCHES_FORMAT = 4;

  static final VersionedMapping NONE = new VersionedMapping(INITIAL_FORMAT, 0, Mapping.EMPTY);

  private static final VersionRange FORMATS =
      new VersionRange("a record body", INITIAL_FORMAT, BRANCHES_FORMAT);

  /** Reads a mapping in which {@code fieldNames} keep their ordinals. */
  static VersionedMapping readFrom(ByteReader input, List<String> fieldNames) {
    return new VersionedMapping(
        FORMATS.checkVersion(input.readByte()),
        input.readVarLong(),
        Mapping.parse(input.readString()).withOrdinals(fieldNames));
  }

  void writeTo(ByteWriter output) {
    output.writeByte(formatVersion);
    output.writeVarLong(version);
    output.writeString(mapping.toJson());
  }
}
