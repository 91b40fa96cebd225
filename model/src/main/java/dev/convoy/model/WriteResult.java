package dev.convoy.model;

/** The result of one {@link WriteItem}. */
public sealed interface WriteResult {
  /** An item without a client id has the id {@link GeneratedId} with these coordinates. */
  record Success(Outcome outcome, long epoch, long term, long seqNo, long version)
      implements WriteResult {}

  record Failure(ConvoyException error) implements WriteResult {}

  /** The {@code result} field of a write response. */
  enum Outcome {
    CREATED,
    UPDATED,
    DELETED,
    NOT_FOUND,
    NOOP
  }
}
