/** Merges a former leader's catalog into the leader's. */
@NullMarked
package dev.convoy.protocol.controller.merge;

import org.jspecify.annotations.NullMarked;
