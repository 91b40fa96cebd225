package dev.convoy.server.read.local;

import dev.convoy.model.ByteReader;
import dev.convoy.model.ByteWriter;
import dev.convoy.protocol.read.FreshnessPromise;
import org.jspecify.annotations.Nullable;

/**
 * What every copy that answers a read must satisfy.
 *
 * @param pin identifies the pinned snapshots to read instead of the current ones
 */
public record ReadRequirements(FreshnessPromise promise, @Nullable Pin pin) {
  public static ReadRequirements readFrom(ByteReader input) {
    return new ReadRequirements(
        new FreshnessPromise(input.readVarLong(), input.readBoolean(), input.readBoolean()),
        input.readBoolean() ? Pin.readFrom(input) : null);
  }

  public void writeTo(ByteWriter output) {
    output.writeVarLong(promise.maxStalenessNanos());
    output.writeBoolean(promise.allowsIncomplete());
    output.writeBoolean(promise.waitsForLaggingCopy());
    output.writeBoolean(pin != null);
    if (pin != null) {
      pin.writeTo(output);
    }
  }
}
