/** Sorting, collapsing, source filtering and rendering of hits. */
@NullMarked
package dev.convoy.index.search.hit;

import org.jspecify.annotations.NullMarked;
