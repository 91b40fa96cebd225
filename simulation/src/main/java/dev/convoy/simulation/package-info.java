/**
 * Runs the protocol module's state machines on simulated clocks, networks, disks and stores. One
 * seed determines a whole run. See docs/simulation.md.
 */
@NullMarked
package dev.convoy.simulation;

import org.jspecify.annotations.NullMarked;
