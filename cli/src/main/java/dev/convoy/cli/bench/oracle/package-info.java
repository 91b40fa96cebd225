/** Checks recorded search responses against the recorded writes. */
@NullMarked
package dev.convoy.cli.bench.oracle;

import org.jspecify.annotations.NullMarked;
