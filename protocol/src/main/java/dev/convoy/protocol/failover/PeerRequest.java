package dev.convoy.protocol.failover;

import dev.convoy.model.proto.FailoverMessage;

/** A request that the caller sends to the controller of {@code cluster} after its next commit. */
public record PeerRequest(String cluster, FailoverMessage message, long sentAtNanos) {}
