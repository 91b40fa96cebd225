package dev.convoy.transport;

/** A node as its connection handshake describes it. {@code address} is its transport address. */
public record Peer(String cluster, String node, String zone, String address) {}
