/** The web console, and the summary of all regions that it shows. */
@NullMarked
package dev.convoy.server.console;

import org.jspecify.annotations.NullMarked;
