/** The background work of undelete and restores. */
@NullMarked
package dev.convoy.server.snapshot;

import org.jspecify.annotations.NullMarked;
