package dev.convoy.server.metadata;

import dev.convoy.protocol.controller.FailureDetector;
import dev.convoy.transport.Transport;
import java.util.Map;

/**
 * What the parts of one {@link LeaderSession} share.
 *
 * @param controllers transport addresses by node name
 */
record LeaderContext(
    String clusterName,
    long raftTerm,
    Map<String, String> controllers,
    Transport transport,
    RaftMember raft,
    StateHistory history,
    FailureDetector detector) {}
