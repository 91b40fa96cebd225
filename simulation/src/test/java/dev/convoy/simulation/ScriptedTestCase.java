package dev.convoy.simulation;

import static dev.convoy.simulation.Scheduler.MILLISECOND;
import static dev.convoy.simulation.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.model.ShardId;
import dev.convoy.model.proto.ShardPlacement;
import dev.convoy.protocol.replication.ReplicationSettings;
import dev.convoy.simulation.Network.Disruption;
import dev.convoy.simulation.Network.Effect;
import java.util.List;
import java.util.function.BooleanSupplier;

/**
 * Runs a scripted fault sequence. Every run checks all invariants, and ends with equal, fresh
 * copies that hold each acknowledged write.
 */
abstract class ScriptedTestCase {
  /** Small enough that flow control and bootstraps occur after a few records. */
  private static final ReplicationSettings SETTINGS =
      new ReplicationSettings(4000, 400, 400, 4000, 8000, 5, 1);

  final Scheduler scheduler;
  boolean hasFailoverGroup;
  boolean compactsHistory;
  long leaseMillis = 2_000;
  World world;
  Simulation simulation;
  Region home;
  Region east;
  Operator operator;

  ScriptedTestCase(long seed) {
    scheduler = new Scheduler(seed, null);
  }

  void runScript(int homeNodeCount, Runnable faultPhase) {
    var scenario =
        new Scenario(
            List.of(homeNodeCount, 3, 3),
            2,
            hasFailoverGroup,
            SETTINGS,
            leaseMillis,
            // An odd write interval enables World.compactsHistory.
            50 * MILLISECOND + (compactsHistory ? 1 : 0),
            false,
            SECOND,
            List.of(),
            0,
            0,
            0);
    world = new World(scheduler, scenario);
    home = world.getRegion("home");
    east = world.getRegion("east");
    simulation = new Simulation(world);
    operator = simulation.operator;
    simulation.runPhases(faultPhase);
  }

  /** Polls faster than an election completes. */
  void waitUntil(BooleanSupplier condition) {
    long deadlineNanos = scheduler.getNowNanos() + 60 * SECOND;
    while (!condition.getAsBoolean()) {
      assertThat(scheduler.getNowNanos()).as("simulated time").isLessThan(deadlineNanos);
      scheduler.runFor(MILLISECOND);
    }
  }

  Runnable disruptHomeLinks(Effect effect, double probability) {
    return world.network.addDisruption(
        new Disruption(
            (source, destination) ->
                source.region.equals(home.name) != destination.region.equals(home.name),
            effect,
            probability));
  }

  /** Returns the action that ends the partition. */
  Runnable isolateRegion(String name) {
    return world.network.addDisruption(
        new Disruption(
            (source, destination) -> source.region.equals(name) != destination.region.equals(name),
            Effect.DROP,
            1));
  }

  void promoteRegion(Region region) {
    region.getController().failover.requestPromotion(false);
    waitUntil(() -> world.findLeader().equals(region));
  }

  /** Returns the action that ends the partition, once a successor has written to every shard. */
  Runnable isolateHomeUntilFailover() {
    Runnable heal = disruptHomeLinks(Effect.DROP, 1);
    waitUntil(() -> !world.findLeader().equals(home));
    long electedAtNanos = scheduler.getNowNanos();
    waitUntil(() -> new ConvergenceChecker(world).findUnwritableShard(electedAtNanos).isEmpty());
    return heal;
  }

  static SimulatedCopy getPrimary(Region region, ShardId shardId) {
    return region.findCopy(region.getState().shards().get(shardId).getPrimary(), shardId);
  }

  ShardPlacement getPlainShard() {
    long uuid = home.getState().indicesByName().get("plain").getUuid();
    return home.getState().shards().get(new ShardId(uuid, 0));
  }
}
