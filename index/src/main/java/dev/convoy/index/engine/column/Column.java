package dev.convoy.index.engine.column;

import org.apache.lucene.index.PointValues;
import org.jspecify.annotations.Nullable;

/**
 * One field of one leaf.
 *
 * @param bounds present for numeric and sequence number columns
 * @param terms present for keyword and text columns
 * @param points present for the geo point columns of segments
 * @param valueIndex present with {@code points}, and for a segment's widely spread integers
 */
public record Column(
    String name,
    ColumnType type,
    DocumentIndex documents,
    LongArray values,
    @Nullable ValueBounds bounds,
    @Nullable InvertedIndex terms,
    @Nullable PointValues points,
    @Nullable ValueIndex valueIndex) {}
