package dev.convoy.model;

/**
 * A {@code _version} that the client chose for a put or a delete.
 *
 * @param allowsEqual whether the type is {@code external_gte}
 */
public record ExternalVersion(long value, boolean allowsEqual) {
  /** Leaves room for later writes without a version, each of which adds 1. */
  public static final long MAX_VALUE = 9_200_000_000_000_000_000L;

  public static ExternalVersion readFrom(ByteReader input) {
    return new ExternalVersion(input.readVarLong(), input.readByte() != 0);
  }

  public void writeTo(ByteWriter output) {
    output.writeVarLong(value);
    output.writeByte(allowsEqual ? 1 : 0);
  }

  /** Returns whether the write takes effect on an id whose highest version is {@code current}. */
  public boolean replaces(long current) {
    return value > current || (allowsEqual && value == current);
  }

  public ConvoyException createConflict(String id, long current) {
    return new ConvoyException(
        ErrorCode.VERSION_CONFLICT,
        "[%s]: version conflict, current version [%d] is higher %s the one provided [%d]"
            .formatted(id, current, allowsEqual ? "than" : "or equal to", value));
  }
}
