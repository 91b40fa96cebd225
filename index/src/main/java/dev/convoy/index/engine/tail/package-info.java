/**
 * The operations that no segment holds yet.
 *
 * <p>Every array here is append-only and is copied when it grows. An immutable view is therefore
 * the array and its current length, and readers take no lock.
 */
@NullMarked
package dev.convoy.index.engine.tail;

import org.jspecify.annotations.NullMarked;
