package dev.convoy.simulation;

import static dev.convoy.simulation.Scheduler.SECOND;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.model.DocumentRouting;
import dev.convoy.model.RequestId;
import dev.convoy.model.ShardId;
import dev.convoy.model.WriteItem;

/** The {@link FaultScript}s in which a former leader has a tail. */
final class MergeScripts extends ScriptedTestCase {
  private static final String DOCUMENT_ID = "document-scripted";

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
