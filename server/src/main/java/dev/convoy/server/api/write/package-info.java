/** The REST endpoints of writes, and the wiring of the write path. */
@NullMarked
package dev.convoy.server.api.write;

import org.jspecify.annotations.NullMarked;
