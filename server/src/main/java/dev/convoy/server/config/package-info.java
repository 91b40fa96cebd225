/** The node's configuration file. */
@NullMarked
package dev.convoy.server.config;

import org.jspecify.annotations.NullMarked;
