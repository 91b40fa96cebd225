package dev.convoy.protocol.write;

import dev.convoy.model.ClusterState;
import dev.convoy.model.ConvoyException;
import dev.convoy.model.ErrorCode;
import dev.convoy.model.WriteResult;
import dev.convoy.model.proto.IndexInfo;
import dev.convoy.protocol.controller.catalog.Aliases;
import dev.convoy.protocol.controller.catalog.BackingIndexNames;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the items of one id in request order across the steps of a request. An item that got a 5xx
 * may still be logged or run again, and the client repeats one that got a 429. Either would then
 * overwrite a later one.
 */
final class ItemOrder {
  private final ClusterState state;
  private final Map<DocumentKey, ConvoyException> errors = new HashMap<>();

  /** {@code name} is the stream's for a backing index. */
  private record DocumentKey(String name, @Nullable String id) {}

  ItemOrder(ClusterState state) {
    this.state = state;
  }

  /** Takes note of the failures among {@code items}, which have run. */
  void addResults(List<BulkItem> items) {
    items.forEach(this::addResult);
  }

  void addResult(BulkItem item) {
    if (item.getWrite().id() != null
        && item.getResult() instanceof WriteResult.Failure(ConvoyException error)
        && error.isRetryable()) {
      if (error.hasCode(ErrorCode.TAIL_OUTSTANDING)) {
        errors.putIfAbsent(createKey(item), error);
      } else if (error.isResourceExhausted()) {
        errors.merge(
            createKey(item),
            error,
            (earlier, later) -> earlier.hasCode(ErrorCode.TAIL_OUTSTANDING) ? later : earlier);
      } else {
        errors.put(
            createKey(item),
            ConvoyException.shardUnavailable(
                "an earlier item with this id is not acknowledged: " + error.getReason()));
      }
    }
  }

  /**
   * Fails each of {@code items} that would still run or be forwarded after a failed one of its id.
   */
  void propagateFailures(List<BulkItem> items) {
    for (BulkItem item : items) {
      if (item.getResult() == null || item.hasFailedWith(ErrorCode.FOLLOWER_READ_ONLY)) {
        failIfSuccessor(item);
      } else {
        addResult(item);
      }
    }
  }

  /** Fails {@code item} if it must not run, and returns whether it did. */
  boolean failIfSuccessor(BulkItem item) {
    ConvoyException error = hasFailures() ? errors.get(createKey(item)) : null;
    if (error != null) {
      item.fail(error);
    }
    return error != null;
  }

  boolean hasFailures() {
    return !errors.isEmpty();
  }

  /** Fails those of {@code pendingItems} that must not run, and returns the others. */
  List<BulkItem> failSuccessors(List<BulkItem> pendingItems) {
    List<BulkItem> remaining = new ArrayList<>(pendingItems.size());
    for (BulkItem item : pendingItems) {
      if (!failIfSuccessor(item)) {
        remaining.add(item);
      }
    }
    return remaining;
  }

  private DocumentKey createKey(BulkItem item) {
    String name =
        Objects.requireNonNullElse(
            Aliases.findWriteTarget(state, item.getTarget()), item.getTarget());
    IndexInfo index = state.indicesByName().get(name);
    return new DocumentKey(
        index == null ? BackingIndexNames.parseStreamName(name) : ClusterState.getAccessName(index),
        item.getWrite().id());
  }
}
