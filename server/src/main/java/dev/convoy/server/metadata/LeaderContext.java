package dev.convoy.server.metadata;

import dev.convoy.protocol.controller.FailureDetector;
import dev.convoy.server.runtime.NodeExecutors;
import dev.convoy.transport.Transport;

/** What the parts of one {@link LeaderSession} share. */
record LeaderContext(
    String clusterName,
    long raftTerm,
    ControllerDirectory controllers,
    Transport transport,
    RaftMember raft,
    StateHistory history,
    FailureDetector detector,
    SuspensionDetector suspensions,
    NodeExecutors executors) {}
