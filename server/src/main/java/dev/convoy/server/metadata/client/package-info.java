/** A node's copy of the cluster state, and its channel to the controllers. */
@NullMarked
package dev.convoy.server.metadata.client;

import org.jspecify.annotations.NullMarked;
