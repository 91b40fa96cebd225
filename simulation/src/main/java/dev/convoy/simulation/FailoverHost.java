package dev.convoy.simulation;

import static dev.convoy.simulation.Scheduler.MILLISECOND;

import dev.convoy.model.proto.ClusterInfo;
import dev.convoy.model.proto.FailoverMessage;
import dev.convoy.model.proto.IndexInfo;
import dev.convoy.model.proto.NodeInfo;
import dev.convoy.model.proto.ShardSample;
import dev.convoy.model.proto.ShardSurvey;
import dev.convoy.protocol.controller.leadership.PromotionLeases;
import dev.convoy.protocol.failover.EndSurvey;
import dev.convoy.protocol.failover.FailoverAgent;
import dev.convoy.protocol.failover.FallbackRenewer;
import dev.convoy.protocol.failover.LeaderAuthority;
import dev.convoy.protocol.failover.ManualPromotion;
import dev.convoy.protocol.failover.PeerRequest;
import dev.convoy.protocol.failover.RenewalPipeline;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Carries out the I/O of a controller's real {@link FailoverAgent}. */
final class FailoverHost {
  private static final long SURVEY_NANOS = 20 * MILLISECOND;

  private final ControllerProcess process;
  private final World world;
  private final EventLoop loop;
  private final FailoverAgent agent;
  private final RenewalPipeline pipeline;
  private final IdentityHashMap<PeerRequest, Consumer<@Nullable FailoverMessage>> responseHandlers =
      new IdentityHashMap<>();
  private LeaderAuthority committedAuthority = LeaderAuthority.NONE;
  private boolean surveying;

  FailoverHost(ControllerProcess process, boolean isBoot) {
    this.process = process;
    world = process.region.world;
    loop = process.loop;
    pipeline = new RenewalPipeline(this::getCommittedCluster, process::runAfterCommit);
    agent =
        process.controller.compute(
            loop.getWallTimeMillis(),
            transaction -> new FailoverAgent(transaction, isBoot, loop.getNanoTime()));
  }

  LeaderAuthority getAuthority() {
    return agent.getFallbackRenewer().extendAuthority(committedAuthority);
  }

  void requestPromotion(boolean force) {
    loop.execute(() -> process.submitTask(() -> agent.requestPromotion(force, loop.getNanoTime())));
  }

  void tick() {
    boolean wasPromoting = agent.isPromoting();
    agent.recordWriteAbility(
        process.writeTargets.canWrite(process.isCommitting(), loop.getNanoTime()),
        process.isCommitting(),
        loop.getNanoTime());
    var requests =
        process.controller.compute(
            loop.getWallTimeMillis(),
            transaction ->
                agent.tick(transaction, loop.getNanoTime(), process.controller::isBehind));
    if (wasPromoting
        && !agent.isPromoting()
        && agent.getPromotionFailure() == ManualPromotion.Failure.UNFOLLOWED_INDEX) {
      loop.execute(() -> process.submitTask(() -> world.refusedPromotionHandler.accept(process)));
    }
    pipeline.releaseOutput(
        getPendingCluster(),
        RenewalPipeline.isRenewal(agent, requests),
        () -> {
          committedAuthority = agent.getAuthority();
          requests.forEach(
              request -> sendRequest(request, response -> handleResponse(request, response)));
          startSurveyIfNeeded();
        });
  }

  void sendFallbackRequests() {
    FallbackRenewer renewer = agent.getFallbackRenewer();
    for (PeerRequest request : renewer.tick(getCommittedCluster(), loop.getNanoTime())) {
      sendRequest(
          request,
          response ->
              renewer.handleResponse(
                  this::getCommittedCluster, request, response, loop.getNanoTime()));
    }
  }

  private void sendRequest(PeerRequest request, Consumer<@Nullable FailoverMessage> handler) {
    responseHandlers.put(request, handler);
    loop.schedule(FailoverAgent.REQUEST_TIMEOUT.toNanos(), () -> completeRequest(request, null));
    world
        .getRegion(request.cluster())
        .sendToController(loop.host, remote -> remote.failover.answerRequest(this, request));
  }

