package dev.convoy.server.metadata.client;

import dev.convoy.index.ShardStatistics;
import dev.convoy.model.ClusterState;
import dev.convoy.model.ConvoyException;
import dev.convoy.model.ShardId;
import dev.convoy.model.proto.IndexInfo;
import dev.convoy.model.proto.ShardSample;
import dev.convoy.model.proto.ShardSurvey;
import dev.convoy.model.proto.ShardSurveyRequest;
import dev.convoy.protocol.controller.leadership.PromotionLeases;
import dev.convoy.protocol.failover.EndSurvey;
import dev.convoy.server.copy.ShardService;
import java.io.IOException;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.WeakHashMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A data node's answers to the {@code ShardSurveyor}. Not thread-safe. */
public final class ShardSampler {
  private static final Logger LOGGER = LoggerFactory.getLogger(ShardSampler.class);

  private final String nodeName;
  private final ShardService shards;
  private final MetadataService metadata;
  private final SearchCounts searchCounts;
  private final Map<ShardService.LocalCopy, SampleKey> reportedSamples = new WeakHashMap<>();

  /** The changed copies that no survey has been able to sample yet. */
  private final Set<ShardId> pendingShards = new TreeSet<>();

  public ShardSampler(
      String nodeName, ShardService shards, MetadataService metadata, SearchCounts searchCounts) {
    this.searchCounts = searchCounts;
    this.nodeName = nodeName;
    this.shards = shards;
    this.metadata = metadata;
  }

  public ShardSurvey sampleShards(ShardSurveyRequest request) {
    ClusterState state = metadata.getState();
    if (state.version() < request.getMinStateVersion()) {
      throw ConvoyException.shardUnavailable(
          "node [%s] lacks state version %d".formatted(nodeName, request.getMinStateVersion()));
    }
    ShardSurvey.Builder survey = ShardSurvey.newBuilder().setLogStalled(shards.isLogStalled());
    if (request.getEndsOnly()) {
      state.listUnfrozenShards().stream()
          .flatMap(shard -> Stream.ofNullable(shards.findCopy(ShardId.fromKey(shard.getKey()))))
          .flatMap(copy -> Stream.ofNullable(sampleEnd(state, copy)))
          .forEach(survey::addSamples);
      return survey.build();
    }
    if (request.getAllShards()) {
      reportedSamples.clear();
      shards.listCopies().forEach(copy -> pendingShards.add(copy.getShardId()));
    }
    shards.pollChangedCopies().forEach(copy -> pendingShards.add(copy.getShardId()));
    // Read after the poll, because a copy that is idle again may have processed a newer state.
    ClusterState newestState = metadata.getState();
    pendingShards.removeIf(shardId -> tryAddSample(newestState, shardId, survey));
    survey.putAllSearchCounts(searchCounts.takeCounts());
    return survey.build();
  }

  /**
   * Adds a primary's sample unless it was reported already. Returns false if it cannot be read now.
   */
  private boolean tryAddSample(ClusterState state, ShardId shardId, ShardSurvey.Builder survey) {
    ShardService.LocalCopy copy = shards.findCopy(shardId);
    ShardSample end = copy == null ? null : sampleEnd(state, copy);
    if (copy == null || end == null) {
      reportedSamples.remove(copy);
      return true;
    }
    ShardSample position =
        end.toBuilder()
            .setEnd(copy.getIndex().getAppliedEnd())
            .setStale(copy.getState() == ShardService.State.STALE)
            .build();
    var key = new SampleKey(position, copy.getIndex().getFlushedEnd());
    try {
      if (!key.equals(reportedSamples.get(copy))) {
        ShardStatistics statistics = copy.getIndex().getStatistics();
        ShardSample.Builder sample = position.toBuilder();
        IndexInfo index = state.indices().get(shardId.indexUuid());
        if (index != null && PromotionLeases.needsLastRecordEpoch(state.cluster(), index)) {
          sample.setLastRecordEpoch(copy.getIndex().getLineage().getLastBranch().epoch());
        }
        survey.addSamples(
            sample
                .setDocumentCount(statistics.documentCount())
                .setSizeBytes(statistics.sizeBytes()));
        reportedSamples.put(copy, key);
      }
      return true;
    } catch (IOException | IllegalStateException failure) {
      LOGGER.debug("shard {} is left to the next survey", shardId, failure);
      return false;
    }
  }

  private static @Nullable ShardSample sampleEnd(ClusterState state, ShardService.LocalCopy copy) {
    return copy.isActivePrimary()
        ? EndSurvey.sampleEnd(
            state, copy.getShardId(), copy.getStatus(), copy.getIndex().getAppliedEnd())
        : null;
  }

  /** A copy is sampled again when this changes. A flush adds the search index to its size. */
  private record SampleKey(ShardSample position, long flushedEnd) {}
}
