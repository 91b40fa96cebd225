package dev.convoy.simulation;

import static dev.convoy.simulation.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.model.ShardId;
import dev.convoy.model.proto.Command;
import dev.convoy.model.proto.IndexInfo;
import dev.convoy.protocol.controller.Controller;
import dev.convoy.protocol.controller.settings.IndexSettings;
import dev.convoy.simulation.Network.Effect;

/**
 * The {@link FaultScript}s in which a leader must keep data for a cluster that it cannot reach.
 * Each withdraws its policy before the partition ends, so the final checks expect every write.
 */
final class RetentionScripts extends ScriptedTestCase {
  private static final String STREAM = "stream-0";
  private static final String DELETED_INDEX = "deletable";

  RetentionScripts(long seed) {
    super(seed);
    leaseMillis = 3_600_000;
  }

  /** West is cut off, and east takes over by a switchover. A generation then reaches its age. */
  void expireBesideAbsentMember() {
    hasFailoverGroup = true;
    runScript(
        1,
        () -> {
          scheduler.runFor(3 * SECOND);
          long uuid = getWriteIndex(home).getUuid();
          Runnable heal = isolateRegion("west");
          scheduler.runFor(SECOND);
          promoteEast();
          setPolicy(east, uuid, "_retention:1s");
          checkKept(east, uuid);
          setPolicy(east, uuid, "");
          heal.run();
        });
  }

  /** Home is cut off, and its successor's first generation reaches its age. */
  void expireBesideAbsentPredecessor() {
    hasFailoverGroup = true;
    runScript(
        1,
        () -> {
          scheduler.runFor(3 * SECOND);
          Runnable heal = isolateHomeUntilFailover();
          Region successor = world.findLeader();
          long uuid = getWriteIndex(successor).getUuid();
          operator.rollOverStreams();
          setPolicy(successor, uuid, "_retention:1s");
          checkKept(successor, uuid);
          setPolicy(successor, uuid, "");
          heal.run();
        });
  }

  /** West is cut off, and east takes over by a switchover. Its compactions then fall due. */
  void compactBesideAbsentMember() {
    hasFailoverGroup = true;
    compactsHistory = true;
    runScript(
        1,
        () -> {
          scheduler.runFor(3 * SECOND);
          Runnable heal = isolateRegion("west");
          promoteEast();
          checkHistoryOfNextGenerationKept();
          heal.run();
        });
  }

  /** West pauses, and reports to east after a switchover. East's compactions then fall due. */
  void compactBesidePausedMember() {
    hasFailoverGroup = true;
    compactsHistory = true;
    runScript(
        1,
        () -> {
          scheduler.runFor(3 * SECOND);
          operator.setFollowPaused(world.getRegion("west"), true);
          scheduler.runFor(SECOND);
          promoteEast();
          waitUntil(() -> east.getState().cluster().getFailover().getUnadoptedClustersCount() == 0);
          checkHistoryOfNextGenerationKept();
        });
  }

  /** The isolated leader extends a built-in policy, and east is promoted outside a group. */
  void expireAfterUnseenExtension() {
    runScript(
        1,
        () -> {
          scheduler.runFor(3 * SECOND);
          long uuid = getWriteIndex(home).getUuid();
          setPolicy(home, uuid, "_retention:1s");
          // The last generation of an unfenced leader is kept for another reason.
          operator.rollOverStreams();
          scheduler.runFor(2 * SECOND);
          Runnable heal = disruptHomeLinks(Effect.DROP, 1);
          setPolicy(home, uuid, "");
          promoteEast();
          waitUntil(
              () ->
                  !east.getState()
                      .cluster()
                      .getFailover()
                      .getUnadoptedClustersList()
                      .contains("west"));
          checkKept(east, uuid);
          heal.run();
        });
  }

  /** Home and west confirm a deletion. East, which could be promoted by force, lacks it. */
  void deleteBesideAbsentMember() {
    hasFailoverGroup = true;
    runScript(1, () -> deleteIndexWithoutEast(() -> {}));
  }

  /** A request at the shard limit follows a deletion that east lacks. */
  void createIndexAtShardLimit() {
    runScript(
        1,
        () ->
            deleteIndexWithoutEast(
                () -> {
                  setShardLimit(home.getState().shards().size());
                  home.submitCommand(Command.newBuilder().setAutoCreate("unrelated"));
                  scheduler.runFor(SECOND);
                  setShardLimit(200_000);
                }));
  }

