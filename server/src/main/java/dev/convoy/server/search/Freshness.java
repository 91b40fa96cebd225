package dev.convoy.server.search;

import dev.convoy.model.ByteReader;
import dev.convoy.model.ByteWriter;
import dev.convoy.model.ConvoyException;
import dev.convoy.model.ErrorCode;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonGenerator;

/**
 * The {@code _freshness} of an answer.
 *
 * @param stalenessNanos an upper bound on the age of any acknowledged write that the answer lacks;
 *     {@link Long#MAX_VALUE} if there is no bound
 * @param stale whether the history that a copy needs is gone
 * @param incomplete whether a former leader may hold writes that the answer lacks
 */
record Freshness(long stalenessNanos, boolean stale, boolean incomplete) {
  static final Freshness CURRENT = new Freshness(0, false, false);

  /** A copy that is at most this far behind is healthy, and a read waits for it to catch up. */
  private static final long HEALTHY_STALENESS_NANOS = TimeUnit.SECONDS.toNanos(1);

  static Freshness readFrom(ByteReader input) {
    return new Freshness(input.readVarLong(), input.readBoolean(), input.readBoolean());
  }

  void writeTo(ByteWriter output) {
    output.writeVarLong(stalenessNanos);
    output.writeBoolean(stale);
    output.writeBoolean(incomplete);
  }

  /** Returns the worse of each component. */
  Freshness combine(Freshness other) {
    return new Freshness(
        Math.max(stalenessNanos, other.stalenessNanos),
        stale || other.stale,
        incomplete || other.incomplete);
  }

  /** Returns why this freshness breaks the promise of {@code requirements}, or null. */
  @Nullable String findViolation(ReadRequirements requirements) {
    if (!requirements.limitsStaleness()) {
      return null;
    }
    if (stale) {
      return "is stale: the history that it needs is gone";
    }
    if (incomplete && !requirements.allowsIncomplete()) {
      return "may lack writes that a former leader acknowledged; see [allow_incomplete]";
    }
    if (stalenessNanos == Long.MAX_VALUE) {
      return "has not been confirmed by the leader";
    }
    return stalenessNanos > requirements.maxStalenessNanos()
        ? "may be ["
            + getStalenessMillis()
            + "ms] behind the leader, more than [max_staleness] or [min_checkpoint] allows"
        : null;
  }

  /**
   * Returns whether a violation is likely to end within moments, as on a copy that just started.
   */
  boolean isLikelyToImprove(ReadRequirements requirements) {
    return !stale
        && (!incomplete || requirements.allowsIncomplete())
        && (requirements.waitsForLaggingCopy()
            || stalenessNanos <= HEALTHY_STALENESS_NANOS
            || stalenessNanos == Long.MAX_VALUE);
  }

  static ConvoyException createError(String reason) {
    return new ConvoyException(ErrorCode.STALE_COPY, reason);
  }

  static boolean isFreshnessError(ConvoyException error) {
    return error.hasCode(ErrorCode.STALE_COPY);
  }

  /** Returns the freshness of the same snapshot {@code ageNanos} later. */
  Freshness addAge(long ageNanos) {
    return new Freshness(
        Math.min(stalenessNanos, Long.MAX_VALUE - ageNanos) + ageNanos, stale, incomplete);
  }

  void render(JsonGenerator json) {
    json.writeObjectPropertyStart("_freshness");
    json.writeNumberProperty("staleness_ms", getStalenessMillis());
    json.writeBooleanProperty("stale", stale);
    json.writeBooleanProperty("incomplete", incomplete);
    json.writeEndObject();
  }

  private long getStalenessMillis() {
    return Math.ceilDiv(stalenessNanos, TimeUnit.MILLISECONDS.toNanos(1));
  }
}
