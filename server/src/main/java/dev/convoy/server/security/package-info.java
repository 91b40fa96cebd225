/** TLS, credentials and privileges. */
@NullMarked
package dev.convoy.server.security;

import org.jspecify.annotations.NullMarked;
