package dev.convoy.cli.emulator;

import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * The conditions of a link. A null component leaves the link's default in effect.
 *
 * @param bitsPerSecond the bandwidth in each direction, shared by all connections
 * @param failRate the share of connections that is reset each second
 */
public record LinkConditions(
    @Nullable Duration roundTrip, @Nullable Long bitsPerSecond, @Nullable Double failRate) {
  public static final LinkConditions DEFAULT = new LinkConditions(null, null, null);

  public LinkConditions {
    if (roundTrip != null && roundTrip.isNegative()) {
      throw new IllegalArgumentException("round trip must not be negative, got " + roundTrip);
    }
    if (bitsPerSecond != null && bitsPerSecond <= 0) {
      throw new IllegalArgumentException("bandwidth must be positive, got " + bitsPerSecond);
    }
    if (failRate != null && !(failRate >= 0 && failRate <= 1)) {
      throw new IllegalArgumentException("fail rate must be between 0 and 1, got " + failRate);
    }
  }

  public LinkConditions withRoundTrip(Duration value) {
    return new LinkConditions(value, bitsPerSecond, failRate);
  }

  public LinkConditions withFailRate(double value) {
    return new LinkConditions(roundTrip, bitsPerSecond, value);
  }
}
