package dev.convoy.transport;

import dev.convoy.model.FollowScope;

/**
 * A node as its connection handshake describes it. {@code address} is its transport address, and
 * {@code followScope} comes from its certificate.
 */
public record Peer(
    String cluster, String node, String zone, String address, FollowScope followScope) {
  Peer(String cluster, String node, String zone, String address) {
    this(cluster, node, zone, address, FollowScope.UNLIMITED);
  }
}
