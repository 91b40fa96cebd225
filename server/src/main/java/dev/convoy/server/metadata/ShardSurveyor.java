package dev.convoy.server.metadata;

import dev.convoy.model.ClusterState;
import dev.convoy.model.ShardId;
import dev.convoy.model.proto.NodeInfo;
import dev.convoy.model.proto.ShardPlacement;
import dev.convoy.model.proto.ShardSample;
import dev.convoy.model.proto.ShardSurvey;
import dev.convoy.model.proto.ShardSurveyRequest;
import dev.convoy.protocol.controller.Controller;
import dev.convoy.transport.Action;
import dev.convoy.transport.Transport;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/** Asks data nodes about the shards that they are primary of. Commit loop thread only. */
final class ShardSurveyor {
  private static final long SAMPLE_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);
  private static final long END_SURVEY_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(10);
  private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(5);

  private final Transport transport;
  private final CommitLoop loop;
  private final Set<String> nodesInFlight = new HashSet<>();

  /** The nodes whose last response arrived, so that they need to send only what changed. */
  private final Set<String> synchronizedNodes = new HashSet<>();

  private long lastSampleNanos = System.nanoTime();
  private long nextEndSurveyNanos = Long.MIN_VALUE;

  ShardSurveyor(Transport transport, CommitLoop loop) {
    this.transport = transport;
    this.loop = loop;
  }

  /** Collects the samples for lifecycle policies and load balancing. */
  void tick(Controller controller) {
    if (System.nanoTime() - lastSampleNanos < SAMPLE_INTERVAL_NANOS) {
      return;
    }
    lastSampleNanos = System.nanoTime();
    for (NodeInfo node : listLiveDataNodes(controller.getState())) {
      if (nodesInFlight.add(node.getName())) {
        var request =
            ShardSurveyRequest.newBuilder().setAllShards(!synchronizedNodes.remove(node.getName()));
        loop.runOnCompletion(
            sendRequest(node, request),
            (_, survey) -> {
              nodesInFlight.remove(node.getName());
              if (survey.isPresent()) {
                synchronizedNodes.add(node.getName());
                controller.recordSamples(survey.get().getSamplesList(), System.currentTimeMillis());
              }
            });
      }
    }
  }

  /**
   * Collects committed ends from primaries whose state has {@code minStateVersion}. Does nothing
   * while the previous call is in progress.
   */
  void surveyEnds(ClusterState state, long minStateVersion, Consumer<Ends> consumer) {
    if (System.nanoTime() < nextEndSurveyNanos) {
      return;
    }
    nextEndSurveyNanos = Long.MAX_VALUE;
    var request =
        ShardSurveyRequest.newBuilder().setEndsOnly(true).setMinStateVersion(minStateVersion);
    List<CompletableFuture<ShardSurvey>> responses =
        listLiveDataNodes(state).stream().map(node -> sendRequest(node, request)).toList();
    loop.runOnCompletion(
        CompletableFuture.allOf(responses.toArray(CompletableFuture<?>[]::new))
            .thenApply(_ -> true),
        (_, _) -> {
          nextEndSurveyNanos = System.nanoTime() + END_SURVEY_INTERVAL_NANOS;
          consumer.accept(
              collectEnds(
                  state,
                  responses.stream()
                      .filter(response -> !response.isCompletedExceptionally())
                      .map(CompletableFuture::resultNow)
                      .toList()));
        });
  }

  private static Ends collectEnds(ClusterState state, List<ShardSurvey> surveys) {
    Map<ShardId, Long> ends = new HashMap<>();
    for (ShardSurvey survey : surveys) {
      for (ShardSample sample : survey.getSamplesList()) {
        ShardId shardId = ShardId.fromKey(sample.getKey());
        ShardPlacement shard = state.shards().get(shardId);
        // A deposed primary cannot speak for its successor.
        if (shard != null && sample.getTerm() >= shard.getTerm()) {
          ends.merge(shardId, sample.getEnd(), Math::max);
        }
      }
    }
    long dataNodeCount = state.nodes().values().stream().filter(NodeInfo::getHoldsData).count();
    return new Ends(ends, ends.size() == state.shards().size(), surveys.size() == dataNodeCount);
  }

  private static List<NodeInfo> listLiveDataNodes(ClusterState state) {
    return state.nodes().values().stream()
        .filter(node -> node.getHoldsData() && node.getAlive())
        .toList();
  }

  private CompletableFuture<ShardSurvey> sendRequest(
      NodeInfo node, ShardSurveyRequest.Builder request) {
    return transport
        .request(
            node.getTransportAddress(),
            Action.SHARD_SURVEY,
            request.build().toByteArray(),
            REQUEST_TIMEOUT)
        .thenApply(bytes -> MetadataCodec.parse(ShardSurvey.parser(), bytes));
  }

  /** The committed ends that were reported, and whether all shards or all data nodes reported. */
  record Ends(Map<ShardId, Long> ends, boolean coversAllShards, boolean coversAllNodes) {
    ShardSurvey toSurvey() {
      ShardSurvey.Builder survey = ShardSurvey.newBuilder();
      ends.forEach(
          (shardId, end) -> survey.addSamplesBuilder().setKey(shardId.toKey()).setEnd(end));
      return survey.build();
    }
  }
}
