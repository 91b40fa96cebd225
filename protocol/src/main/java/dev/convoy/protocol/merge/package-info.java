/**
 * Merges the tails of other clusters into a leader's shards, without I/O. See
 * docs/tail-recovery.md.
 */
@NullMarked
package dev.convoy.protocol.merge;

import org.jspecify.annotations.NullMarked;
