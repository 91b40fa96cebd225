/** Runs several regions as processes on one machine. */
@NullMarked
package dev.convoy.cli.local;

import org.jspecify.annotations.NullMarked;
