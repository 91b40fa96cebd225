package dev.convoy.server.read.local;

import dev.convoy.index.search.common.SearchBudget;
import dev.convoy.model.ByteReader;
import dev.convoy.model.ByteWriter;
import dev.convoy.model.proto.IndexInfo;
import dev.convoy.transport.Action;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * An operation that one node runs over snapshots of some of its shards.
 *
 * @param <R> one node's result
 */
public interface ShardRead<R> {
  Action getAction();

  void writeTo(ByteWriter output);

  /**
   * Returns whether the read is repeatable, has a small result and is often done in a millisecond.
   */
  default boolean isShort() {
    return false;
  }

  /**
   * Returns whether the result can depend on what {@code index} has indexed at or below {@code
   * path}. The empty path stands for whole documents.
   */
  default boolean mayReadPath(IndexInfo index, String path) {
    return path.isEmpty();
  }

  /** Returns this read for a target that is known to lack acknowledged writes. */
  default ShardRead<R> markIncomplete() {
    return this;
  }

  /** Returns whether the aliases of the catalog can change the result, apart from the target. */
  default boolean mayQueryAliases() {
    return false;
  }

  /**
   * Returns a cheaper local read whose result must not be merged with another, or null if there is
   * none.
   */
  default @Nullable ShardRead<R> findFinalRead() {
    return null;
  }

  /** Returns {@code targets}, which are newest first, in the order in which to read them. */
  default List<ShardTarget> orderTargets(List<ShardTarget> targets) {
    return targets;
  }

  /** Reads every batch of {@code shards}. The first one is open. */
  R execute(ShardBatches shards, SearchBudget budget);

  void writeResult(R result, ByteWriter output);

  R readResult(ByteReader input);
}
