/** Write leases, elections and switchovers between clusters, without I/O. */
@NullMarked
package dev.convoy.protocol.failover;

import org.jspecify.annotations.NullMarked;
