/** Document write endpoints and the write coordinator. */
@NullMarked
package dev.convoy.server.write;

import org.jspecify.annotations.NullMarked;
