/** Decides how far a node trusts its disk after a start. */
@NullMarked
package dev.convoy.protocol.replication.boot;

import org.jspecify.annotations.NullMarked;
