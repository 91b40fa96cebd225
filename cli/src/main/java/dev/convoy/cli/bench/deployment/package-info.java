/** The systems that the benchmark drives, and their resource counters. */
@NullMarked
package dev.convoy.cli.bench.deployment;

import org.jspecify.annotations.NullMarked;
