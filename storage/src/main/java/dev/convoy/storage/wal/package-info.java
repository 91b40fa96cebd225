/** The per-node write-ahead log. */
@NullMarked
package dev.convoy.storage.wal;

import org.jspecify.annotations.NullMarked;
