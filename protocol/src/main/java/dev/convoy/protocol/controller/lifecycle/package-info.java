/** Rolls streams over and expires indices. */
@NullMarked
package dev.convoy.protocol.controller.lifecycle;

import org.jspecify.annotations.NullMarked;
