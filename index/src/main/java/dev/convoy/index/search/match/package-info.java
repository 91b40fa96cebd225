/** Finds the matches of a segment in batches, from postings and columns. */
@NullMarked
package dev.convoy.index.search.match;

import org.jspecify.annotations.NullMarked;
