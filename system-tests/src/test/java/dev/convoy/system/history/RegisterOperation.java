package dev.convoy.system.history;

import dev.convoy.system.history.History.Outcome;

/**
 * One request for a document that clients overwrite and delete. No two writes share a value.
 *
 * @param value what a write stores or a read reports, or {@link #ABSENT}, or {@link #PRESENT}
 */
public record RegisterOperation(
    String node,
    String id,
    Kind kind,
    String value,
    long sentNanos,
    long answeredNanos,
    Outcome outcome) {
  public static final String ABSENT = "absent";

  /** Any value, which is all that the 409 of a create reports. */
  public static final String PRESENT = "present";

  public enum Kind {
    /** An index, create, update or delete that took effect or may have. */
    WRITE,
    /** A read with {@code max_staleness=0}, or the 404 or 409 of a write. */
    CURRENT_READ,
    /** A get without parameters, which promises to be current only on the leader. */
    REALTIME_GET,
    /** Such a get whose response was {@code incomplete}. */
    INCOMPLETE_GET
  }
}
