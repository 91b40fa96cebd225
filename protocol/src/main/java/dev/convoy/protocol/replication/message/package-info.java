/** The frames and events of the replication protocol. */
@NullMarked
package dev.convoy.protocol.replication.message;

import org.jspecify.annotations.NullMarked;
