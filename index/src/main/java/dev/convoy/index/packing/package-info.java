/** Packs log records for the network, and restores their exact bytes. */
@NullMarked
package dev.convoy.index.packing;

import org.jspecify.annotations.NullMarked;
