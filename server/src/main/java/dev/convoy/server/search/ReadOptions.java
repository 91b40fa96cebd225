package dev.convoy.server.search;

import dev.convoy.index.search.common.SearchBudget;
import dev.convoy.index.search.common.SearchLimits;
import dev.convoy.model.CheckpointToken;
import dev.convoy.model.ShardId;
import dev.convoy.server.http.RestRequest;
import java.time.Duration;
import java.util.Map;
import java.util.Set;

/**
 * The query parameters that every read shares.
 *
 * @param minEnds the applied end that each shard of {@code min_checkpoint} must have reached
 * @param isRealtime whether a leader index is read from its primary
 */
record ReadOptions(
    long receivedNanos,
    Duration timeout,
    ReadRequirements requirements,
    Map<ShardId, Long> minEnds,
    Preference preference,
    boolean isRealtime,
    boolean allowsPartialResults) {
  static final Set<String> PARAMETERS =
      Set.of("max_staleness", "allow_incomplete", "min_checkpoint", "preference", "timeout");

  private static final Duration DEFAULT_TIMEOUT = Duration.ofSeconds(30);
  private static final Duration MAX_TIMEOUT = Duration.ofMinutes(10);

  /** {@code defaultsToRealtime} has no effect if the request names copies or a freshness bound. */
  static ReadOptions parse(RestRequest request, boolean defaultsToRealtime) {
    String token = request.findParameter("min_checkpoint");
    String preference = request.getParameter("preference", "");
    Duration timeout = request.getDuration("timeout", DEFAULT_TIMEOUT);
    SearchLimits.checkLimit("[timeout] in ms", timeout.toMillis(), MAX_TIMEOUT.toMillis());
    var requirements =
        new ReadRequirements(
            request.getDuration("max_staleness", Duration.ofNanos(Long.MAX_VALUE)).toNanos(),
            request.getBoolean("allow_incomplete", false),
            null);
    return new ReadOptions(
        request.receivedNanos(),
        timeout,
        requirements,
        token == null ? Map.of() : CheckpointToken.parse(token).committedEnds(),
        Preference.parse(preference),
        defaultsToRealtime && preference.isEmpty() && !requirements.limitsStaleness(),
        request.getBoolean("allow_partial_search_results", false));
  }

  SearchBudget createBudget() {
    return new SearchBudget(receivedNanos + timeout.toNanos());
  }

  /** Returns options that read the snapshots of {@code pointInTime}. */
  ReadOptions withPointInTime(PointInTime pointInTime, Duration keepAlive) {
    return new ReadOptions(
        receivedNanos,
        timeout,
        new ReadRequirements(Long.MAX_VALUE, false, new Pin(pointInTime.id(), keepAlive)),
        Map.of(),
        Preference.forPointInTime(pointInTime),
        false,
        allowsPartialResults);
  }
}
