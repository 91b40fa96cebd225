/** The rules for the controllers' membership, votes and boots. */
@NullMarked
package dev.convoy.protocol.controller.raft;

import org.jspecify.annotations.NullMarked;
