/** The HTTP server and its routing. */
@NullMarked
package dev.convoy.server.http;

import org.jspecify.annotations.NullMarked;
