package dev.convoy.server.api.write;

import dev.convoy.index.write.UpdateBody;
import dev.convoy.model.ByteOrderMark;
import dev.convoy.model.CheckpointToken;
import dev.convoy.model.ConvoyException;
import dev.convoy.model.ErrorCode;
import dev.convoy.model.MemoryBudget;
import dev.convoy.model.WriteItem;
import dev.convoy.model.WriteResult;
import dev.convoy.model.format.Capability;
import dev.convoy.protocol.controller.leadership.Completeness;
import dev.convoy.protocol.controller.settings.ClusterSettings;
import dev.convoy.protocol.write.BulkItem;
import dev.convoy.protocol.write.TargetRequirement;
import dev.convoy.server.http.ClientDialect;
import dev.convoy.server.http.Privilege;
import dev.convoy.server.http.RestRequest;
import dev.convoy.server.http.RestResponse;
import dev.convoy.server.http.Route;
import dev.convoy.server.http.Router;
import dev.convoy.server.http.RsyslogRetries;
import dev.convoy.server.monitor.MonitorRegistry;
import dev.convoy.server.monitor.WriteStage;
import dev.convoy.server.monitor.WriteStageTimers;
import dev.convoy.server.runtime.HeapBudgets;
import dev.convoy.server.write.WriteCoordinator;
import dev.convoy.server.write.WriteOptions;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Function;

/** {@code _bulk} and the single-document write endpoints. */
final class WriteEndpoints {
  /** The heap that an item's objects and its part of the response take, besides its source. */
  static final int ITEM_OVERHEAD_BYTES = 512;

  private static final int MAX_BULK_ITEMS = 1_000_000;
  private static final Set<String> PARAMETERS =
      Set.of(
          "refresh",
          "timeout",
          "pipeline",
          "require_alias",
          "require_data_stream",
          "version_type",
          "wait_for_active_shards");

  private final WriteCoordinator coordinator;
  private final LeaderForwarder forwarder;
  private final MemoryBudget itemBudget;
  private final long maxDocumentBytes;
  private final WriteStageTimers stages;
  private final LongAdder acknowledgedCount = new LongAdder();
  private final LongAdder conflictCount = new LongAdder();
  private final LongAdder failedCount = new LongAdder();

  WriteEndpoints(
      WriteCoordinator coordinator,
      LeaderForwarder forwarder,
      HeapBudgets budgets,
      WriteStageTimers stages) {
    this.stages = stages;
    this.coordinator = coordinator;
    this.forwarder = forwarder;
    this.itemBudget = budgets.writeItems;
    this.maxDocumentBytes = budgets.maxDocumentBytes;
  }

  void registerRoutes(Router router) {
    Set<String> conditional =
        Route.addParameters(PARAMETERS, "if_seq_no", "if_primary_term", "version");
    Set<String> indexing = Route.addParameters(conditional, "op_type");
    Route.Handler index = request -> writeDocument(request, readOperationType(request));
    router.addWithBody(
        "POST|PUT",
        "/_bulk|/{target}/_bulk",
        Privilege.WRITE,
        Route.addParameters(PARAMETERS, "include_source_on_error"),
        this::writeBulk);
    router.addWithBody("POST", "/{target}/_doc", Privilege.WRITE, indexing, index);
    router.addWithBody("POST|PUT", "/{target}/_doc/{id}", Privilege.WRITE, indexing, index);
    router.addWithBody(
        "POST|PUT",
        "/{target}/_create/{id}",
        Privilege.WRITE,
        Route.addParameters(PARAMETERS, "version"),
        request -> writeDocument(request, WriteItem.Type.CREATE));
    router.addWithBody(
        "POST",
        "/{target}/_update/{id}",
        Privilege.WRITE,
        Route.addParameters(conditional, "retry_on_conflict", "doc_as_upsert"),
        request -> writeDocument(request, WriteItem.Type.UPDATE));
    router.add(
        "DELETE",
        "/{target}/_doc/{id}",
        Privilege.WRITE,
        conditional,
        request -> writeDocument(request, WriteItem.Type.DELETE));
  }

  void registerMetrics(MonitorRegistry monitor) {
    monitor.addCounter("convoy.write.items", acknowledgedCount::sum, "result", "acknowledged");
    monitor.addCounter("convoy.write.items", conflictCount::sum, "result", "conflict");
    monitor.addCounter("convoy.write.items", failedCount::sum, "result", "failed");
  }

