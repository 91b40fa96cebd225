/** Field definitions of an index: validation, merging and dynamic rules. */
@NullMarked
package dev.convoy.index.mapping;

import org.jspecify.annotations.NullMarked;
