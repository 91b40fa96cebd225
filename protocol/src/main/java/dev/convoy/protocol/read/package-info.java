/** Decides what freshness a read may claim, and whether a copy may answer it, without I/O. */
@NullMarked
package dev.convoy.protocol.read;

import org.jspecify.annotations.NullMarked;
