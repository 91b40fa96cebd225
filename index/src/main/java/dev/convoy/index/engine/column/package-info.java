/** Immutable columns, shared by the memory tail and by segments, and their Lucene adapters. */
@NullMarked
package dev.convoy.index.engine.column;

import org.jspecify.annotations.NullMarked;
