/** Compiles the query DSL to Lucene queries whose matches and scores ignore the segment layout. */
@NullMarked
package dev.convoy.index.search.query;

import org.jspecify.annotations.NullMarked;
