/** Connections between nodes, with byte counts. */
@NullMarked
package dev.convoy.transport;

import org.jspecify.annotations.NullMarked;