  /** A request at the catalog's budget follows a deletion that east lacks. */
  void createIndexAtCatalogBudget() {
    runScript(
        1,
        () ->
            deleteIndexWithoutEast(
                () -> {
                  Controller controller = home.getController().controller;
                  controller.setCatalogLimit(home.getState().catalogSize().getTotalBytes());
                  home.submitCommand(Command.newBuilder().setAutoCreate("unrelated"));
                  scheduler.runFor(SECOND);
                  controller.setCatalogLimit(Long.MAX_VALUE);
                }));
  }

  private void deleteIndexWithoutEast(Runnable laterRequests) {
    scheduler.runFor(3 * SECOND);
    setIndexExists(true);
    waitUntil(() -> east.getState().indicesByName().containsKey(DELETED_INDEX));
    long uuid = home.getState().indicesByName().get(DELETED_INDEX).getUuid();
    Runnable heal = isolateRegion("east");
    setIndexExists(false);
    waitUntil(() -> home.getState().findIndex(uuid) == null);
    laterRequests.run();
    scheduler.runFor(3 * SECOND);
    Invariant.KEPT_FOR_SUCCESSORS.check(
        home.getState().indices().containsKey(uuid),
        () -> "home has removed the copies of an index that east still has");
    heal.run();
  }

  private void checkKept(Region leader, long uuid) {
    // The checkers of reads report the missing writes as soon as a node has the deletion.
    for (int step = 0; step < 150_000; step++) {
      scheduler.runFor(SECOND / 10_000);
      Invariant.KEPT_FOR_SUCCESSORS.check(
          leader.getController().controller.getState().findIndex(uuid) != null,
          () -> "%s has expired generation %x".formatted(leader, uuid));
    }
  }

  private void checkHistoryOfNextGenerationKept() {
    var shardId = new ShardId(getWriteIndex(east).getUuid(), 0);
    scheduler.runFor(3 * SECOND);
    operator.rollOverStreams();
    scheduler.runFor(20 * SECOND);
    assertThat(getPrimary(east, shardId).getAppliedEnd()).isPositive();
    Invariant.KEPT_FOR_SUCCESSORS.check(
        getPrimary(east, shardId).getHistoryStart() == 0,
        () -> "east has compacted " + shardId + ", which west has yet to fetch");
  }

  private void promoteEast() {
    promoteRegion(east);
    scheduler.runFor(SECOND);
  }

  /** An empty {@code policyName} removes the policy. */
  private void setPolicy(Region leader, long uuid, String policyName) {
    Command.Builder command = Command.newBuilder();
    command.getUpdateIndexSettingsBuilder().addIndexUuids(uuid);
    if (policyName.isEmpty()) {
      command
          .getUpdateIndexSettingsBuilder()
          .getChangeBuilder()
          .addRemoved(IndexSettings.LIFECYCLE_NAME);
    } else {
      command
          .getUpdateIndexSettingsBuilder()
          .getChangeBuilder()
          .putUpdated(IndexSettings.LIFECYCLE_NAME, policyName);
    }
    leader.submitCommand(command);
    waitUntil(
        () ->
            leader
                .getState()
                .indices()
                .getOrDefault(uuid, IndexInfo.getDefaultInstance())
                .getSettingsOrDefault(IndexSettings.LIFECYCLE_NAME, "")
                .equals(policyName));
  }

  private void setShardLimit(int limit) {
    Command.Builder command = Command.newBuilder();
    command
        .getUpdateClusterSettingsBuilder()
        .putUpdated("cluster.max_shards", Integer.toString(limit));
    home.submitCommand(command);
    scheduler.runFor(SECOND);
  }

  private void setIndexExists(boolean exists) {
    ControllerProcess process = home.getController();
    process.submitTask(
        () ->
            CatalogWorkload.applyChange(
                process,
                CatalogWorkload.createTargetChange(
                    process.controller.getState(), DELETED_INDEX, exists)));
  }

  private static IndexInfo getWriteIndex(Region region) {
    return region
        .getState()
        .indices()
        .get(region.getState().streams().get(STREAM).getIndexUuidsList().getLast());
  }
}