  private CompletableFuture<RestResponse> writeBulk(RestRequest request) {
    long receivedNanos = stages.finishStage(WriteStage.RECEIVE, request.receivedNanos());
    if (!request.getParameter("version_type", "internal").equals("internal")) {
      throw ConvoyException.illegalArgument(
          "an external [version_type] belongs on each action line");
    }
    // An invalid value must be refused before anything is written.
    var _ = request.getBoolean("include_source_on_error", true);
    int maxItemCount =
        (int) Math.min(MAX_BULK_ITEMS, itemBudget.getLimitBytes() / ITEM_OVERHEAD_BYTES);
    List<BulkItem> items =
        BulkParser.parse(
            request.body(),
            Objects.requireNonNullElse(request.findDefaultTarget(), ""),
            maxItemCount);
    long parsedNanos = stages.finishStage(WriteStage.PARSE, receivedNanos);
    // The results can arrive before the routing thread has recorded its end.
    var routedNanos = new AtomicLong(parsedNanos);
    boolean wasIncomplete = isIncomplete();
    CompletableFuture<RestResponse> response =
        writeItems(
            request,
            items,
            token -> {
              long writtenNanos = stages.finishStage(WriteStage.PRIMARIES, routedNanos.get());
              RestResponse rendered = renderBulk(request, items, token, wasIncomplete);
              stages.finishStage(WriteStage.RENDER, writtenNanos);
              return rendered;
            });
    routedNanos.set(stages.finishStage(WriteStage.ROUTE, parsedNanos));
    return response;
  }

  private RestResponse renderBulk(
      RestRequest request, List<BulkItem> items, CheckpointToken token, boolean wasIncomplete) {
    throwIfAllRefused(items);
    if (request.context().retriesOnlyWholeRequests()) {
      throwIfAnyIsRetryable(items);
    }
    long elapsedNanos = System.nanoTime() - request.receivedNanos();
    return WriteResponses.formatBulk(
        items,
        token,
        TimeUnit.NANOSECONDS.toMillis(elapsedNanos),
        selectFormat(
            request,
            !ClientDialect.rejectsUnknownKeys(request)
                && ClusterSettings.includesBulkCheckpoint(coordinator.getState().cluster()),
            wasIncomplete));
  }

  private CompletableFuture<RestResponse> writeDocument(RestRequest request, WriteItem.Type type) {
    int sourceLength = type == WriteItem.Type.DELETE ? 0 : request.body().length;
    if (sourceLength == 0 && type != WriteItem.Type.DELETE) {
      throw new ConvoyException(ErrorCode.PARSE, "request body is required");
    }
    int sourceOffset = ByteOrderMark.skipMark(request.body(), 0, sourceLength);
    // The high-level clients repeat the body's option in the URL. Only the body reaches the shard.
    if (request.getBoolean("doc_as_upsert", false)
        && !"true"
            .equals(UpdateBody.findCondition(request.body(), sourceOffset, "doc_as_upsert"))) {
      throw ConvoyException.illegalArgument(
          "parameter [doc_as_upsert] must also be set in the body");
    }
    var write =
        new WriteItem(
                type,
                request.findParameter("id"),
                readCondition(request, type, sourceOffset, "if_seq_no"),
                readCondition(request, type, sourceOffset, "if_primary_term"),
                request.body(),
                sourceOffset,
                sourceLength - sourceOffset)
            .withExternalVersion(
                BulkAction.parseVersion(
                    type, request.findParameter("version"), request.findParameter("version_type")));
    var item = new BulkItem(request.getParameter("target"), write);
    boolean wasIncomplete = isIncomplete();
    return writeItems(
        request,
        List.of(item),
        token ->
            WriteResponses.formatDocument(item, token, selectFormat(request, true, wasIncomplete)));
  }

  private boolean isIncomplete() {
    return Completeness.mayLackWrites(coordinator.getState().cluster());
  }

  /** {@code wasIncomplete} is from before the writes, during which a merge can begin or end. */
  private WriteResponses.Format selectFormat(
      RestRequest request, boolean hasCheckpoint, boolean wasIncomplete) {
    return new WriteResponses.Format(
        WriteOptions.isRefreshForced(request),
        request.context().getClientDialect().requiresType(),
        hasCheckpoint,
        request.getBoolean("include_source_on_error", true),
        wasIncomplete || isIncomplete());
  }

