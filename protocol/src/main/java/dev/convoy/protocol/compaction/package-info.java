/** Decides when and where a shard's history is compacted. */
@NullMarked
package dev.convoy.protocol.compaction;

import org.jspecify.annotations.NullMarked;
