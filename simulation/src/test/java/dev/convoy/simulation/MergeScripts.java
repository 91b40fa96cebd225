package dev.convoy.simulation;

import static dev.convoy.simulation.Scheduler.SECOND;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.model.DocumentRouting;
import dev.convoy.model.RequestId;
import dev.convoy.model.ShardId;
import dev.convoy.model.WriteItem;

/** The {@link FaultScript}s in which a former leader has a tail of writes or catalog changes. */
final class MergeScripts extends ScriptedTestCase {
  private static final String DOCUMENT_ID = "document-scripted";
  private static final String STREAM_NAME = "stream-deletable";

  MergeScripts(long seed) {
    super(seed);
    hasFailoverGroup = true;
  }

  /** An isolated leader and its successor each get a conditional write over the same version. */
  void writeConditionallyInTwoEpochs() {
    runScript(
        1,
        () -> {
          ShardId shardId =
              DocumentRouting.selectShard(
                  home.getState().indicesByName().get("plain"), DOCUMENT_ID);
          scheduler.runFor(3 * SECOND);
          indexDocument(home, shardId, WriteItem.UNCONDITIONAL, "{\"a\":-1}");
          scheduler.runFor(3 * SECOND);
          long version = getDocumentVersion(home, shardId);

          indexDocument(home, shardId, version, "{\"a\":-2}");
          Runnable heal = isolateHomeUntilFailover();
          Region successor = world.findLeader();
          assertThat(getDocumentVersion(home, shardId)).isEqualTo(version + 1);
          assertThat(getDocumentVersion(successor, shardId)).isEqualTo(version);

          indexDocument(successor, shardId, version, "{\"a\":-3}");
          scheduler.runFor(SECOND);
          heal.run();
        });
  }

  /** A declared restore destroys a former leader's tail, and that region then reports. */
  void restoreFormerLeader() {
    runScript(
        1,
        () -> {
          scheduler.runFor(3 * SECOND);
          var faults = new RegionFaultInjector(world, operator, scheduler::schedule);
          faults.backUp(home);
          Runnable heal = isolateHomeUntilFailover();
          faults.restore(home, /* isDeclared= */ true, SECOND);
          heal.run();
          scheduler.runFor(30 * SECOND);
          Runbook.acceptLoss(world);
        });
  }

  /** A restored voter forgets the successor, which is cut off, and grants to the former leader. */
  void restoreVoterBesideFormerLeader() {
    runScript(
        1,
        () -> {
          scheduler.runFor(3 * SECOND);
          var faults = new RegionFaultInjector(world, operator, scheduler::schedule);
          Region west = world.getRegion("west");
          faults.backUp(west);
          Runnable healHome = isolateHomeUntilFailover();
          assertThat(world.findLeader()).isEqualTo(east);
          Runnable healEast = isolateRegion("east");
          faults.restore(west, /* isDeclared= */ false, SECOND);
          healHome.run();
          scheduler.runFor(30 * SECOND);
          healEast.run();
        });
  }

  /** Home and west acknowledge the deletion of a stream. East, which lacks it, is then elected. */
  void deleteStreamWithoutSuccessor() {
    runScript(
        1,
        () -> {
          scheduler.runFor(3 * SECOND);
          setStreamExists(true);
          waitUntil(() -> east.getState().streams().containsKey(STREAM_NAME));
          scheduler.runFor(3 * SECOND);
          Runnable healEast = isolateRegion("east");
          setStreamExists(false);
          scheduler.runFor(2 * SECOND);
          assertThat(world.counters).containsEntry("acknowledged catalog changes", 1L);
          assertThat(east.getState().streams()).containsKey(STREAM_NAME);

          healEast.run();
          Runnable healHome = isolateHomeUntilFailover();
          assertThat(world.findLeader()).isEqualTo(east);
          scheduler.runFor(3 * SECOND);
          healHome.run();
        });
  }

  private void setStreamExists(boolean exists) {
    ControllerProcess process = home.getController();
    process.submitTask(
        () ->
            CatalogWorkload.applyChange(
                process,
                CatalogWorkload.createTargetChange(
                    process.controller.getState(), STREAM_NAME, exists)));
  }

  private static long getDocumentVersion(Region region, ShardId shardId) {
    return getPrimary(region, shardId).getApplied().findRecord(DOCUMENT_ID).version();
  }

  private static void indexDocument(Region region, ShardId shardId, long condition, String source) {
    byte[] bytes = source.getBytes(UTF_8);
    SimulatedWriter writer = getPrimary(region, shardId).getWriter();
    SimulatedRecord plan = writer.startRecord();
    plan.addItem(
        new WriteItem(
            WriteItem.Type.INDEX, DOCUMENT_ID, condition, condition, bytes, 0, bytes.length));
    for (History extended : plan.createRecords(RequestId.INTERNAL)) {
      writer.primary.enqueueAnswer(extended, plan.results, _ -> {});
    }
  }
}
