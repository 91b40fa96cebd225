package dev.convoy.server.search;

import dev.convoy.model.ByteReader;
import dev.convoy.model.ByteWriter;
import org.jspecify.annotations.Nullable;

/**
 * What every copy that answers a read must satisfy.
 *
 * @param maxStalenessNanos {@link Long#MAX_VALUE} if the read promises no freshness
 * @param waitsForLaggingCopy whether the read waits however far behind a copy is
 * @param pin identifies the pinned snapshots to read instead of the current ones
 */
record ReadRequirements(
    long maxStalenessNanos,
    boolean allowsIncomplete,
    boolean waitsForLaggingCopy,
    @Nullable Pin pin) {
  static ReadRequirements readFrom(ByteReader input) {
    return new ReadRequirements(
        input.readVarLong(),
        input.readBoolean(),
        input.readBoolean(),
        input.readBoolean() ? Pin.readFrom(input) : null);
  }

  void writeTo(ByteWriter output) {
    output.writeVarLong(maxStalenessNanos);
    output.writeBoolean(allowsIncomplete);
    output.writeBoolean(waitsForLaggingCopy);
    output.writeBoolean(pin != null);
    if (pin != null) {
      pin.writeTo(output);
    }
  }

  boolean limitsStaleness() {
    return maxStalenessNanos != Long.MAX_VALUE;
  }

  /** The promise dates from the request's arrival, so a later check permits more staleness. */
  ReadRequirements addElapsedTime(long elapsedNanos) {
    return limitsStaleness()
        ? new ReadRequirements(
            maxStalenessNanos + elapsedNanos, allowsIncomplete, waitsForLaggingCopy, pin)
        : this;
  }
}
