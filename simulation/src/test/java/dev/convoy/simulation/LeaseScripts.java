package dev.convoy.simulation;

import static dev.convoy.simulation.Scheduler.MILLISECOND;
import static dev.convoy.simulation.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.model.ShardId;
import dev.convoy.simulation.Network.Disruption;
import dev.convoy.simulation.Network.Effect;
import java.util.function.Predicate;

/** The {@link FaultScript}s in which a lease expires. */
final class LeaseScripts extends ScriptedTestCase {
  LeaseScripts(long seed) {
    super(seed);
    hasFailoverGroup = true;
  }

  /**
   * A node receives a write lease from before a failover only after that failover. Its next
   * heartbeat renews the catalog lease, so only the write lease's expiry stops its writes.
   */
  void delayHeartbeatResponse() {
    runScript(
        1,
        () -> {
          scheduler.runFor(3 * SECOND);
          EventLoop controllerLoop = home.getController().loop;
          EventLoop nodeLoop = home.machines.getFirst().getProcess().loop;
          controllerLoop.pause();
          // Longer than the heartbeat interval, so that a heartbeat is queued at the controller.
          scheduler.runFor(400 * MILLISECOND);
          nodeLoop.pause();
          controllerLoop.resume();
          resumeAfterFailover(nodeLoop);
        });
  }

  /** A primary logs a record under its write lease, and commits it after a failover. */
  void commitAfterFailover() {
    runScript(
        1,
        () -> {
          scheduler.runFor(3 * SECOND);
          SimulatedCopy primary = getPrimary(home, ShardId.fromKey(getPlainShard().getKey()));
          for (int count = 0; count < 5; count++) {
            primary.getWriter().writeRecord();
          }
          assertThat(primary.getWriter().getLoggedEnd()).isGreaterThan(primary.getAppliedEnd());
          primary.node.loop.pause();
          resumeAfterFailover(primary.node.loop);
        });
  }

  /** A node reaches only a deposed Raft leader while its successor acknowledges a change. */
  void partitionNodeWithDeposedController() {
    runScript(
        3,
        () -> {
          scheduler.runFor(3 * SECOND);
          Host deposed = home.getController().loop.host;
          NodeProcess node = home.machines.getFirst().getProcess();
          Predicate<Host> isIsolated = host -> host.equals(deposed) || host.equals(node.loop.host);
          Runnable heal =
              world.network.addDisruption(
                  new Disruption(
                      (source, destination) ->
                          isIsolated.test(source) != isIsolated.test(destination),
                      Effect.DROP,
                      1));
          home.replaceController(10 * MILLISECOND, 12 * SECOND);
          scheduler.runFor(5 * SECOND);
          operator.rollOverStreams();
          scheduler.runFor(5 * SECOND);
          assertThat(home.metadata.acknowledgedVersion).isGreaterThan(node.getState().version());
          heal.run();
        });
  }

  private void resumeAfterFailover(EventLoop nodeLoop) {
    Runnable heal = isolateHomeUntilFailover();
    nodeLoop.resume();
    scheduler.runFor(10 * SECOND);
    heal.run();
  }
}
