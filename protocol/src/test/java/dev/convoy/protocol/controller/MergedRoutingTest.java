package dev.convoy.protocol.controller;

import static dev.convoy.protocol.controller.CatalogExchangeFixture.exchangeCatalogs;
import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.model.Branch;
import dev.convoy.model.DocumentRouting;
import dev.convoy.model.GeneratedId;
import dev.convoy.model.ShardId;
import dev.convoy.model.proto.Command;
import dev.convoy.model.proto.IndexInfo;
import dev.convoy.protocol.controller.catalog.Indices;
import dev.convoy.protocol.controller.settings.IndexSettings;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The shard of an id is the same before and after two plain indices of one name are merged. */
class MergedRoutingTest {
  private static final int SHARD_COUNT = 5;

  private final ControllerFixture home = new ControllerFixture("home", 3, "east");
  private final ControllerFixture east = new ControllerFixture("east", 3, "home");

  @BeforeEach
  void promoteEast() {
    east.follow(home, "*");
    east.promote(2);
  }

  @Test
  void generatedIdOfTheOtherIndexNamesItsShardBeforeAndAfterTheMerge() {
    IndexInfo hidden = createIndex(home, "orders", SHARD_COUNT);
    List<GeneratedId> ids = generateIds(hidden);
    List<Integer> expected = ids.stream().map(id -> id.shardId().shard()).toList();

    assertThat(selectShards(createIndex(east, "orders", SHARD_COUNT), ids)).isEqualTo(expected);

    exchangeCatalogs(east, home);
    assertThat(east.getIndex("orders").getMergedUuidsList()).containsExactly(hidden.getUuid());
    assertThat(selectShards(east.getIndex("orders"), ids)).isEqualTo(expected);
  }

  @ParameterizedTest
  @CsvSource({"orders, 2", "invoices, 5"})
  void generatedIdsOfAnUnrelatedIndexAreSpreadByHash(String name, int shardCount) {
    List<GeneratedId> firstShardIds =
        generateIds(createIndex(home, name, shardCount)).stream()
            .filter(id -> id.shardId().shard() == 0)
            .toList();

    assertThat(selectShards(createIndex(east, "orders", SHARD_COUNT), firstShardIds))
        .containsOnly(0, 1, 2, 3, 4);
  }

  @ParameterizedTest
  @CsvSource({"1, 1", "5, 2"})
  void indexOfTheInitialLevelIsMergedOnlyWithOneShard(int shardCount, int visibleIndexCount) {
    home.update(
        transaction -> {
          // The first release derived no routing tag from the name.
          IndexInfo.Builder index =
              Indices.describeNewIndex(
                  transaction, Map.of(IndexSettings.SHARD_COUNT, String.valueOf(shardCount)), 1);
          Indices.add(transaction, index.setName("orders").setMappingJson("{}").build(), null);
        });
    createIndex(east, "orders", shardCount);

    exchangeCatalogs(east, home);

    assertThat(east.getState().indices()).hasSize(2);
    assertThat(east.getState().indicesByName()).hasSize(visibleIndexCount);
  }

  private static IndexInfo createIndex(ControllerFixture cluster, String name, int shardCount) {
    cluster.execute(buildCommand(name, shardCount));
    return cluster.getIndex(name);
  }

  private static Command.Builder buildCommand(String name, int shardCount) {
    Command.Builder command = Command.newBuilder();
    command
        .getCreateIndexBuilder()
        .setName(name)
        .putSettings(IndexSettings.SHARD_COUNT, Integer.toString(shardCount));
    return command;
  }

  private static List<GeneratedId> generateIds(IndexInfo index) {
    return IntStream.range(0, 1000)
        .mapToObj(
            seqNo ->
                new GeneratedId(
                    new ShardId(index.getUuid(), seqNo % index.getShardCount()),
                    0,
                    Branch.MIN_INCARNATION,
                    seqNo))
        .toList();
  }

  private static List<Integer> selectShards(IndexInfo index, List<GeneratedId> ids) {
    return ids.stream()
        .map(id -> DocumentRouting.selectShard(index, id.toString()).shard())
        .toList();
  }
}
