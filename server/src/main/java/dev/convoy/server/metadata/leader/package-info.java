/** What a controller does while it leads Raft. */
@NullMarked
package dev.convoy.server.metadata.leader;

import org.jspecify.annotations.NullMarked;
