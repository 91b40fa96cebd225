package dev.convoy.model;

/** The result of one {@link WriteItem}. */
public sealed interface WriteResult {
  /** An item without a client id has the id {@link GeneratedId} with these coordinates. */
  record Success(Outcome outcome, long epoch, long term, long seqNo, long version)
      implements WriteResult {}

  /**
   * A reason can quote names of any length for each item of a bulk, so a long one loses its middle.
   */
  record Failure(ConvoyException error) implements WriteResult {
    private static final int MAX_REASON_LENGTH = 512;

    public Failure {
      error = error.withShortReason(MAX_REASON_LENGTH);
    }
  }

  /** The {@code result} field of a write response. */
  enum Outcome {
    CREATED,
    UPDATED,
    DELETED,
    NOT_FOUND,
    NOOP
  }
}
