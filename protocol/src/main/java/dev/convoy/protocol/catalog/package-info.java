/** The exchange of catalogs between clusters, as state machines without I/O or clocks. */
@NullMarked
package dev.convoy.protocol.catalog;

import org.jspecify.annotations.NullMarked;
