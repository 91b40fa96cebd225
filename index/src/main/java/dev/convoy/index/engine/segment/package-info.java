/** Immutable segment files: the history and the columns of a range of sequence numbers. */
@NullMarked
package dev.convoy.index.engine.segment;

import org.jspecify.annotations.NullMarked;
