/** The REST endpoints of searches and gets, and the wiring of the read path. */
@NullMarked
package dev.convoy.server.api.read;

import org.jspecify.annotations.NullMarked;
