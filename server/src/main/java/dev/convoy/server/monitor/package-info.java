/** The metrics and health checks that a node's components register. */
@NullMarked
package dev.convoy.server.monitor;

import org.jspecify.annotations.NullMarked;
