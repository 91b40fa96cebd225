/** Shard commits in the object store: upload, bootstrap and garbage collection. */
@NullMarked
package dev.convoy.server.store;

import org.jspecify.annotations.NullMarked;
