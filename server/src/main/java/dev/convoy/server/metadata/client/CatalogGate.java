package dev.convoy.server.metadata.client;

import dev.convoy.model.ClusterState;
import dev.convoy.model.ConvoyException;
import dev.convoy.model.ErrorCode;
import dev.convoy.model.Quantities;
import dev.convoy.protocol.controller.leadership.Leadership;
import dev.convoy.server.http.Privilege;
import dev.convoy.server.http.RequestGate;
import dev.convoy.server.http.RestRequest;
import dev.convoy.server.http.RestResponse;
import dev.convoy.server.http.Route;
import dev.convoy.server.http.Router;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Holds a request until this node's catalog has every change that was acknowledged before it.
 *
 * @param isCatalogKey whether an {@code Authorization} header is checked against the catalog
 * @param defaultWriteTimeout how long a write without a {@code timeout} waits
 */
public record CatalogGate(
    MetadataService metadata, Predicate<String> isCatalogKey, Duration defaultWriteTimeout)
    implements RequestGate {
  /** With these, an operator diagnoses and repairs a cluster whose controllers grant no lease. */
  private static final List<String> DIAGNOSTIC_PATH_PREFIXES =
      List.of(
          "/_cat/health",
          "/_cat/nodes",
          "/_tasks",
          "/_cluster/controllers",
          "/_cluster/health",
          "/_failover",
          "/_regions",
          "/_traffic",
          "/metrics");

  /** Requests that concern this cluster alone, and so must work without the write lease. */
  private static final Pattern LOCAL_CHANGE_PATTERN =
      Pattern.compile("/_(cluster|nodes|ccr)/|/_(flush|forcemerge|repair|refresh)$");

  /** The leader cluster acknowledges a new key without waiting for a follower's nodes. */
  @Override
  public boolean knowsCredential(@Nullable String authorizationHeader) {
    return isCurrentLeader() || !usesCatalogKey(authorizationHeader);
  }

  @Override
  public CompletableFuture<?> confirmCredentials(long sinceNanos, Executor ioThread) {
    return CatalogBarrier.poll(
        () -> metadata.getCatalogFreshAtNanos() >= sinceNanos || isCurrentLeader(),
        CatalogBarrier.TIMEOUT,
        ioThread,
        () ->
            new ConvoyException(
                ErrorCode.CREDENTIALS_NOT_LOADED,
                "the credential is not valid here, and this node's catalog may be outdated"));
  }

  @Override
  public CompletableFuture<?> admitRequest(
      Router.Match match, @Nullable String authorizationHeader, Executor ioThread) {
    CompletableFuture<?> admission = waitForLeases(match, authorizationHeader, ioThread);
    return match.route().privilege() != Privilege.PUBLIC && usesCatalogKey(authorizationHeader)
        ? admission.thenCompose(_ -> CatalogBarrier.waitForRevocations(metadata, ioThread))
        : admission;
  }

  private CompletableFuture<?> waitForLeases(
      Router.Match match, @Nullable String authorizationHeader, Executor ioThread) {
    Route route = match.route();
    if ((changesCatalog(route) || isRefresh(route)) && !isDiagnostic(route)) {
      // The lease does not cover what writes and policies create, which the request may name.
      return CatalogBarrier.waitForLease(metadata, ioThread)
          .thenCompose(_ -> waitForGroupChanges(route, ioThread))
          .thenCompose(_ -> metadata.synchronizeState());
    }
    if ((route.privilege() == Privilege.WRITE || route.privilege() == Privilege.READ_AND_WRITE)
        && !isOpen()) {
      String timeout = match.parameters().get("timeout");
      return CatalogBarrier.waitForLeaseBeforeWrite(
          metadata,
          timeout == null ? defaultWriteTimeout : Quantities.parseDuration("timeout", timeout),
          ioThread);
    }
    if (metadata.hasCatalogLease()
        || route.privilege() == Privilege.PUBLIC
        || ((isDiagnostic(route) || mayRunWithoutLease(match))
            && !usesCatalogKey(authorizationHeader))) {
      return CompletableFuture.completedFuture(true);
    }
    return route.privilege() == Privilege.READ
        ? CatalogBarrier.waitForLeaseBeforeRead(metadata, ioThread)
        : CatalogBarrier.waitForLease(metadata, ioThread);
  }

  private boolean mayRunWithoutLease(Router.Match match) {
    Route route = match.route();
    return route.privilege() == Privilege.READ
        && (checksLeaseItself(route)
            || (route.parameters().contains("allow_incomplete")
                && CatalogBarrier.acceptsLastState(metadata.getState(), match.parameters())));
  }

  /** The options of these reads are in their body, or in the stored scroll. */
  private static boolean checksLeaseItself(Route route) {
    return route.pattern().endsWith("/_msearch")
        || (route.pattern().startsWith("/_search/scroll") && !route.method().equals("DELETE"));
  }

  /**
   * A write that creates an index waits for no other node, so a missing index needs confirmation.
   * Writes confirm it themselves, item by item.
   */
  @Override
  public CompletableFuture<RestResponse> invokeHandler(RestRequest request, Executor executor) {
    Route route = request.route();
    if (deletesMirroredEntry(route) && !Leadership.isLeader(metadata.getState().cluster())) {
      return deleteOnFollower(request, executor);
    }
    if (deletesMirroredEntry(route) && Leadership.hasGroup(metadata.getState().cluster())) {
      return deleteWithConfirmation(request, metadata::synchronizeGroup);
    }
    if (rollsOverUnconfirmedName(request)) {
      return waitForLeaderCatalog(request, request.receivedNanos())
          .thenRun(request.context()::checkCredential)
          .thenComposeAsync(_ -> route.handler().handle(request), executor);
    }
    if (route.privilege() == Privilege.WRITE || changesCatalog(route)) {
      return route.handler().handle(request);
    }
    long initialVersion = metadata.getState().version();
    return CompletableFuture.completedFuture(request)
        .thenCompose(route.handler()::handle)
        .exceptionallyCompose(
            failure ->
                Async.unwrapFailure(failure) instanceof ConvoyException error
                        && error.isIndexNotFound()
                    ? repeatIfOutdated(request, initialVersion, error, executor)
                    : CompletableFuture.failedFuture(failure));
  }

  /**
   * A client takes a 404 or a skipped name for a completed deletion, so the name must be absent on
   * the leader too.
   */
  private CompletableFuture<RestResponse> deleteOnFollower(RestRequest request, Executor executor) {
    if (maySkipNames(request)) {
      return runInConfirmedCatalog(request, executor);
    }
    return CompletableFuture.completedFuture(request)
        .thenCompose(request.route().handler()::handle)
        .exceptionallyCompose(
            failure ->
                Async.unwrapFailure(failure) instanceof ConvoyException error && error.isNotFound()
                    ? runInConfirmedCatalog(request, executor)
                    : CompletableFuture.failedFuture(failure));
  }

  /** A follower's 400 would deny a stream that its leader has. */
  private boolean rollsOverUnconfirmedName(RestRequest request) {
    ClusterState state = metadata.getState();
    return !Leadership.isLeader(state.cluster())
        && request.route().pattern().endsWith("/_rollover")
        && !state.streams().containsKey(request.getParameter("target"));
  }

  /** A name may be absent through an earlier attempt that no majority of the group holds yet. */
  private CompletableFuture<RestResponse> deleteWithConfirmation(
      RestRequest request, Supplier<CompletableFuture<?>> confirmAbsence) {
    boolean maySkipNames = maySkipNames(request) || request.route().pattern().equals("/_aliases");
    CompletableFuture<RestResponse> outcome =
        CompletableFuture.completedFuture(request).thenCompose(request.route().handler()::handle);
    return outcome
        .handle(
            (_, failure) ->
                failure == null
                    ? maySkipNames
                    : Async.unwrapFailure(failure) instanceof ConvoyException error
                        && error.isNotFound())
        .thenCompose(
            mustWait -> mustWait ? confirmAbsence.get().thenCompose(_ -> outcome) : outcome);
  }

  private static boolean maySkipNames(RestRequest request) {
    return request.getBoolean("ignore_unavailable", false)
        || Stream.of("target", "name")
            .anyMatch(key -> request.getParameter(key, "").matches("_all|.*\\*.*"));
  }

  private CompletableFuture<RestResponse> runInConfirmedCatalog(
      RestRequest request, Executor executor) {
    // The catalog can also have deletions from after the first confirmation.
    return waitForLeaderCatalog(request, request.receivedNanos())
        .thenRun(request.context()::checkCredential)
        .thenComposeAsync(
            _ ->
                deleteWithConfirmation(
                    request, () -> waitForLeaderCatalog(request, System.nanoTime())),
            executor);
  }

  private CompletableFuture<?> waitForLeaderCatalog(RestRequest request, long sinceNanos) {
    return CatalogBarrier.poll(
        () -> metadata.getCatalogFreshAtNanos() >= sinceNanos,
        CatalogBarrier.TIMEOUT,
        request.executor(),
        () ->
            new ConvoyException(
                ErrorCode.CATALOG_NOT_READY,
                "the request may name something that only the leader cluster has, and that cluster has not confirmed this catalog"));
  }

  private CompletableFuture<RestResponse> repeatIfOutdated(
      RestRequest request, long initialVersion, ConvoyException error, Executor executor) {
    // A repetition of _delete_by_query would hide what the first attempt has deleted.
    boolean isRepeatable = request.route().privilege() != Privilege.READ_AND_WRITE;
    return CatalogBarrier.waitUntilCurrent(metadata, request.receivedNanos(), request.executor())
        .thenComposeAsync(
            _ ->
                isRepeatable && metadata.getState().version() != initialVersion
                    ? request.route().handler().handle(request)
                    : CompletableFuture.failedFuture(error),
            executor);
  }

  private CompletableFuture<?> waitForGroupChanges(Route route, Executor ioThread) {
    return LOCAL_CHANGE_PATTERN.matcher(route.pattern()).find()
        ? CompletableFuture.completedFuture(true)
        : CatalogBarrier.waitForGroupChanges(metadata, ioThread);
  }

  private boolean isOpen() {
    return metadata.hasCatalogLease() && !CatalogBarrier.mayLackGroupChanges(metadata);
  }

  private boolean isCurrentLeader() {
    return Leadership.isLeader(metadata.getState().cluster()) && isOpen();
  }

  private boolean usesCatalogKey(@Nullable String authorizationHeader) {
    return authorizationHeader != null && isCatalogKey.test(authorizationHeader);
  }

  private static boolean deletesMirroredEntry(Route route) {
    return (route.method().equals("DELETE") || route.pattern().equals("/_aliases"))
        && changesCatalog(route)
        && !isDiagnostic(route)
        && !LOCAL_CHANGE_PATTERN.matcher(route.pattern()).find();
  }

  private static boolean isRefresh(Route route) {
    return route.pattern().endsWith("/_refresh");
  }

  private static boolean changesCatalog(Route route) {
    return (route.privilege() == Privilege.ADMIN || route.privilege() == Privilege.FOLLOW)
        && !route.method().equals("GET");
  }

  private static boolean isDiagnostic(Route route) {
    return route.pattern().equals("/")
        || DIAGNOSTIC_PATH_PREFIXES.stream().anyMatch(route.pattern()::startsWith);
  }
}
