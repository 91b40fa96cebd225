package dev.convoy.system.history;

import java.util.SplittableRandom;

/** A test event. Its content is a function of its number, which is unique in a history. */
public record Event(long number, String stream) {
  private static final long FIRST_TIMESTAMP_MILLIS = 1_800_000_000_000L;

  /**
   * Returns a pseudorandom 30-bit value. The sum of tokens identifies a set of events with high
   * probability, and stays exact in a {@code double} for 8 million events.
   */
  public static long computeToken(long number) {
    return new SplittableRandom(number).nextInt(1 << 30);
  }

  public static boolean hasClientId(long number) {
    return computeToken(number) % 2 == 0;
  }

  public String formatSource() {
    return """
    {"@timestamp":%d,"event":%d,"token":%d,"has_client_id":%b,"message":"pallet %d of %s"}\
    """
        .formatted(
            FIRST_TIMESTAMP_MILLIS + number,
            number,
            computeToken(number),
            hasClientId(number),
            number,
            stream);
  }
}