  private void answerRequest(FailoverHost sender, PeerRequest request) {
    long confirmedAtNanos = process.getConfirmedAtNanos();
    Consumer<FailoverMessage> sendResponse =
        response ->
            world.network.send(
                loop.host, sender.loop, () -> sender.completeRequest(request, response));
    FailoverMessage renewal =
        agent
            .getFallbackRenewer()
            .tryAnswer(
                this::getCommittedCluster, request.message(), loop.getNanoTime(), confirmedAtNanos);
    if (renewal != null) {
      world.countEvent("renewals during a stalled batch");
      sendResponse.accept(renewal);
      return;
    }
    submitMessageTask(
        request,
        () -> {
          FailoverMessage response =
              process.controller.compute(
                  loop.getWallTimeMillis(),
                  transaction ->
                      agent.handleRequest(
                          transaction, request.message(), loop.getNanoTime(), confirmedAtNanos));
          pipeline.releaseOutput(
              getPendingCluster(),
              RenewalPipeline.isRenewal(request.message()),
              () -> sendResponse.accept(response));
        });
  }

  private void completeRequest(PeerRequest request, @Nullable FailoverMessage response) {
    Consumer<@Nullable FailoverMessage> handler = responseHandlers.remove(request);
    if (handler != null) {
      handler.accept(response);
    }
  }

  private void handleResponse(PeerRequest request, @Nullable FailoverMessage response) {
    submitMessageTask(
        request,
        () ->
            process.controller.update(
                loop.getWallTimeMillis(),
                transaction ->
                    agent.handleResponse(transaction, request, response, loop.getNanoTime())));
  }

  private void submitMessageTask(PeerRequest request, Runnable task) {
    if (process.isCommitting()
        && RenewalPipeline.isRenewal(request.message())
        && pipeline.isIndependentOfCommit(getPendingCluster())) {
      world.countEvent("renewals during a commit");
      process.controller.advanceTime(loop.getNanoTime());
      task.run();
      tick();
    } else {
      process.submitTask(task);
    }
  }

  private ClusterInfo getCommittedCluster() {
    return process.getCommittedState().cluster();
  }

  private ClusterInfo getPendingCluster() {
    return process.controller.getState().cluster();
  }

  private void startSurveyIfNeeded() {
    EndSurvey survey = surveying ? null : agent.planEndSurvey(process.controller.getState());
    if (survey == null) {
      return;
    }
    surveying = true;
    List<ShardSurvey> responses = new ArrayList<>();
    for (NodeInfo info : survey.listNodes()) {
      Machine machine = process.region.getMachine(info.getName());
      world.network.send(
          loop.host,
          machine.host,
          () ->
              machine.execute(
                  node -> {
                    if (node.getState().version() >= survey.createRequest().getMinStateVersion()) {
                      ShardSurvey response = sampleEnds(node);
                      world.network.send(machine.host, loop, () -> responses.add(response));
                    }
                  }));
    }
    loop.schedule(
        SURVEY_NANOS,
        () ->
            process.submitTask(
                () -> {
                  surveying = false;
                  survey.finishSurvey(responses);
                }));
  }

  static ShardSurvey sampleEnds(NodeProcess node) {
    ShardSurvey.Builder response = ShardSurvey.newBuilder();
    for (SimulatedCopy copy : node.copies.values()) {
      ShardSample sample =
          EndSurvey.sampleEnd(
              node.getState(), copy.shardId, copy.getStatus(), copy.getAppliedEnd());
      if (sample == null) {
        continue;
      }
      ShardSample.Builder extended = sample.toBuilder();
      IndexInfo index = node.getState().indices().get(copy.shardId.indexUuid());
      if (index != null && PromotionLeases.needsLastRecordEpoch(node.getState().cluster(), index)) {
        extended.setLastRecordEpoch(copy.getApplied().getLineage().getLastBranch().epoch());
      }
      response.addSamples(extended);
    }
    return response.build();
  }
}
