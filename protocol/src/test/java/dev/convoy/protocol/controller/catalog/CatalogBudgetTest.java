package dev.convoy.protocol.controller.catalog;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.convoy.model.ClusterState;
import dev.convoy.model.ErrorCode;
import dev.convoy.model.proto.Command;
import dev.convoy.model.proto.LogEnd;
import dev.convoy.model.proto.NodeInfo;
import dev.convoy.model.proto.PutMapping;
import dev.convoy.model.proto.Resource;
import dev.convoy.model.proto.ShardPlacement;
import dev.convoy.model.proto.ShardReport;
import dev.convoy.model.proto.SnapshotCommand;
import dev.convoy.model.proto.StartRestore;
import dev.convoy.protocol.controller.ControllerFixture;
import dev.convoy.protocol.snapshot.DeletedSnapshot;
import java.time.Duration;
import java.util.List;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class CatalogBudgetTest {
  private static final int TEXT_LENGTH = 50_000;

  private final ControllerFixture home = new ControllerFixture("home", 3);

  @AfterEach
  void checkThatTheSizeDoesNotDependOnTheHistory() {
    for (ClusterState state : home.listStates()) {
      assertThat(state.catalogSize())
          .isEqualTo(ClusterState.EMPTY.apply(state.toSnapshot()).catalogSize());
    }
  }

  @Test
  void fullCatalogRefusesGrowthUntilAnIndexIsDeleted() {
    home.create("old");
    home.create("kept");
    home.getController().setCatalogLimit(getCatalogBytes());

    assertRefused("catalog", () -> home.create("new"));
    assertRefused("catalog", () -> putLargeMapping("kept"));
    home.deleteIndex("old");
    home.create("new");
    assertThat(home.getState().indicesByName()).containsOnlyKeys("kept", "new");
  }

  @Test
  void fullCatalogAcceptsRolloversAndChangesOfCredentials() {
    home.putStreamTemplate("{}");
    home.createStreams(1);
    home.putResource(Resource.Kind.CREDENTIAL, "key", "{}");
    home.getController().setCatalogLimit(1);

    home.rollOver("events-0");
    home.putStreamTemplate("{}");
    home.putResource(Resource.Kind.CREDENTIAL, "key", "{'invalidated':true}");

    assertThat(home.listBackingIndices("events-0")).hasSize(2);
    assertRefused(
        "catalog_documents", () -> home.putResource(Resource.Kind.CREDENTIAL, "other", "{}"));
  }

  @Test
  void copiesOfFrozenShardsRefuseOnlyNewIndices() {
    home.putStreamTemplate("{'number_of_shards':20}");
    home.createStreams(1);
    for (int count = 0; count < 10; count++) {
      home.rollOver("events-0");
    }
    while (home.getState().unfrozenIndices().size() > 1) {
      home.advance(Duration.ofMinutes(11));
      for (ShardPlacement shard : home.getState().listUnfrozenShards()) {
        home.report(shard, ShardReport.newBuilder().setFrozenLog(LogEnd.getDefaultInstance()));
      }
    }
    home.create("kept");
    home.getController().setCatalogLimit(getCatalogBytes() + 3 * TEXT_LENGTH / 2);

    assertRefused("hosted_copies", () -> home.create("new"));
    putLargeMapping("kept");
    home.rollOver("events-0");
    assertThat(home.listBackingIndices("events-0")).hasSize(12);
  }

  @Test
  void templatesLeaveHalfOfTheBudgetToIndices() {
    home.getController().setCatalogLimit(5 * TEXT_LENGTH);
    putLargeTemplate("first");

    assertRefused("catalog_documents", () -> putLargeTemplate("second"));
    home.create("index");
    putLargeMapping("index");
    assertThat(home.getIndex("index").getMappingVersion()).isEqualTo(2);
  }

  @Test
  void equalMappingsCountOnce() {
    for (String index : new String[] {"a", "b", "c"}) {
      home.create(index);
      putLargeMapping(index);
    }
    home.deleteIndex("a");
    assertThat(getCatalogBytes()).isBetween((long) TEXT_LENGTH, 2L * TEXT_LENGTH);

    home.deleteIndex("b");
    home.deleteIndex("c");
    assertThat(getCatalogBytes()).isZero();
  }

  @Test
  void restoreIsRefusedIfItDoesNotFitBesideTheRunningOnes() {
    addObjectStores();
    home.create("orders");
    long indexBytes = getCatalogBytes();
    home.deleteIndex("orders");
    home.getController().setCatalogLimit(indexBytes);

    startRestore(1, "first");
    assertRefused("catalog", () -> startRestore(2, "second"));
  }

  @Test
  void oldestDeletedSnapshotsExpireOnceTheirMappingsExceedTheLimit() {
    addObjectStores();
    home.getController().setCatalogLimit(5 * TEXT_LENGTH / 2);
    for (String index : List.of("a", "b", "c", "d", "d-copy", "e")) {
      home.create(index);
      putLargeMapping(index, index.substring(0, 1));
      home.deleteIndex(index);
      home.advance(Duration.ofSeconds(2));
    }
    // The mapping of "e" is still in the catalog, with the retained copies of its index.
    assertThat(DeletedSnapshot.listSnapshots(home.getState()).values())
        .extracting(snapshot -> snapshot.indices().getFirst().getIndex().getName())
        .containsExactlyInAnyOrder("b", "c", "d", "d-copy", "e");
  }

  private void addObjectStores() {
    home.update(
        transaction -> {
          for (NodeInfo node : transaction.getState().nodes().values()) {
            transaction.putNode(node.toBuilder().setHasObjectStore(true).build());
          }
        });
  }

  private void startRestore(long id, String target) {
    var restore = StartRestore.newBuilder().setId(id).setSnapshot("orders").setTarget(target);
    home.execute(
        Command.newBuilder()
            .setSnapshot(
                SnapshotCommand.newBuilder().setStartRestore(restore.setAllowsPartial(true))));
  }

  private long getCatalogBytes() {
    return home.getState().catalogSize().getTotalBytes();
  }

  private void putLargeTemplate(String name) {
    home.putResource(
        Resource.Kind.INDEX_TEMPLATE,
        name,
        "{'index_patterns':'%s','_meta':{'text':'%s'}}".formatted(name, "x".repeat(TEXT_LENGTH)));
  }

  private void putLargeMapping(String index) {
    putLargeMapping(index, "x");
  }

  private void putLargeMapping(String index, String letter) {
    home.execute(
        Command.newBuilder()
            .setPutMapping(
                PutMapping.newBuilder()
                    .addIndexUuids(home.getIndex(index).getUuid())
                    .setMappingJson(
                        "{\"properties\":{\"" + letter.repeat(TEXT_LENGTH) + "\":{}}}")));
  }

  private void assertRefused(String budgetName, ThrowingCallable command) {
    ClusterState before = home.getState();
    assertThatThrownBy(command)
        .hasFieldOrPropertyWithValue("code", ErrorCode.CATALOG_FULL)
        .hasMessageContaining("[" + budgetName + "]");
    assertThat(home.getState()).isEqualTo(before);
  }
}
