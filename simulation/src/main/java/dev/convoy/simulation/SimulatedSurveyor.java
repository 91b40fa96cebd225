package dev.convoy.simulation;

import static dev.convoy.simulation.Scheduler.MILLISECOND;

import dev.convoy.model.ClusterState;
import dev.convoy.model.RunningTime;
import dev.convoy.model.ShardId;
import dev.convoy.model.proto.ImpairmentSurvey;
import dev.convoy.model.proto.ImpairmentSurveyRequest;
import dev.convoy.model.proto.IndexInfo;
import dev.convoy.model.proto.NodeInfo;
import dev.convoy.model.proto.ShardSample;
import dev.convoy.protocol.controller.placement.ImpairmentDetector;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Runs the rounds of one Raft term's {@link ImpairmentDetector}, on the nodes' loads alone, and
 * samples the shards.
 */
final class SimulatedSurveyor {
  /** Shorter than a server's, like the simulated faults. */
  private static final long ROUND_NANOS = 400 * MILLISECOND;

  private final ControllerProcess process;
  private final ImpairmentDetector detector = new ImpairmentDetector();
  private final Map<String, ImpairmentSurvey> answers = new HashMap<>();
  private final List<ShardSample> samples = new ArrayList<>();

  private SimulatedSurveyor(ControllerProcess process) {
    this.process = process;
  }

  static void start(ControllerProcess process) {
    var surveyor = new SimulatedSurveyor(process);
    process.loop.scheduleRepeatedly(ROUND_NANOS, () -> process.submitTask(surveyor::runRound));
  }

  private void runRound() {
    World world = process.region.world;
    Map<String, NodeInfo> previousNodes = process.controller.getState().nodes();
    process.controller.update(
        process.loop.getWallTimeMillis(),
        transaction ->
            detector.finishRound(
                transaction, ImpairmentSurveyRequest.getDefaultInstance(), answers));
    answers.clear();
    process.controller.recordSamples(samples, process.loop.getWallTimeMillis());
    samples.clear();
    for (NodeInfo node : process.controller.getState().nodes().values()) {
      if (node.getImpairment()
          != previousNodes.getOrDefault(node.getName(), node).getImpairment()) {
        world.countEvent("changes of impairment");
      }
    }
    for (Machine machine : process.region.machines) {
      world.network.send(
          process.loop.host, machine.host, () -> machine.execute(this::answerSurvey));
    }
  }

  private static boolean isWritable(ClusterState state, ShardId shardId) {
    IndexInfo index = state.findIndex(shardId.indexUuid());
    return index != null && !RunningTime.isRolledOver(index);
  }

  private void answerSurvey(NodeProcess node) {
    ImpairmentSurvey survey = ImpairmentSurvey.newBuilder().setLoad(node.load.takeLoad()).build();
    List<ShardSample> nodeSamples = FailoverHost.sampleEnds(node).getSamplesList();
    Map<Long, Long> searchCounts = new HashMap<>();
    if (node.load.symptom == SimulatedLoad.Symptom.SEARCHES) {
      node.copies.keySet().stream()
          .filter(shardId -> isWritable(node.getState(), shardId))
          .forEach(shardId -> searchCounts.put(shardId.indexUuid(), 500L));
    }
    node.world.network.send(
        node.machine.host,
        process.loop,
        () -> {
          answers.put(node.machine.host.name, survey);
          samples.addAll(nodeSamples);
          process.controller.recordSearches(node.machine.host.name, searchCounts);
        });
  }
}
