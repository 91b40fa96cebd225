/** Runs reads on this node's copies. */
@NullMarked
package dev.convoy.server.read.local;

import org.jspecify.annotations.NullMarked;
