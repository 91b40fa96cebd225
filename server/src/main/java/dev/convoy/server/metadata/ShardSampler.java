package dev.convoy.server.metadata;

import dev.convoy.index.ShardStatistics;
import dev.convoy.model.ClusterState;
import dev.convoy.model.ConvoyException;
import dev.convoy.model.ShardId;
import dev.convoy.model.proto.ShardSample;
import dev.convoy.model.proto.ShardSurvey;
import dev.convoy.model.proto.ShardSurveyRequest;
import dev.convoy.protocol.failover.EndSurvey;
import dev.convoy.server.copy.ShardService;
import java.io.IOException;
import java.util.HashMap;
import java.util.Map;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A data node's answers to the {@link ShardSurveyor}. Not thread-safe. */
final class ShardSampler {
  private static final Logger LOGGER = LoggerFactory.getLogger(ShardSampler.class);

  private final String nodeName;
  private final ShardService shards;
  private final MetadataService metadata;
  private final SearchCounts searchCounts;
  private Map<ShardId, ShardSample> reportedSamples = new HashMap<>();

  ShardSampler(
      String nodeName, ShardService shards, MetadataService metadata, SearchCounts searchCounts) {
    this.searchCounts = searchCounts;
    this.nodeName = nodeName;
    this.shards = shards;
    this.metadata = metadata;
  }

  ShardSurvey sampleShards(ShardSurveyRequest request) {
    ClusterState state = metadata.getState();
    if (state.version() < request.getMinStateVersion()) {
      throw ConvoyException.shardUnavailable(
          "node [%s] lacks state version %d".formatted(nodeName, request.getMinStateVersion()));
    }
    ShardSurvey.Builder survey = ShardSurvey.newBuilder().setLogStalled(shards.isLogStalled());
    Map<ShardId, ShardSample> samples = new HashMap<>();
    for (ShardService.LocalCopy copy : shards.listCopies()) {
      ShardSample end =
          copy.isActivePrimary()
              ? EndSurvey.sampleEnd(
                  state, copy.getShardId(), copy.getStatus(), copy.getIndex().getAppliedEnd())
              : null;
      if (end == null) {
        continue;
      }
      if (request.getEndsOnly()) {
        survey.addSamples(end);
        continue;
      }
      ShardSample.Builder sample = end.toBuilder();
      ShardSample position =
          sample
              .setEnd(copy.getIndex().getAppliedEnd())
              .setStale(copy.getState() == ShardService.State.STALE)
              .build();
      try {
        if (request.getAllShards() || !position.equals(reportedSamples.get(copy.getShardId()))) {
          ShardStatistics statistics = copy.getIndex().getStatistics();
          survey.addSamples(
              sample
                  .setDocumentCount(statistics.documentCount())
                  .setSizeBytes(statistics.sizeBytes()));
        }
        samples.put(copy.getShardId(), position);
      } catch (IOException | IllegalStateException failure) {
        LOGGER.debug("shard {} is left to the next survey", copy.getShardId(), failure);
      }
    }
    if (!request.getEndsOnly()) {
      reportedSamples = samples;
      survey.putAllSearchCounts(searchCounts.takeCounts());
    }
    return survey.build();
  }
}
