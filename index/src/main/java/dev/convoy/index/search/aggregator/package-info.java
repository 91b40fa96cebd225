/**
 * Aggregates the matches of one shard. A bucket is an integer, its state is an element of primitive
 * arrays, and documents arrive in batches. journal/block-engine.md has the reasons.
 */
@NullMarked
package dev.convoy.index.search.aggregator;

import org.jspecify.annotations.NullMarked;