  private CompletableFuture<RestResponse> writeItems(
      RestRequest request,
      List<BulkItem> items,
      Function<CheckpointToken, RestResponse> formatter) {
    WriteOptions options = WriteOptions.fromRequest(request);
    items.forEach(this::failIfOversized);
    items.forEach(this::failIfUnavailable);
    applyRequirements(request, items);
    long reservedBytes = (long) items.size() * ITEM_OVERHEAD_BYTES;
    itemBudget.reserve(reservedBytes);
    Executor executor = coordinator.selectExecutor(items.size(), request.executor());
    return CompletableFuture.completedFuture(items)
        .thenCompose(_ -> forwarder.write(items, options, executor))
        .thenApply(
            token -> {
              countResults(items);
              return formatter.apply(token);
            })
        .whenComplete((_, _) -> itemBudget.release(reservedBytes));
  }

  private static void applyRequirements(RestRequest request, List<BulkItem> items) {
    Map<TargetRequirement, Boolean> defaults = new EnumMap<>(TargetRequirement.class);
    for (TargetRequirement requirement : TargetRequirement.values()) {
      if (request.getBoolean(requirement.getParameterName(), false)) {
        defaults.put(requirement, true);
      }
    }
    if (!defaults.isEmpty()) {
      items.forEach(item -> item.inheritRequirements(defaults));
    }
  }

  /** A shipper would drop the item after a 400, and repeats it after a 503. */
  private void failIfUnavailable(BulkItem item) {
    WriteItem write = item.getWrite();
    boolean isVersioned = write.externalVersion() != null;
    if ((isVersioned || !write.dynamicTemplates().isEmpty())
        && item.getResult() == null
        && !(isVersioned ? Capability.EXTERNAL_VERSIONS : Capability.EXPORTED_TEMPLATES)
            .isActive(coordinator.getState().cluster())) {
      item.fail(
          ConvoyException.shardUnavailable(
              "[%s] is not available until every node has been upgraded"
                  .formatted(isVersioned ? "version" : "dynamic_templates")));
    }
  }

  private void failIfOversized(BulkItem item) {
    int length = item.getWrite().sourceLength();
    if (length > maxDocumentBytes) {
      item.fail(
          new ConvoyException(
              ErrorCode.CONTENT_TOO_LONG,
              "document of %d bytes exceeds the limit of %d bytes, which grows with the heap"
                  .formatted(length, maxDocumentBytes)));
    }
  }

  /** A conflict is the right answer to a replay or a lost race, and no failure. */
  private void countResults(List<BulkItem> items) {
    int conflicts = 0;
    int failures = 0;
    for (BulkItem item : items) {
      if (item.hasFailedWith(ErrorCode.VERSION_CONFLICT)) {
        conflicts++;
      } else if (item.getResult() instanceof WriteResult.Failure) {
        failures++;
      }
    }
    conflictCount.add(conflicts);
    failedCount.add(failures);
    acknowledgedCount.add(items.size() - conflicts - failures);
  }

  /**
   * Shippers and load balancers act on the HTTP status, so a bulk whose items were all refused by a
   * follower, for lack of a privilege or a leader, or by overload fails as a whole.
   */
  private static void throwIfAllRefused(List<BulkItem> items) {
    if (items.getFirst().getResult() instanceof WriteResult.Failure(ConvoyException error)
        && (error.hasCode(ErrorCode.ACCESS_DENIED)
            || error.hasCode(ErrorCode.FOLLOWER_READ_ONLY)
            || error.hasCode(ErrorCode.NO_WRITABLE_LEADER)
            || error.isResourceExhausted())
        && items.stream().allMatch(item -> WriteResponses.getStatus(item) == error.getStatus())) {
      throw error;
    }
  }

  /** The status is 503 even for an item's 429, because other items may be stored. */
  private static void throwIfAnyIsRetryable(List<BulkItem> items) {
    for (BulkItem item : items) {
      if (item.getResult() instanceof WriteResult.Failure(ConvoyException error)
          && RsyslogRetries.isRetryable(error.getStatus())) {
        throw ConvoyException.shardUnavailable(
            "repeat the bulk, since an item failed: " + error.getReason());
      }
    }
  }

  private static long readCondition(
      RestRequest request, WriteItem.Type type, int sourceOffset, String name) {
    String text = request.findParameter(name);
    return BulkAction.parseCondition(
        name,
        text == null && type == WriteItem.Type.UPDATE
            ? UpdateBody.findCondition(request.body(), sourceOffset, name)
            : text);
  }

  private static WriteItem.Type readOperationType(RestRequest request) {
    String defaultType = request.findParameter("id") == null ? "create" : "index";
    String type = request.getParameter("op_type", defaultType);
    return switch (type) {
      case "create" -> WriteItem.Type.CREATE;
      case "index" -> WriteItem.Type.INDEX;
      default ->
          throw ConvoyException.illegalArgument(
              "[op_type] must be [create] or [index] but was [" + type + "]");
    };
  }
}
