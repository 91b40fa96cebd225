/** The REST endpoints of all reads, and their coordination over shard copies. */
@NullMarked
package dev.convoy.server.search;

import org.jspecify.annotations.NullMarked;
