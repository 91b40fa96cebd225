package dev.convoy.server.search;

import dev.convoy.index.search.common.SearchBudget;
import dev.convoy.index.search.common.SearchLimits;
import dev.convoy.model.CheckpointToken;
import dev.convoy.model.ClusterState;
import dev.convoy.model.ShardId;
import dev.convoy.model.proto.ClusterInfo;
import dev.convoy.protocol.controller.Leadership;
import dev.convoy.server.http.RestRequest;
import java.time.Duration;
import java.util.Map;
import java.util.Set;

/**
 * The query parameters that every read shares.
 *
 * @param minCheckpoint has no entries if the parameter is absent
 * @param isRealtime whether a leader index is read from its primary
 */
record ReadOptions(
    long receivedNanos,
    Duration timeout,
    ReadRequirements requirements,
    CheckpointToken minCheckpoint,
    Preference preference,
    boolean isRealtime,
    boolean allowsPartialResults) {
  static final Set<String> PARAMETERS =
      Set.of("max_staleness", "allow_incomplete", "min_checkpoint", "preference", "timeout");

  private static final CheckpointToken NO_CHECKPOINT = new CheckpointToken(0, Map.of());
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
            token != null,
            null);
    return new ReadOptions(
        request.receivedNanos(),
        timeout,
        requirements,
        token == null ? NO_CHECKPOINT : CheckpointToken.parse(token),
        Preference.parse(preference),
        defaultsToRealtime && preference.isEmpty() && !requirements.limitsStaleness(),
        request.getBoolean("allow_partial_search_results", false));
  }

  boolean hasMinCheckpoint() {
    return !minCheckpoint.committedEnds().isEmpty();
  }

  /** Returns the applied end that a copy must have reached. Ends of another epoch prove nothing. */
  long getMinEnd(ClusterState state, ShardId shardId) {
    return minCheckpoint.epoch() == state.cluster().getEpoch()
        ? minCheckpoint.committedEnds().getOrDefault(shardId, 0L)
        : 0;
  }

  /**
   * Returns what copies must satisfy. After a promotion a copy can reach the ends of {@code
   * min_checkpoint} with the operations of a forked history. Unless this cluster leads in the
   * token's epoch, the token then asks for every write that was acknowledged before the request.
   */
  ReadRequirements resolveRequirements(ClusterState state) {
    ClusterInfo cluster = state.cluster();
    boolean hasSameEpoch = minCheckpoint.epoch() == cluster.getEpoch();
    boolean hasOneHistory =
        hasSameEpoch && (cluster.getEpoch() == 1 || Leadership.isLeader(cluster));
    return !hasMinCheckpoint() || hasOneHistory
        ? requirements
        : new ReadRequirements(
            0,
            requirements.allowsIncomplete() || (hasSameEpoch && !requirements.limitsStaleness()),
            true,
            null);
  }

  SearchBudget createBudget() {
    return new SearchBudget(receivedNanos + timeout.toNanos());
  }

  /** Returns options that read the snapshots of {@code pointInTime}. */
  ReadOptions withPointInTime(PointInTime pointInTime, Duration keepAlive) {
    return new ReadOptions(
        receivedNanos,
        timeout,
        new ReadRequirements(Long.MAX_VALUE, false, false, new Pin(pointInTime.id(), keepAlive)),
        NO_CHECKPOINT,
        Preference.forPointInTime(pointInTime),
        false,
        allowsPartialResults);
  }
}
