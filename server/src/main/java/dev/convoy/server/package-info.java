/** The wiring of a node. */
@NullMarked
package dev.convoy.server;

import org.jspecify.annotations.NullMarked;
