/** Exports the catalog, and mirrors the leader's on a follower. */
@NullMarked
package dev.convoy.protocol.controller.following;

import org.jspecify.annotations.NullMarked;
