/** Seeded generators of the benchmark's events and searches. */
@NullMarked
package dev.convoy.cli.bench.workload;

import org.jspecify.annotations.NullMarked;
