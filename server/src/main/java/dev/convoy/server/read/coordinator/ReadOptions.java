package dev.convoy.server.read.coordinator;

import dev.convoy.index.search.common.SearchBudget;
import dev.convoy.index.search.common.SearchLimits;
import dev.convoy.model.CheckpointToken;
import dev.convoy.model.ClusterState;
import dev.convoy.protocol.controller.settings.ClusterSettings;
import dev.convoy.protocol.read.Freshness;
import dev.convoy.protocol.read.FreshnessPromise;
import dev.convoy.protocol.read.MinCheckpoint;
import dev.convoy.server.http.RequestContext;
import dev.convoy.server.http.RestRequest;
import dev.convoy.server.read.local.Pin;
import dev.convoy.server.read.local.PointInTime;
import dev.convoy.server.read.local.Preference;
import dev.convoy.server.read.local.ReadExecutor;
import dev.convoy.server.read.local.ReadRequirements;
import java.time.Duration;
import java.util.Set;

/**
 * The query parameters that every read shares.
 *
 * @param isRealtime whether a leader index is read from its primary
 * @param defaultBoundAllowsIncomplete {@code allow_incomplete} under the cluster's default bound
 */
public record ReadOptions(
    RequestContext context,
    long receivedNanos,
    Duration timeout,
    ReadRequirements requirements,
    MinCheckpoint minCheckpoint,
    Preference preference,
    boolean isRealtime,
    boolean allowsPartialResults,
    boolean defaultBoundAllowsIncomplete) {
  public static final Set<String> PARAMETERS =
      Set.of("max_staleness", "allow_incomplete", "min_checkpoint", "preference", "timeout");

  private static final Duration DEFAULT_TIMEOUT = Duration.ofSeconds(30);
  private static final Duration MAX_TIMEOUT = Duration.ofMinutes(10);

  /** {@code defaultsToRealtime} has no effect if the request names copies or a freshness bound. */
  public static ReadOptions parse(RestRequest request, boolean defaultsToRealtime) {
    String token = request.findParameter("min_checkpoint");
    String preference = request.getParameter("preference", "");
    Duration timeout = request.getDuration("timeout", DEFAULT_TIMEOUT);
    SearchLimits.checkLimit("[timeout] in ms", timeout.toMillis(), MAX_TIMEOUT.toMillis());
    var promise =
        new FreshnessPromise(
            request.getDuration("max_staleness", Duration.ofNanos(Freshness.UNBOUNDED)).toNanos(),
            request.getBoolean("allow_incomplete", false),
            token != null);
    return new ReadOptions(
        request.context(),
        request.receivedNanos(),
        timeout,
        new ReadRequirements(promise, null),
        token == null ? MinCheckpoint.NONE : new MinCheckpoint(CheckpointToken.parse(token)),
        Preference.parse(preference),
        defaultsToRealtime && preference.isEmpty() && !promise.limitsStaleness(),
        request.getBoolean("allow_partial_search_results", false),
        request.getBoolean("allow_incomplete", true));
  }

  /**
   * Returns what the read promises in {@code cluster}, whose default applies if it names no bound.
   */
  FreshnessPromise resolvePromise(ClusterState state) {
    FreshnessPromise promise = minCheckpoint.tightenPromise(state, requirements.promise());
    Duration defaultBound =
        promise.limitsStaleness() || requirements.pin() != null
            ? null
            : ClusterSettings.findDefaultMaxStaleness(state.cluster());
    return defaultBound == null
        ? promise
        : new FreshnessPromise(
            defaultBound.toNanos(), defaultBoundAllowsIncomplete, promise.waitsForLaggingCopy());
  }

  SearchBudget createBudget(ReadExecutor executor) {
    return executor.createBudget(receivedNanos + timeout.toNanos(), context::isCancelled);
  }

  /** Returns options that read the snapshots of {@code pointInTime}. */
  ReadOptions withPointInTime(PointInTime pointInTime, Duration keepAlive) {
    return new ReadOptions(
        context,
        receivedNanos,
        timeout,
        new ReadRequirements(
            new FreshnessPromise(
                Freshness.UNBOUNDED, requirements.promise().acceptsLastState(), false),
            new Pin(pointInTime.id(), keepAlive)),
        MinCheckpoint.NONE,
        Preference.forPointInTime(pointInTime),
        false,
        allowsPartialResults,
        defaultBoundAllowsIncomplete);
  }
}
