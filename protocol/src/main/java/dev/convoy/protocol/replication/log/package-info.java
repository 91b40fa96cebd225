/** Summaries and stored forms of a copy's log, and the election that compares them. */
@NullMarked
package dev.convoy.protocol.replication.log;

import org.jspecify.annotations.NullMarked;
