package dev.convoy.protocol.read;

import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * What the catalog and every copy that answer a read must satisfy.
 *
 * @param maxStalenessNanos {@link Freshness#UNBOUNDED} if the read promises no freshness
 * @param waitsForLaggingCopy whether the read waits however far behind a copy is
 */
public record FreshnessPromise(
    long maxStalenessNanos, boolean allowsIncomplete, boolean waitsForLaggingCopy) {
  public static final FreshnessPromise NONE =
      new FreshnessPromise(Freshness.UNBOUNDED, false, false);

  /**
   * A read waits for a copy or a catalog that is at most this far behind. That covers the election
   * of a Raft leader followed by that of a primary, during which no copy gets fresher.
   */
  private static final long MAX_AWAITED_STALENESS_NANOS = TimeUnit.SECONDS.toNanos(6);

  public boolean limitsStaleness() {
    return maxStalenessNanos != Freshness.UNBOUNDED;
  }

  /** Returns whether a node without the catalog lease may answer, from its last state. */
  public boolean acceptsLastState() {
    return allowsIncomplete && !limitsStaleness() && !waitsForLaggingCopy;
  }

  /** The promise dates from the request's arrival, so a later check permits more staleness. */
  public FreshnessPromise addElapsedTime(long elapsedNanos) {
    return limitsStaleness()
        ? new FreshnessPromise(
            maxStalenessNanos + elapsedNanos, allowsIncomplete, waitsForLaggingCopy)
        : this;
  }

  /** Returns how {@code freshness} breaks this promise, or null. */
  public @Nullable Violation findViolation(Freshness freshness) {
    if (!limitsStaleness()) {
      return null;
    }
    if (freshness.stale()) {
      return Violation.HISTORY_GONE;
    }
    if (freshness.incomplete() && !allowsIncomplete) {
      return Violation.INCOMPLETE;
    }
    if (freshness.stalenessNanos() == Freshness.UNBOUNDED) {
      return Violation.UNCONFIRMED;
    }
    return freshness.stalenessNanos() > maxStalenessNanos ? Violation.TOO_STALE : null;
  }

  /**
   * Returns whether {@code violation} is likely to end within moments, so that the read should
   * wait.
   */
  public boolean isTransient(Violation violation, Freshness freshness) {
    return switch (violation) {
      case HISTORY_GONE, INCOMPLETE -> false;
      case UNCONFIRMED -> true;
      case TOO_STALE ->
          waitsForLaggingCopy || freshness.stalenessNanos() <= MAX_AWAITED_STALENESS_NANOS;
      case BEFORE_CHECKPOINT -> !freshness.stale();
    };
  }
}
