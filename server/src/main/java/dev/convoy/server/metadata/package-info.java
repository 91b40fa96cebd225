/** Replicates the cluster state with Raft and distributes it to nodes and other clusters. */
@NullMarked
package dev.convoy.server.metadata;

import org.jspecify.annotations.NullMarked;
