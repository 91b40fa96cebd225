/** Runs a search over shard snapshots and produces results that merge in any order. */
@NullMarked
package dev.convoy.index.search;

import org.jspecify.annotations.NullMarked;
