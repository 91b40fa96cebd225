/** A node's map from keyword values and ids to the shards that hold them. */
@NullMarked
package dev.convoy.index.directory;

import org.jspecify.annotations.NullMarked;
