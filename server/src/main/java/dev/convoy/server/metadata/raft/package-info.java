/** A controller's Ratis server and its files. */
@NullMarked
package dev.convoy.server.metadata.raft;

import org.jspecify.annotations.NullMarked;
