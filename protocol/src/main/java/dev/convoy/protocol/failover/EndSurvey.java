package dev.convoy.protocol.failover;

import dev.convoy.model.ClusterState;
import dev.convoy.model.ShardId;
import dev.convoy.model.proto.NodeInfo;
import dev.convoy.model.proto.ShardPlacement;
import dev.convoy.model.proto.ShardSample;
import dev.convoy.model.proto.ShardSurvey;
import dev.convoy.model.proto.ShardSurveyRequest;
import dev.convoy.protocol.controller.leadership.Leadership;
import dev.convoy.protocol.replication.CopyStatus;
import dev.convoy.protocol.replication.log.AcknowledgedEnds;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One survey of where a cluster's shards end, on either side of a switchover. It omits the frozen
 * ones, whose ends the catalog has. The caller sends {@link #createRequest} to each of {@link
 * #listNodes}, and passes the responses that arrive to {@link #finishSurvey}.
 */
public final class EndSurvey {
  private final ClusterState state;
  private final long minStateVersion;
  private final Consumer<Result> consumer;

  /** The reported ends, and whether all shards or all data nodes reported. */
  record Result(Map<ShardId, Long> ends, boolean coversAllShards, boolean coversAllNodes) {
    ShardSurvey toSurvey() {
      ShardSurvey.Builder survey = ShardSurvey.newBuilder();
      ends.forEach(
          (shardId, end) -> survey.addSamplesBuilder().setKey(shardId.toKey()).setEnd(end));
      return survey.build();
    }
  }

  EndSurvey(ClusterState state, long minStateVersion, Consumer<Result> consumer) {
    this.state = state.omitDeletedIndices();
    this.minStateVersion = minStateVersion;
    this.consumer = consumer;
  }

  /**
   * Returns a node's answer for one of its copies, or null unless that copy is the primary and has
   * applied what it inherited.
   */
  public static @Nullable ShardSample sampleEnd(
      ClusterState state, ShardId shardId, CopyStatus status, long appliedEnd) {
    ShardPlacement placement = state.shards().get(shardId);
    if (placement == null || !status.isSettledPrimary(placement.getTerm(), appliedEnd)) {
      return null;
    }
    // A forked follower log can be as long as the leader's without holding its operations.
    long followedEnd =
        status.isPrefixOfUpstream(placement.getTerm(), state.cluster()) ? appliedEnd : 0;
    ShardSample.Builder sample = ShardSample.newBuilder();
    AcknowledgedEnds.addToSample(state, placement, appliedEnd, sample);
    return sample
        .setKey(placement.getKey())
        .setTerm(placement.getTerm())
        .setEnd(Leadership.isLeader(state.cluster()) ? status.getKnownCommittedEnd() : followedEnd)
        .build();
  }

  public static List<NodeInfo> listLiveDataNodes(ClusterState state) {
    return state.nodes().values().stream()
        .filter(node -> node.getHoldsData() && node.getAlive())
        .toList();
  }

  public List<NodeInfo> listNodes() {
    return listLiveDataNodes(state);
  }

  public ShardSurveyRequest createRequest() {
    return ShardSurveyRequest.newBuilder()
        .setEndsOnly(true)
        .setMinStateVersion(minStateVersion)
        .build();
  }

  public void finishSurvey(List<ShardSurvey> responses) {
    Map<ShardId, Long> ends = new TreeMap<>();
    for (ShardSurvey response : responses) {
      for (ShardSample sample : response.getSamplesList()) {
        ShardId shardId = ShardId.fromKey(sample.getKey());
        ShardPlacement shard = state.shards().get(shardId);
        // A deposed primary cannot speak for its successor.
        if (shard != null
            && state.unfrozenIndices().containsKey(shardId.indexUuid())
            && sample.getTerm() >= shard.getTerm()) {
          ends.merge(shardId, sample.getEnd(), Math::max);
        }
      }
    }
    long dataNodeCount = state.nodes().values().stream().filter(NodeInfo::getHoldsData).count();
    consumer.accept(
        new Result(
            ends,
            ends.size() == state.listUnfrozenShards().size(),
            responses.size() == dataNodeCount));
  }
}
