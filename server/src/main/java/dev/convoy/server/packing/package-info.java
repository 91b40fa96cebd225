/** Packs the records in replication frames once, and passes them on inside a follower. */
@NullMarked
package dev.convoy.server.packing;

import org.jspecify.annotations.NullMarked;
