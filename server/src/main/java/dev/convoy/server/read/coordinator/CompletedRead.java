package dev.convoy.server.read.coordinator;

import dev.convoy.index.search.common.SearchBudget;
import dev.convoy.model.ClusterState;
import dev.convoy.model.ConvoyException;
import dev.convoy.model.ShardId;
import dev.convoy.model.proto.IndexInfo;
import dev.convoy.protocol.read.Freshness;
import dev.convoy.server.http.RestErrors;
import dev.convoy.server.read.local.ShardFailure;
import dev.convoy.transport.TransportException;
import java.util.List;
import tools.jackson.core.JsonGenerator;

/** The final outcome of a read over {@code shardCount} shards of {@code state}. */
public record CompletedRead<R>(
    ClusterState state,
    int shardCount,
    List<R> results,
    Freshness freshness,
    List<ShardFailure> failures,
    SearchBudget budget) {

  /** Returns this outcome with the nodes' results replaced by their combination. */
  public CompletedRead<R> withResult(R merged) {
    return new CompletedRead<>(state, shardCount, List.of(merged), freshness, failures, budget);
  }

  /** Returns this outcome with the worse of its freshness and {@code other}. */
  CompletedRead<R> addFreshness(Freshness other) {
    return new CompletedRead<>(
        state, shardCount, results, freshness.combine(other), failures, budget);
  }

  /**
   * Returns the outcome of {@code earlier}, with the failures, staleness and budget of this read.
   */
  CompletedRead<R> followRead(CompletedRead<R> earlier) {
    return new CompletedRead<>(
        earlier.state,
        earlier.shardCount,
        earlier.results,
        freshness.combine(earlier.freshness),
        earlier.failures.isEmpty() ? failures : earlier.failures,
        budget);
  }

  /** Returns the argument of {@link #withResult}. */
  public R getResult() {
    return results.getFirst();
  }

  public void requireAllShards() {
    if (!failures.isEmpty()) {
      if (failures.getFirst().error() instanceof TransportException) {
        budget.checkDeadline();
      }
      throw describeFailure(failures.getFirst());
    }
  }

  /**
   * Throws unless the failures are allowed. Partial results never excuse a broken freshness
   * promise.
   */
  void checkFailures(ReadOptions options) {
    boolean isPromised =
        options.resolvePromise(state).limitsStaleness() || options.minCheckpoint().isPresent();
    if (!options.allowsPartialResults() || isPromised || results.isEmpty()) {
      requireAllShards();
    }
  }

  /** Returns the failure's error with the name of its shard. */
  public ConvoyException describeFailure(ShardFailure failure) {
    ConvoyException error = failure.error();
    ShardId shardId = failure.target().shardId();
    return error.withReason(
        "shard [%s][%d] cannot answer: %s"
            .formatted(getIndexName(shardId), shardId.shard(), error.getReason()));
  }

  boolean hasTimedOut() {
    return !failures.isEmpty() && budget.getRemainingNanos() <= 0;
  }

  /** Writes the {@code _shards} and {@code _freshness} properties. */
  public void renderSummary(JsonGenerator json) {
    json.writeObjectPropertyStart("_shards");
    json.writeNumberProperty("total", shardCount);
    json.writeNumberProperty("successful", shardCount - failures.size());
    json.writeNumberProperty("skipped", 0);
    json.writeNumberProperty("failed", failures.size());
    if (!failures.isEmpty()) {
      json.writeArrayPropertyStart("failures");
      for (ShardFailure failure : failures) {
        json.writeStartObject();
        json.writeNumberProperty("shard", failure.target().shardId().shard());
        json.writeStringProperty("index", getIndexName(failure.target().shardId()));
        json.writePOJOProperty("reason", RestErrors.formatCause(failure.error()));
        json.writeEndObject();
      }
      json.writeEndArray();
    }
    json.writeEndObject();
    renderFreshness(json);
  }

  public void renderFreshness(JsonGenerator json) {
    json.writePOJOProperty("_freshness", freshness.toJson(state.cluster()));
  }

  private String getIndexName(ShardId shardId) {
    IndexInfo index = state.indices().get(shardId.indexUuid());
    return index == null ? ShardId.formatUuid(shardId.indexUuid()) : index.getName();
  }
}
