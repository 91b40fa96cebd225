package dev.convoy.protocol.read;

/** Why a catalog or a copy may not answer a read. */
public enum Violation {
  HISTORY_GONE,
  INCOMPLETE,
  UNCONFIRMED,
  TOO_STALE,
  BEFORE_CHECKPOINT;

  /** Returns the predicate of a sentence whose subject is the catalog or the copy. */
  public String describe(Freshness freshness) {
    return switch (this) {
      case HISTORY_GONE -> "is stale: the history that it needs is gone";
      case INCOMPLETE ->
          "may lack writes that a former leader acknowledged; see [allow_incomplete]";
      case UNCONFIRMED -> "has not been confirmed by the leader";
      case TOO_STALE ->
          "may be ["
              + freshness.getStalenessMillis()
              + "ms] behind the leader, more than [max_staleness] or [min_checkpoint] allows";
      case BEFORE_CHECKPOINT -> "has not reached [min_checkpoint]";
    };
  }
}
