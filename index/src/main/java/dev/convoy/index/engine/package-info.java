/** The storage engine of one shard copy. See docs/storage-engine.md. */
@NullMarked
package dev.convoy.index.engine;

import org.jspecify.annotations.NullMarked;
