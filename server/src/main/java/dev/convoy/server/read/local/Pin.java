package dev.convoy.server.read.local;

import dev.convoy.index.search.common.SearchLimits;
import dev.convoy.model.ByteReader;
import dev.convoy.model.ByteWriter;
import dev.convoy.model.ConvoyException;
import dev.convoy.model.ErrorCode;
import java.time.Duration;
import java.util.UUID;

/**
 * Identifies the snapshots that a point in time holds on each node.
 *
 * @param keepAlive how long they stay from now on; a longer previous duration is repeated
 */
public record Pin(UUID id, Duration keepAlive) {
  private static final Duration MAX_KEEP_ALIVE = Duration.ofHours(24);

  public Pin {
    SearchLimits.checkLimit("[keep_alive] in ms", keepAlive.toMillis(), MAX_KEEP_ALIVE.toMillis());
  }

  public static Pin readFrom(ByteReader input) {
    return new Pin(
        new UUID(input.readLong(), input.readLong()), Duration.ofMillis(input.readVarLong()));
  }

  public void writeTo(ByteWriter output) {
    output.writeLong(id.getMostSignificantBits());
    output.writeLong(id.getLeastSignificantBits());
    output.writeVarLong(keepAlive.toMillis());
  }

  public static ConvoyException createMissingError() {
    return new ConvoyException(
        ErrorCode.SEARCH_CONTEXT_MISSING,
        "the scroll or point in time has expired, was closed, or was lost in a restart");
  }
}
