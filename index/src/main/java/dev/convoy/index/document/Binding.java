package dev.convoy.index.document;

import com.github.benmanes.caffeine.cache.Interner;
import dev.convoy.index.mapping.MappedField;
import dev.convoy.index.mapping.Rounding;
import dev.convoy.model.ByteReader;
import dev.convoy.model.ByteWriter;
import dev.convoy.model.CorruptDataException;
import dev.convoy.model.format.FeatureLevel;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Says how one JSON value is indexed. It captures the mutable mapping parameters, so a later
 * mapping change does not alter what an earlier operation indexes.
 *
 * @param quoted whether the value is the content of a JSON string
 * @param pathBucket separates the statistics of values that have no targets. See {@link #ofMember}
 *     for its other use.
 */
public record Binding(Role role, boolean quoted, int pathBucket, List<Target> targets) {
  private static final int PATH_BUCKET_COUNT = 509;
  private static final int COERCE_FLAG = 1;
  private static final int REVISED_RULES_FLAG = 2;
  private static final int ZONE_NAME_FLAG = 4;
  private static final Interner<Binding> INSTANCES = Interner.newWeakInterner();

  static Binding ofField(MappedField field, Role role, boolean quoted, FeatureLevel level) {
    var targets = new ArrayList<Target>();
    targets.add(new Target(field, level));
    field.multiFields().forEach(multiField -> targets.add(new Target(multiField, level)));
    return new Binding(role, quoted, 0, List.copyOf(targets));
  }

  /**
   * Binds a whole JSON member, from its name to the end of its value, to a flattened field.
   *
   * @param fieldComponentCount how many dotted components of the name belong to the field's path
   */
  static Binding ofMember(MappedField field, int fieldComponentCount, FeatureLevel level) {
    return new Binding(Role.VALUE, false, fieldComponentCount, List.of(new Target(field, level)));
  }

  static Binding ofUnindexed(int pathHash, boolean quoted) {
    return new Binding(Role.VALUE, quoted, Math.floorMod(pathHash, PATH_BUCKET_COUNT), List.of());
  }

  public static Binding readFrom(ByteReader input) {
    int roleIndex = input.readByte();
    if (roleIndex >= Role.values().length) {
      throw new CorruptDataException("unknown role " + roleIndex + " of a value");
    }
    Role role = Role.values()[roleIndex];
    boolean quoted = input.readBoolean();
    int pathBucket = input.readVarInt();
    var targets = new ArrayList<Target>();
    for (int count = input.readCount(); count > 0; count--) {
      targets.add(Target.readFrom(input));
    }
    return INSTANCES.intern(new Binding(role, quoted, pathBucket, List.copyOf(targets)));
  }

  /** Returns this binding with {@code field} as its only target, or null if that is no target. */
  public @Nullable Binding selectTarget(MappedField field) {
    for (Target target : targets) {
      if (target.ordinal == field.ordinal()) {
        return new Binding(role, quoted, pathBucket, List.of(target));
      }
    }
    return null;
  }

  /** Returns whether {@link ValueConverter#convertNumber} serves the only target, {@code field}. */
  public boolean takesNumbers(MappedField field) {
    return targets.getFirst().coerce
        && field.isVerbatim()
        && field.rounding() instanceof Rounding.Exact
        && (field.type().isIntegral() || field.type().isFloatingPoint() || role != Role.VALUE);
  }

  @SuppressWarnings("EnumOrdinal")
  public void writeTo(ByteWriter output) {
    output.writeByte(role.ordinal());
    output.writeBoolean(quoted);
    output.writeVarLong(pathBucket);
    output.writeVarLong(targets.size());
    for (Target target : targets) {
      output.writeVarLong(target.ordinal);
      output.writeVarLong(target.ignoreAbove);
      output.writeByte(
          (target.coerce ? COERCE_FLAG : 0)
              | (target.revisedRules ? REVISED_RULES_FLAG : 0)
              | (target.checksZoneName ? ZONE_NAME_FLAG : 0));
    }
  }

  /** A whole field value, or one coordinate of a point. The order is part of the log format. */
  public enum Role {
    VALUE,
    LATITUDE,
    LONGITUDE,
    ELEVATION
  }

  /**
   * A field or multi-field that receives the value.
   *
   * @param revisedRules false if the value was logged at the initial feature level, which reads
   *     some date patterns differently and gives an empty number no {@code null_value}
   * @param checksZoneName whether a date's offset must fit its zone name
   */
  public record Target(
      int ordinal, int ignoreAbove, boolean coerce, boolean revisedRules, boolean checksZoneName) {
    Target(MappedField field, FeatureLevel level) {
      this(
          field.ordinal(),
          field.ignoreAbove(),
          field.coerce(),
          level != FeatureLevel.INITIAL,
          level.compareTo(FeatureLevel.SAFETY_RULES) >= 0 && field.dateFormat().hasZoneName());
    }

    static Target readFrom(ByteReader input) {
      int ordinal = input.readVarInt();
      int ignoreAbove = input.readVarInt();
      int flags = input.readByte();
      if ((flags & ~(COERCE_FLAG | REVISED_RULES_FLAG | ZONE_NAME_FLAG)) != 0) {
        throw new CorruptDataException(
            "field " + ordinal + " is bound with unknown flags " + flags);
      }
      return new Target(
          ordinal,
          ignoreAbove,
          (flags & COERCE_FLAG) != 0,
          (flags & REVISED_RULES_FLAG) != 0,
          (flags & ZONE_NAME_FLAG) != 0);
    }
  }
}
