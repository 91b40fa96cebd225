package dev.convoy.server.metadata.leader;

import com.google.protobuf.TextFormat;
import dev.convoy.model.ClusterState;
import dev.convoy.model.proto.ImpairmentSurvey;
import dev.convoy.model.proto.ImpairmentSurveyRequest;
import dev.convoy.model.proto.NodeInfo;
import dev.convoy.protocol.controller.Controller;
import dev.convoy.protocol.controller.placement.FailureDetector;
import dev.convoy.protocol.controller.placement.ImpairmentDetector;
import dev.convoy.server.metadata.client.ImpairmentSampler;
import dev.convoy.server.metadata.client.MetadataCodec;
import dev.convoy.server.metadata.raft.RaftMember;
import dev.convoy.transport.Action;
import dev.convoy.transport.Transport;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs the rounds of an {@link ImpairmentDetector}. Commit loop thread only. */
final class ImpairmentSurveyor {
  private static final Logger LOGGER = LoggerFactory.getLogger(ImpairmentSurveyor.class);
  private static final long ROUND_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);
  private static final Duration REQUEST_TIMEOUT = ImpairmentSampler.PROBE_TIMEOUT.plusSeconds(2);

  private final Transport transport;
  private final RaftMember raft;
  private final CommitLoop loop;
  private final FailureDetector failures;
  private final ImpairmentDetector detector = new ImpairmentDetector();
  private long roundStartNanos = System.nanoTime();
  private boolean isRoundRunning;

  ImpairmentSurveyor(
      Transport transport, RaftMember raft, CommitLoop loop, FailureDetector failures) {
    this.failures = failures;
    this.transport = transport;
    this.raft = raft;
    this.loop = loop;
  }

  void tick(Controller controller) {
    ClusterState state = controller.getState();
    if (isRoundRunning || System.nanoTime() - roundStartNanos < ROUND_INTERVAL_NANOS) {
      return;
    }
    isRoundRunning = true;
    roundStartNanos = System.nanoTime();
    ImpairmentSurveyRequest request = detector.createRequest(state);
    byte[] payload = request.toByteArray();
    Map<String, ImpairmentSurvey> surveys = new ConcurrentHashMap<>();
    List<CompletableFuture<?>> responses = new ArrayList<>();
    for (NodeInfo node : state.nodes().values()) {
      if (node.getAlive()) {
        responses.add(
            transport
                .request(
                    node.getTransportAddress(), Action.IMPAIRMENT_SURVEY, payload, REQUEST_TIMEOUT)
                .thenApply(bytes -> MetadataCodec.parse(ImpairmentSurvey.parser(), bytes))
                .thenAccept(survey -> surveys.put(node.getName(), survey)));
      }
    }
    loop.runOnCompletion(
        CompletableFuture.allOf(responses.toArray(CompletableFuture<?>[]::new))
            .handle((_, _) -> true),
        (_, _) -> finishRound(controller, request, surveys));
  }

  private void finishRound(
      Controller controller,
      ImpairmentSurveyRequest request,
      Map<String, ImpairmentSurvey> surveys) {
    isRoundRunning = false;
    surveys.forEach(
        (node, survey) -> failures.recordLoad(node, survey.getLoad(), System.nanoTime()));
    Map<String, NodeInfo> previousNodes = controller.getState().nodes();
    controller.update(
        System.currentTimeMillis(),
        transaction -> detector.finishRound(transaction, request, surveys));
    for (NodeInfo node : controller.getState().nodes().values()) {
      if (node.getImpairment()
          != previousNodes.getOrDefault(node.getName(), node).getImpairment()) {
        LOGGER.warn(
            "the impairment of node [{}] is now {}; its survey: {}",
            node.getName(),
            node.getImpairment(),
            TextFormat.printer()
                .emittingSingleLine(true)
                .printToString(
                    surveys.getOrDefault(node.getName(), ImpairmentSurvey.getDefaultInstance())));
      }
    }
    String successor =
        detector.selectRaftSuccessor(controller.getState(), raft.getName(), raft.getMembers());
    if (successor != null) {
      loop.runAfterCommit(() -> transferLeadership(successor));
    }
  }

  private void transferLeadership(String successor) {
    LOGGER.warn("passing the Raft leadership to [{}]: this node is impaired", successor);
    try {
      raft.transferLeadership(successor);
    } catch (IOException failure) {
      LOGGER.warn("could not pass the Raft leadership to [{}]", successor, failure);
    }
  }
}
