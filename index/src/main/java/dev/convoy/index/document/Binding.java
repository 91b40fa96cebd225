package dev.convoy.index.document;

import dev.convoy.index.mapping.MappedField;
import dev.convoy.model.ByteReader;
import dev.convoy.model.ByteWriter;
import java.util.ArrayList;
import java.util.List;

/**
 * Says how one JSON value is indexed. It captures the mutable mapping parameters, so a later
 * mapping change does not alter what an earlier operation indexes.
 *
 * @param quoted whether the value is the content of a JSON string
 * @param pathBucket separates the statistics of values that have no targets
 */
record Binding(Role role, boolean quoted, int pathBucket, List<Target> targets) {
  private static final int PATH_BUCKET_COUNT = 509;

  static Binding ofField(MappedField field, Role role, boolean quoted) {
    var targets = new ArrayList<Target>();
    targets.add(new Target(field));
    field.multiFields().forEach(multiField -> targets.add(new Target(multiField)));
    return new Binding(role, quoted, 0, List.copyOf(targets));
  }

  static Binding ofUnindexed(int pathHash, boolean quoted) {
    return new Binding(Role.VALUE, quoted, Math.floorMod(pathHash, PATH_BUCKET_COUNT), List.of());
  }

  static Binding readFrom(ByteReader input) {
    Role role = Role.values()[input.readByte()];
    boolean quoted = input.readBoolean();
    int pathBucket = input.readVarInt();
    var targets = new ArrayList<Target>();
    for (int count = input.readCount(); count > 0; count--) {
      targets.add(new Target(input.readVarInt(), input.readVarInt(), input.readBoolean()));
    }
    return new Binding(role, quoted, pathBucket, List.copyOf(targets));
  }

  @SuppressWarnings("EnumOrdinal")
  void writeTo(ByteWriter output) {
    output.writeByte(role.ordinal());
    output.writeBoolean(quoted);
    output.writeVarLong(pathBucket);
    output.writeVarLong(targets.size());
    for (Target target : targets) {
      output.writeVarLong(target.ordinal);
      output.writeVarLong(target.ignoreAbove);
      output.writeBoolean(target.coerce);
    }
  }

  /** A whole field value, or one coordinate of a point. The order is part of the log format. */
  enum Role {
    VALUE,
    LATITUDE,
    LONGITUDE,
    ELEVATION
  }

  /** A field or multi-field that receives the value. */
  record Target(int ordinal, int ignoreAbove, boolean coerce) {
    Target(MappedField field) {
      this(field.ordinal(), field.ignoreAbove(), field.coerce());
    }
  }
}
