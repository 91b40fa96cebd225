package dev.convoy.protocol.controller.restore;

import static dev.convoy.protocol.controller.CatalogExchangeFixture.exchangeCatalogs;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.convoy.model.ClusterState;
import dev.convoy.model.ShardId;
import dev.convoy.model.proto.Command;
import dev.convoy.model.proto.NodeInfo;
import dev.convoy.model.proto.ShardPlacement;
import dev.convoy.model.proto.SnapshotCommand;
import dev.convoy.model.proto.StartRestore;
import dev.convoy.model.proto.StoredCommit;
import dev.convoy.protocol.controller.TwoClusterTestCase;
import dev.convoy.protocol.controller.leadership.Completeness;
import dev.convoy.protocol.snapshot.DeletedSnapshot;
import dev.convoy.protocol.snapshot.Restore;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Undelete without an object store. The tests play the primaries. */
class LocalRestoresTest extends TwoClusterTestCase {
  private static final StoredCommit LOG = StoredCommit.newBuilder().setEnd(10).setDigest(7).build();
  private static final Duration SECOND = Duration.ofSeconds(1);

  private ShardId sourceId;

  @BeforeEach
  void deleteIndex() {
    home.update(Completeness::trackLineage);
    updateNodes(node -> node.setRestoresFromCopies(true));
    east.follow(home, "*");
    home.create("orders");
    sourceId = ShardId.fromKey(home.getShard("orders").getKey());
    home.deleteIndex("orders");
    reportLogs(LOG);
  }

  @Test
  void copiesStayForThePeriod() {
    home.advance(Duration.ofHours(23));
    assertThat(DeletedSnapshot.resolveName(home.getState(), "orders").getState(home.getState()))
        .isEqualTo(DeletedSnapshot.State.SUCCESS);

    home.advance(Duration.ofHours(1));

    assertNothingIsKept();
  }

  @Test
  void purgeReleasesTheCopies() {
    purgeSnapshot();

    assertNothingIsKept();
  }

  @Test
  void indexIsPublishedOnceItsPrimaryHasTheWholeLog() {
    startRestore();
    ShardPlacement target = listDueShards().getFirst();
    assertThat(Restore.findLocalSource(home.getState(), target)).isEqualTo(sourceId);
    reportLogs(LOG.toBuilder().setEnd(9).build());
    reportLogs(LOG.toBuilder().setDigest(8).build());
    east.mirror(home);
    assertThat(home.getState().indicesByName()).isEmpty();
    assertThat(east.getState().indices()).isEmpty();

    reportLogs(LOG);
    purgeSnapshot();
    east.mirror(home);

    ShardPlacement published = home.getShard("orders");
    assertThat(published.getKey()).isEqualTo(target.getKey());
    assertThat(published.getVotersList()).isEqualTo(target.getVotersList());
    assertThat(published.hasCommit()).isFalse();
    assertThat(home.getState().shards()).hasSize(1);
    assertThat(east.getIndex("orders").getSourceUuid()).isEqualTo(sourceId.indexUuid());
  }

  @Test
  void publishedShardGetsTheVotersThatItsSourceLacked() {
    home.update(
        transaction -> {
          ShardPlacement source = transaction.getShard(sourceId);
          transaction.putShard(source.toBuilder().clearVoters().addVoters(source.getPrimary()));
        });
    startRestore();
    assertThat(listDueShards().getFirst().getVotersList()).hasSize(1);

    reportLogs(LOG);
    home.runUntilStable();

    assertThat(home.getShard("orders").getVotersList()).hasSize(3);
  }

  @Test
  void purgeFailsARunningRestoreAndReleasesItsCopies() {
    startRestore();

    purgeSnapshot();

    assertThat(Restore.listRestores(home.getState()).get(1L).getFailure()).contains("was purged");
    assertThat(home.getState().shards()).isEmpty();
  }

  @Test
  void restoreAboveTheShardLimitKeepsTheSnapshot() {
    home.putSetting("cluster.max_shards", "1");

    assertThatThrownBy(this::startRestore).hasMessageContaining("[cluster.max_shards] of 1");

    assertThat(home.getState().shards()).containsOnlyKeys(sourceId);
  }

  @Test
  void lowDiskEndsTheOldestSnapshotsUntilItHasSpace() {
    home.create("newer");
    home.deleteIndex("newer");
    reportLogs(LOG);

    updateNodes(node -> node.setDiskLevel(NodeInfo.DiskLevel.LOW));
    home.advance(SECOND);
    updateNodes(node -> node.setDiskLevel(NodeInfo.DiskLevel.NORMAL));
    home.advance(SECOND);

    assertThat(listSnapshotNames()).singleElement().asString().startsWith("newer-");
    assertThat(home.getState().shards()).hasSize(1).doesNotContainKey(sourceId);
  }

  @Test
  void fullDiskEndsEverySnapshotAndRestore() {
    startRestore();
    updateNodes(node -> node.setDiskLevel(NodeInfo.DiskLevel.FULL));

    home.advance(Duration.ofSeconds(5));
    home.advance(SECOND);

    assertThat(Restore.listRestores(home.getState()).get(1L).getFailure()).contains("were removed");
    assertThat(listSnapshotNames()).isEmpty();
    assertThat(home.getState().shards()).isEmpty();
  }

  @Test
  void formerLeaderKeepsTheCopiesAsAFollower() {
    east.mirror(home);
    promoteEastAndMerge();
    home.advance(Duration.ofHours(13));
    exchangeCatalogs(east, home);

    assertThat(listSnapshotNames()).hasSize(1);
    assertThat(home.getState().shards()).containsOnlyKeys(sourceId);

    home.advance(Duration.ofHours(11));
    assertNothingIsKept();
  }

  private void updateNodes(UnaryOperator<NodeInfo.Builder> change) {
    home.update(
        transaction ->
            transaction
                .getState()
                .nodes()
                .values()
                .forEach(node -> transaction.putNode(change.apply(node.toBuilder()).build())));
  }

  private List<ShardPlacement> listDueShards() {
    ClusterState state = home.getState();
    return state.nodes().keySet().stream()
        .flatMap(node -> DeletedSnapshot.listDueUploads(state, node).stream())
        .toList();
  }

  private Set<String> listSnapshotNames() {
    return DeletedSnapshot.listSnapshots(home.getState()).keySet();
  }

  private void reportLogs(StoredCommit log) {
    listDueShards().forEach(shard -> execute(DeletedSnapshot.createFinalReport(shard, log)));
    home.advance(SECOND);
  }

  private void startRestore() {
    execute(
        SnapshotCommand.newBuilder()
            .setStartRestore(
                StartRestore.newBuilder().setId(1).setSnapshot("orders").setTarget("orders")));
  }

  private void purgeSnapshot() {
    execute(SnapshotCommand.newBuilder().setPurgeSnapshot("orders"));
    home.advance(SECOND);
  }

  private void execute(SnapshotCommand.Builder command) {
    home.getState();
    home.execute(Command.newBuilder().setSnapshot(command));
  }

  private void assertNothingIsKept() {
    assertThat(home.getState().detachedIndices()).isEmpty();
    assertThat(home.getState().shards()).isEmpty();
  }
}
