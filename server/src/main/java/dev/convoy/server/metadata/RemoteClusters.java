package dev.convoy.server.metadata;

import dev.convoy.model.proto.FailoverMessage;
import dev.convoy.protocol.controller.ClusterSettings;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The clients for other clusters' controllers. Commit loop thread only. */
final class RemoteClusters {
  private final LeaderContext context;
  private final Map<String, Remote> remotes = new HashMap<>();

  RemoteClusters(LeaderContext context) {
    this.context = context;
  }

  /** A change of seeds discards what was learned through the old ones. */
  LeaderClient getClient(String cluster) {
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

  /** Adds this cluster's addresses to {@code request} while the leader may have none. */
  FailoverMessage announceControllers(FailoverMessage request) {
    return context.history().getState().cluster().getLeadership().getUnlisted()
        ? request.toBuilder()
            .addAllControllerAddresses(context.controllers().getAddresses().values())
            .build()
        : request;
  }

  private record Remote(List<String> seeds, LeaderClient client) {}
}
