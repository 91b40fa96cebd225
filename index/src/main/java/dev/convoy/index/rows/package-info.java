/** The typed row blocks that hold the documents of a compacted segment. */
@NullMarked
package dev.convoy.index.rows;

import org.jspecify.annotations.NullMarked;
