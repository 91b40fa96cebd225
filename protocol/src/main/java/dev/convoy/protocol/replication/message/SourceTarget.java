package dev.convoy.protocol.replication.message;

import dev.convoy.model.ClusterState;
import dev.convoy.model.proto.IndexInfo;
import dev.convoy.model.proto.NodeInfo;
import dev.convoy.model.proto.RemoteShard;
import dev.convoy.model.proto.ShardPlacement;
import dev.convoy.protocol.replication.log.Quorum;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Where a copy takes its history from, in the copy's local {@code term}. */
public record SourceTarget(String address, Wire.Mode mode, long term) {
  /** Returns the leader's primary, or null if the index does not pull at present. */
  public static @Nullable SourceTarget findUpstream(IndexInfo index, ShardPlacement placement) {
    RemoteShard upstream = placement.getUpstream();
    boolean pulls =
        index.hasFollow()
            && !index.getFollow().getPaused()
            && upstream.getCluster().equals(index.getFollow().getRemoteCluster())
            && !upstream.getTransportAddress().isEmpty();
    return pulls
        ? new SourceTarget(upstream.getTransportAddress(), Wire.Mode.FOLLOWER, placement.getTerm())
        : null;
  }

  /**
   * Lists the nodes among which {@link #findInCluster} chooses for the copy on {@code nodeName}.
   */
  public static List<String> listPossibleSources(ShardPlacement placement, String nodeName) {
    String primary = placement.getPrimary();
    if (primary.isEmpty() || primary.equals(nodeName)) {
      return List.of();
    }
    return Quorum.isVoterOrLearner(placement, nodeName)
        ? List.of(primary)
        : Stream.concat(Stream.of(primary), placement.getVotersList().stream()).toList();
  }

  /** Returns the source of a copy that is not the primary, or null if that node is unknown. */
  public static @Nullable SourceTarget findInCluster(
      ClusterState state, ShardPlacement placement, String nodeName, boolean preferOwnZone) {
    NodeInfo source = state.nodes().get(placement.getPrimary());
    NodeInfo self = state.nodes().get(nodeName);
    boolean votes =
        Quorum.isVoter(placement, nodeName) || placement.getLearnersList().contains(nodeName);
    if (!votes && preferOwnZone && self != null) {
      for (String voter : placement.getVotersList()) {
        NodeInfo candidate = state.nodes().get(voter);
        if (candidate != null
            && candidate.getAlive()
            && candidate.getZone().equals(self.getZone())) {
          source = candidate;
        }
      }
    }
    Wire.Mode mode = votes ? Wire.Mode.VOTER : Wire.Mode.SEARCH_REPLICA;
    return source == null
        ? null
        : new SourceTarget(source.getTransportAddress(), mode, placement.getTerm());
  }
}
