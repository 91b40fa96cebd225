/** Turns a primary's write requests into log records. */
@NullMarked
package dev.convoy.index.write;

import org.jspecify.annotations.NullMarked;
