/** Decides which objects of the object store are reused, pinned, repaired and deleted. */
@NullMarked
package dev.convoy.protocol.store;

import org.jspecify.annotations.NullMarked;
