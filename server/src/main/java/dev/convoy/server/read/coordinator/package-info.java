/** Resolves a read, sends it to one copy of each shard, and merges the results. */
@NullMarked
package dev.convoy.server.read.coordinator;

import org.jspecify.annotations.NullMarked;
