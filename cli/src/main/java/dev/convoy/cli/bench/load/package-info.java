/** Open-loop HTTP load generation. */
@NullMarked
package dev.convoy.cli.bench.load;

import org.jspecify.annotations.NullMarked;
