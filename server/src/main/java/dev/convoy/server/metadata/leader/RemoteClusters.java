package dev.convoy.server.metadata.leader;

import dev.convoy.model.proto.FailoverMessage;
import dev.convoy.protocol.controller.settings.ClusterSettings;
import dev.convoy.protocol.failover.PeerRequest;
import dev.convoy.server.metadata.client.LeaderClient;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The clients for other clusters' controllers. Thread-safe. */
final class RemoteClusters {
  private final LeaderContext context;
  private final Map<String, Remote> remotes = new HashMap<>();

  RemoteClusters(LeaderContext context) {
    this.context = context;
  }

  /** A change of seeds discards what was learned through the old ones. */
  synchronized LeaderClient getClient(String cluster) {
    List<String> seeds =
        ClusterSettings.getRemoteSeeds(context.history().getState().cluster())
            .getOrDefault(cluster, List.of());
    Remote remote = remotes.get(cluster);
    if (remote == null || !remote.seeds().equals(seeds)) {
      remote = new Remote(seeds, new LeaderClient(context.transport(), seeds));
      remotes.put(cluster, remote);
    }
    return remote.client();
  }

  /** Adds this cluster's addresses to a request for the leader, which may have no seeds for it. */
  FailoverMessage announceControllers(PeerRequest request) {
    FailoverMessage message = request.message();
    return request.cluster().equals(message.getLeader())
        ? message.toBuilder()
            .addAllControllerAddresses(context.controllers().getAddresses().values())
            .build()
        : message;
  }

  private record Remote(List<String> seeds, LeaderClient client) {}
}
