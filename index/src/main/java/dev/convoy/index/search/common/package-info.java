/** Option parsing, field values, limits and JSON output that every part of a search uses. */
@NullMarked
package dev.convoy.index.search.common;

import org.jspecify.annotations.NullMarked;
