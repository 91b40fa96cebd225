package dev.convoy.protocol.write;

import dev.convoy.model.ClusterState;
import dev.convoy.model.ConvoyException;
import dev.convoy.model.ErrorCode;
import dev.convoy.model.WriteResult;
import dev.convoy.model.proto.IndexInfo;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the items of one id in request order across the steps of a request. An item that got a 5xx
 * may still be logged or run again, and would then overwrite a later one.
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
    for (BulkItem item : items) {
      if (item.getWrite().id() != null
          && item.getResult() instanceof WriteResult.Failure(ConvoyException error)
          && error.isServerFailure()) {
        if (error.hasCode(ErrorCode.TAIL_OUTSTANDING)) {
          errors.putIfAbsent(createKey(item), error);
        } else {
          errors.put(
              createKey(item),
              ConvoyException.shardUnavailable(
                  "an earlier item with this id is not acknowledged: " + error.getReason()));
        }
      }
    }
  }

  boolean hasFailures() {
    return !errors.isEmpty();
  }

  /** Fails those of {@code pendingItems} that must not run, and returns the others. */
  List<BulkItem> failSuccessors(List<BulkItem> pendingItems) {
    List<BulkItem> remaining = new ArrayList<>(pendingItems.size());
    for (BulkItem item : pendingItems) {
      ConvoyException error = errors.get(createKey(item));
      if (error == null) {
        remaining.add(item);
      } else {
        item.fail(error);
      }
    }
    return remaining;
  }

  private DocumentKey createKey(BulkItem item) {
    IndexInfo index = state.indicesByName().get(item.getTarget());
    return new DocumentKey(
        index == null ? item.getTarget() : ClusterState.getAccessName(index), item.getWrite().id());
  }
}
