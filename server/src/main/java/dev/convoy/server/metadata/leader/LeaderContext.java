package dev.convoy.server.metadata.leader;

import dev.convoy.protocol.controller.placement.FailureDetector;
import dev.convoy.protocol.request.RequestLeases;
import dev.convoy.server.metadata.client.ControllerDirectory;
import dev.convoy.server.metadata.client.SuspensionDetector;
import dev.convoy.server.metadata.raft.RaftMember;
import dev.convoy.server.metadata.raft.StateHistory;
import dev.convoy.server.runtime.NodeExecutors;
import dev.convoy.transport.Transport;

/** What the parts of one {@link LeaderSession} share. */
public record LeaderContext(
    String clusterName,
    long raftTerm,
    ControllerDirectory controllers,
    Transport transport,
    RaftMember raft,
    StateHistory history,
    FailureDetector detector,
    SuspensionDetector suspensions,
    RequestLeases requestLeases,
    NodeExecutors executors) {}
