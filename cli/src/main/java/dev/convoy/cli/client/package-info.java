/** A JSON REST client for the command-line tools and tests. */
@NullMarked
package dev.convoy.cli.client;

import org.jspecify.annotations.NullMarked;
