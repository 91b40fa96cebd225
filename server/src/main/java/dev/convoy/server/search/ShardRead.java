package dev.convoy.server.search;

import dev.convoy.index.search.common.SearchBudget;
import dev.convoy.model.ByteReader;
import dev.convoy.model.ByteWriter;
import dev.convoy.transport.Action;
import java.util.List;

/**
 * An operation that one node runs over snapshots of some of its shards.
 *
 * @param <R> one node's result
 */
interface ShardRead<R> {
  Action getAction();

  void writeTo(ByteWriter output);

  /**
   * Returns whether the read is repeatable, has a small result and is often done in a millisecond.
   */
  default boolean isShort() {
    return false;
  }

  R execute(List<OpenShard> shards, SearchBudget budget);

  void writeResult(R result, ByteWriter output);

  R readResult(ByteReader input);
}
