/**
 * Shard replication as an I/O-free state machine; {@link
 * dev.convoy.protocol.replication.ReplicationNode} is the entry point.
 *
 * <p>Backups, learners, search replicas and follower primaries all take history the same way: the
 * receiver opens a {@code Subscription} and the source serves it with a {@code Feed}. All
 * subscriptions between two nodes share one session, which carries their acknowledgements, flow
 * control and freshness, so an idle shard causes no traffic.
 */
@NullMarked
package dev.convoy.protocol.replication;

import org.jspecify.annotations.NullMarked;
