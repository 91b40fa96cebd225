package dev.convoy.simulation;

import static dev.convoy.simulation.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.model.HighWaterMarks;
import dev.convoy.model.ShardId;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;

/** The leader is restored while a follower imports a commit that the backup lacks. */
@ParameterizedClass
@ValueSource(longs = {1, 2, 3})
class ScriptedImportTest extends ScriptedTestCase {
  private ShardId shardId;
  private RegionFaultInjector faults;

  ScriptedImportTest(long seed) {
    super(seed);
  }

  @Test
  void leaderRecoversACommitThatTheFollowerIsDownloading() {
    runImport(
        () -> {
          waitUntil(() -> getImportedEnd() > 0);
          checkRecovery();
        });
  }

  @Test
  void leaderRecoversACommitThatTheFollowerHasFailedToDownload() {
    runImport(
        () -> {
          waitUntil(() -> getImportedEnd() > 0);
          home.stop();
          east.store.available = false;
          waitUntil(() -> world.counters.containsKey("rebuild_failure events"));
          east.store.available = true;
          checkRecovery();
        });
  }

  @Test
  void followerConvergesIfTheImportOutlastsTheLeadersRestore() {
    runImport(
        () -> {
          waitUntil(() -> world.counters.containsKey("cross-region imports"));
          restoreLeader();
        });
  }

  /** Calls {@code fault} once east has begun a slow bootstrap of a generation that west lacks. */
  private void runImport(Runnable fault) {
    runScript(
        1,
        () -> {
          Region west = world.getRegion("west");
          faults = new RegionFaultInjector(world, operator, scheduler::schedule);
          scheduler.runFor(3 * SECOND);
          operator.setFollowPaused(east, true);
          operator.setFollowPaused(west, true);
          scheduler.runFor(SECOND);
          operator.rollOverStreams();
          scheduler.runFor(SECOND);
          shardId =
              new ShardId(
                  home.getState().streams().get("stream-0").getIndexUuidsList().getLast(), 0);
          faults.backUp(home);
          scheduler.runFor(10 * SECOND);
          operator.rollOverStreams();
          scheduler.runFor(3 * SECOND);
          east.store.transferDelayNanos = 10 * SECOND;
          operator.setFollowPaused(east, false);

          fault.run();

          east.store.transferDelayNanos = 0;
          operator.setFollowPaused(west, false);
        });
  }

  private void checkRecovery() {
    HighWaterMarks imported =
        HighWaterMarks.fromCommit(east.getState().shards().get(shardId).getCommit());
    restoreLeader();
    assertThat(getPrimary(home, shardId).getApplied().marks.covers(imported))
        .as("whether the leader has the imported operations %s", imported)
        .isTrue();
  }

  private void restoreLeader() {
    faults.restore(home, /* isDeclared= */ false, 0);
    scheduler.runFor(50 * SECOND);
  }

  private long getImportedEnd() {
    return east.getState().shards().get(shardId).getCommit().getEnd();
  }
}
