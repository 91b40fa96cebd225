package dev.convoy.protocol.replication.message;

import dev.convoy.model.FollowScope;

/** The origin of a frame. A {@code crossCluster} sender can subscribe only as a follower. */
public record Sender(String node, String address, boolean crossCluster, FollowScope followScope) {}
