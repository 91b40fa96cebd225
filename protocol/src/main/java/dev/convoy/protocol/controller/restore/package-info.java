/** Keeps deleted indices, runs snapshots, and enters restored ones into the catalog. */
@NullMarked
package dev.convoy.protocol.controller.restore;

import org.jspecify.annotations.NullMarked;
