package dev.convoy.index.search.aggregation;

import dev.convoy.index.mapping.FieldType;
import dev.convoy.model.ByteReader;
import dev.convoy.model.ByteWriter;

/** A metric of a few numbers, which one class computes on the shards and on the coordinator. */
interface Summary extends Aggregation.State {
  /**
   * Adds a stored value of {@code type}. {@code weight} is 1 unless the aggregation has weights.
   */
  void addValue(FieldType type, long stored, double weight);

  void writeTo(ByteWriter output);

  /** Adds what {@link #writeTo} wrote. */
  void mergeFrom(ByteReader input);

  @Override
  default void mergeFrom(ByteReader input, RenderContext context) {
    mergeFrom(input);
  }
}
