/** A proxy that delays, throttles, partitions and counts a local cluster's traffic. */
@NullMarked
package dev.convoy.cli.emulator;

import org.jspecify.annotations.NullMarked;
