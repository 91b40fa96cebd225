package dev.convoy.server.metadata.leader;

import dev.convoy.model.proto.NodeInfo;
import dev.convoy.model.proto.ShardSurvey;
import dev.convoy.model.proto.ShardSurveyRequest;
import dev.convoy.protocol.controller.Controller;
import dev.convoy.protocol.controller.placement.WriteTargets;
import dev.convoy.protocol.failover.EndSurvey;
import dev.convoy.server.metadata.client.MetadataCodec;
import dev.convoy.transport.Action;
import dev.convoy.transport.Transport;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** Asks data nodes about the shards that they are primary of. Commit loop thread only. */
final class ShardSurveyor {
  private static final long SAMPLE_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);
  private static final long END_SURVEY_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

  private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(5);

  private final Transport transport;
  private final CommitLoop loop;
  private final WriteTargets writeTargets = new WriteTargets(System.nanoTime());
  private final Set<String> nodesInFlight = new HashSet<>();

  /** The nodes whose last response arrived, so that they need to send only what changed. */
  private final Set<String> synchronizedNodes = new HashSet<>();

  private long lastSampleNanos = System.nanoTime();
  private long nextEndSurveyNanos = Long.MIN_VALUE;

  ShardSurveyor(Transport transport, CommitLoop loop) {
    this.transport = transport;
    this.loop = loop;
  }

  /** Any thread may call it. */
  boolean lacksWritableShard() {
    return writeTargets.lacksWritableShard(System.nanoTime());
  }

  /** See {@link WriteTargets#canWrite}. */
  boolean canWrite(boolean awaitsCommit) {
    return writeTargets.canWrite(awaitsCommit, System.nanoTime());
  }

  /** Collects the samples for lifecycle policies and load balancing. */
  void tick(Controller controller) {
    controller.update(
        System.currentTimeMillis(),
        transaction -> writeTargets.checkShards(transaction, System.nanoTime()));
    if (System.nanoTime() - lastSampleNanos < SAMPLE_INTERVAL_NANOS) {
      return;
    }
    lastSampleNanos = System.nanoTime();
    for (NodeInfo node : EndSurvey.listLiveDataNodes(controller.getState())) {
      if (nodesInFlight.add(node.getName())) {
        var request =
            ShardSurveyRequest.newBuilder().setAllShards(!synchronizedNodes.remove(node.getName()));
        loop.runOnCompletion(
            sendRequest(node, request),
            (_, survey) -> {
              nodesInFlight.remove(node.getName());
              if (survey.isPresent()) {
                synchronizedNodes.add(node.getName());
                writeTargets.setLogStalled(node.getName(), survey.get().getLogStalled());
                controller.recordSearches(node.getName(), survey.get().getSearchCountsMap());
                controller.recordSamples(survey.get().getSamplesList(), System.currentTimeMillis());
              }
            });
      }
    }
  }

  /** Runs {@code survey}. Does nothing while the previous call is in progress. */
  void surveyEnds(EndSurvey survey) {
    if (System.nanoTime() < nextEndSurveyNanos) {
      return;
    }
    nextEndSurveyNanos = Long.MAX_VALUE;
    var request = survey.createRequest().toBuilder();
    List<CompletableFuture<ShardSurvey>> responses =
        survey.listNodes().stream().map(node -> sendRequest(node, request)).toList();
    loop.runOnCompletion(
        CompletableFuture.allOf(responses.toArray(CompletableFuture<?>[]::new))
            .thenApply(_ -> true),
        (_, _) -> {
          nextEndSurveyNanos = System.nanoTime() + END_SURVEY_INTERVAL_NANOS;
          survey.finishSurvey(
              responses.stream()
                  .filter(response -> !response.isCompletedExceptionally())
                  .map(CompletableFuture::resultNow)
                  .toList());
        });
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
}
