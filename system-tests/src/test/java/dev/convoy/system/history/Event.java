package dev.convoy.system.history;

import java.util.List;
import java.util.SplittableRandom;

/** A test event. Its content is a function of its number, which is unique in a history. */
public record Event(long number, String stream) {
  static final int TOKEN_BOUND = 1 << 30;

  private static final long FIRST_TIMESTAMP_MILLIS = 1_800_000_000_000L;

  /** Its messages are long enough to be stored as words of a vocabulary that keeps growing. */
  private static final String FREE_TEXT_STREAM = "events-3";

  /** JSON text, escaped as Jackson prints it, because stored sources are compared as strings. */
  private static final List<String> WORD_ENDINGS =
      List.of(" ", " ", " ", ", ", "  ", "\\n", "\\\\n ", "\\\" ", "ø ", "-東京 ");

  /**
   * Returns a pseudorandom 30-bit value. The sum of tokens identifies a set of events with high
   * probability, and stays exact in a {@code double} for 8 million events.
   */
  public static long computeToken(long number) {
    return new SplittableRandom(number).nextInt(TOKEN_BOUND);
  }

  public static boolean hasClientId(long number) {
    return computeToken(number) % 2 == 0;
  }

  public String formatSource() {
    return """
    {"@timestamp":%d,"event":%d,"token":%d,"has_client_id":%b,"message":"%spallet %d of %s"}\
    """
        .formatted(
            FIRST_TIMESTAMP_MILLIS + number,
            number,
            computeToken(number),
            hasClientId(number),
            stream.equals(FREE_TEXT_STREAM) ? generateFreeText() : "",
            number,
            stream);
  }

  private String generateFreeText() {
    var random = new SplittableRandom(number);
    var text = new StringBuilder();
    for (int wordCount = random.nextInt(30); wordCount > 0; wordCount--) {
      text.append(Integer.toString(random.nextInt(1 << random.nextInt(1, 16)), 36));
      text.append(WORD_ENDINGS.get(random.nextInt(WORD_ENDINGS.size())));
    }
    return text.toString();
  }
}
