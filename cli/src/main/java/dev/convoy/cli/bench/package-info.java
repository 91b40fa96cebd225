/** The end-to-end benchmark, {@code convoy bench}. */
@NullMarked
package dev.convoy.cli.bench;

import org.jspecify.annotations.NullMarked;
