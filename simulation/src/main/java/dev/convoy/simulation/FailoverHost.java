package dev.convoy.simulation;

import static dev.convoy.simulation.Scheduler.MILLISECOND;
import static dev.convoy.simulation.Scheduler.SECOND;

import dev.convoy.model.ClusterState;
import dev.convoy.model.ShardId;
import dev.convoy.model.proto.FailoverMessage;
import dev.convoy.model.proto.ShardSurvey;
import dev.convoy.protocol.failover.FailoverAgent;
import dev.convoy.protocol.failover.ManualPromotion;
import dev.convoy.protocol.failover.PeerRequest;
import dev.convoy.protocol.failover.WriteLease;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Carries out the I/O of a controller's real {@link FailoverAgent}. */
final class FailoverHost {
  private static final long REQUEST_TIMEOUT_NANOS = 2 * SECOND;
  private static final long SURVEY_NANOS = 20 * MILLISECOND;

  private final ControllerProcess process;
  private final World world;
  private final EventLoop loop;
  private final FailoverAgent agent;
  private final Set<PeerRequest> pendingRequests = new HashSet<>();
  private WriteLease committedLease = WriteLease.NONE;
  private boolean surveying;

  FailoverHost(ControllerProcess process) {
    this.process = process;
    world = process.region.world;
    loop = process.loop;
    agent = new FailoverAgent(loop.getNanoTime());
  }

  /** Returns the majority's lease, cut to end before a successor of this controller can vote. */
  WriteLease getLease() {
    long limitNanos =
        process.getConfirmedAtNanos() + WriteLease.discountClockDrift(WriteLease.DURATION_NANOS);
    return new WriteLease(
        committedLease.epoch(), Math.min(committedLease.expiresAtNanos(), limitNanos));
  }

  void requestPromotion() {
    loop.execute(() -> process.submitTask(() -> agent.requestPromotion(false, loop.getNanoTime())));
  }

  void tick() {
    var requests =
        process.controller.compute(
            loop.getWallTimeMillis(),
            transaction ->
                agent.tick(transaction, loop.getNanoTime(), process.controller::isBehind));
    process.runAfterCommit(
        () -> {
          committedLease = agent.getLease();
          requests.forEach(this::sendRequest);
          startSurveyIfNeeded();
        });
  }

  private void sendRequest(PeerRequest request) {
    pendingRequests.add(request);
    loop.schedule(REQUEST_TIMEOUT_NANOS, () -> completeRequest(request, null));
    world
        .getRegion(request.cluster())
        .sendToController(loop.host, remote -> remote.failover.answerRequest(this, request));
  }

  private void answerRequest(FailoverHost sender, PeerRequest request) {
    long confirmedAtNanos = process.getConfirmedAtNanos();
    process.submitTask(
        () -> {
          FailoverMessage response =
              process.controller.compute(
                  loop.getWallTimeMillis(),
                  transaction ->
                      agent.handleRequest(
                          transaction, request.message(), loop.getNanoTime(), confirmedAtNanos));
          process.runAfterCommit(
              () ->
                  world.network.send(
                      loop.host, sender.loop, () -> sender.completeRequest(request, response)));
        });
  }

  private void completeRequest(PeerRequest request, @Nullable FailoverMessage response) {
    if (pendingRequests.remove(request)) {
      process.submitTask(
          () ->
              process.controller.update(
                  loop.getWallTimeMillis(),
                  transaction ->
                      agent.handleResponse(transaction, request, response, loop.getNanoTime())));
    }
  }

  /** Asks the primaries for their ends, on either side of a switchover. */
  private void startSurveyIfNeeded() {
    long fenceVersion = agent.getFence().getUnconfirmedVersion();
    ManualPromotion promotion = agent.getPromotion();
    if (surveying || (fenceVersion == 0 && (promotion == null || !promotion.needsLocalEnds()))) {
      return;
    }
    surveying = true;
    ClusterState state = process.controller.getState();
    Map<ShardId, Long> ends = new TreeMap<>();
    Set<String> respondents = new HashSet<>();
    for (String name : state.nodes().keySet()) {
      Machine machine = process.region.getMachine(name);
      world.network.send(
          loop.host,
          machine.host,
          () ->
              machine.execute(
                  node -> {
                    if (node.getState().version() >= fenceVersion) {
                      Map<ShardId, Long> nodeEnds = node.listPrimaryEnds(state);
                      world.network.send(
                          machine.host,
                          loop,
                          () -> {
                            ends.putAll(nodeEnds);
                            respondents.add(name);
                          });
                    }
                  }));
    }
    loop.schedule(
        SURVEY_NANOS,
        () ->
            process.submitTask(
                () -> {
                  surveying = false;
                  if (fenceVersion == 0 && promotion != null) {
                    promotion.recordLocalEnds(ends);
                  } else if (ends.size() == state.shards().size()) {
                    ShardSurvey.Builder survey = ShardSurvey.newBuilder();
                    ends.forEach(
                        (shardId, end) ->
                            survey.addSamplesBuilder().setKey(shardId.toKey()).setEnd(end));
                    agent.getFence().confirm(fenceVersion, survey.build());
                  } else if (respondents.size() == state.nodes().size()) {
                    agent.getFence().confirm(fenceVersion, null);
                  }
                }));
  }
}
