package dev.convoy.simulation;

import static dev.convoy.simulation.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.model.ShardId;
import dev.convoy.model.freeze.FrozenLogs;
import dev.convoy.model.proto.IndexInfo;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;

/** Sequences of freezes and late writes that random seeds rarely draw. */
@ParameterizedClass
@ValueSource(longs = {1, 2, 3})
class ScriptedFreezeTest extends ScriptedTestCase {
  private static final int MAX_UNFREEZE_COUNT = 40;

  ScriptedFreezeTest(long seed) {
    super(seed);
  }

  @Test
  void followerFinishesARebuildThatOutlastsTheIntervalBetweenUnfreezes() {
    hasFailoverGroup = true;
    runScript(
        3,
        () -> {
          world.shipper.limitIdsToBursts();
          scheduler.runFor(3 * SECOND);
          long uuid = home.getState().streams().get("stream-0").getIndexUuidsList().getLast();
          var shardId = new ShardId(uuid, 0);
          Runnable heal = isolateHomeUntilFailover();
          Region leader = world.findLeader();
          SimulatedCopy primary = getPrimary(leader, shardId);
          waitUntil(() -> primary.requestWriter() != null);
          primary.node.machine.execute(_ -> primary.getWriter().writeRecord());
          long divergedCopyId = getPrimary(home, shardId).getCopyId();
          home.store.transferDelayNanos = 10 * SECOND;
          heal.run();

          int unfreezeCount = 0;
          while (unfreezeCount < MAX_UNFREEZE_COUNT
              && getPrimary(home, shardId).getCopyId() == divergedCopyId) {
            waitUntil(() -> FrozenLogs.isFinal(getIndex(home, shardId)));
            waitUntil(() -> getPrimary(leader, shardId).requestWriter() != null);
            waitUntil(() -> !FrozenLogs.isClosed(getIndex(home, shardId)));
            unfreezeCount++;
          }

          assertThat(unfreezeCount)
              .as("unfreezes before the diverged copy was replaced")
              .isStrictlyBetween(2, MAX_UNFREEZE_COUNT);
          home.store.transferDelayNanos = 0;
        });
  }

  private static IndexInfo getIndex(Region region, ShardId shardId) {
    return region.getState().indices().get(shardId.indexUuid());
  }
}
