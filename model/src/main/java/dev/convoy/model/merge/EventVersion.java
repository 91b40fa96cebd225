package dev.convoy.model.merge;

import dev.convoy.model.ByteReader;
import dev.convoy.model.ByteWriter;
import dev.convoy.model.Origin;

/**
 * The last operation that stored or deleted a document of one id in one backing index, and that
 * document's {@code @timestamp}. A delete that finds nothing does not count, so a delete that names
 * the wrong generation never removes the event from another one.
 */
public record EventVersion(Origin origin, long timestampMillis) {
  /** The id never had a document with a timestamp. */
  public static final EventVersion NONE = new EventVersion(Origin.NONE, 0);

  static EventVersion readFrom(ByteReader input) {
    Origin origin = Origin.readFrom(input);
    return origin.equals(Origin.NONE) ? NONE : new EventVersion(origin, input.readZigZag());
  }

  void writeTo(ByteWriter output) {
    origin.writeTo(output);
    if (isPresent()) {
      output.writeZigZag(timestampMillis);
    }
  }

  public boolean isPresent() {
    return !origin.equals(Origin.NONE);
  }

  /** Returns the version after an operation at {@code newOrigin} that keeps the timestamp. */
  public EventVersion withOrigin(Origin newOrigin) {
    return isPresent() ? new EventVersion(newOrigin, timestampMillis) : NONE;
  }
}
