/** The rules of undelete and restores that nodes and controllers share. They do no I/O. */
@NullMarked
package dev.convoy.protocol.snapshot;

import org.jspecify.annotations.NullMarked;
