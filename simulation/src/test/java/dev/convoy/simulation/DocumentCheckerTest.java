package dev.convoy.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.model.Branch;
import dev.convoy.model.ClusterState;
import dev.convoy.model.ExternalVersion;
import dev.convoy.model.Json;
import dev.convoy.model.Origin;
import dev.convoy.model.ShardId;
import dev.convoy.model.WriteItem;
import dev.convoy.model.proto.IndexInfo;
import dev.convoy.model.proto.IndexOrigin;
import dev.convoy.model.proto.MetadataDelta;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.node.ObjectNode;

class DocumentCheckerTest {
  private static final ObjectNode EVENT = Json.MAPPER.createObjectNode().put("@timestamp", 87);

  /** The leader imports the joiner's event after it has stored and deleted a retry. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void joinersEventIsOrderedByItsAdoption(boolean isAdoptedFirst) {
    IndexInfo joined = createGeneration(isAdoptedFirst ? 1 : 3, /* isJoined= */ true);
    IndexInfo own = createGeneration(2, /* isJoined= */ false);
    List<DocumentChecker.Write> writes =
        List.of(
            createWrite(WriteItem.Type.INDEX, joined, 3),
            createWrite(WriteItem.Type.CREATE, own, 1),
            createWrite(WriteItem.Type.DELETE, own, 2));

    assertThat(DocumentChecker.listOutcomes(writes, _ -> true))
        .containsExactly(isAdoptedFirst ? List.of() : List.of(EVENT));
  }

  /** The other copy is a retry, or a joiner's. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void deleteRemovesEveryEarlierCopy(boolean isJoined) {
    IndexInfo first = createGeneration(1, /* isJoined= */ false);
    List<DocumentChecker.Write> writes =
        List.of(
            createWrite(WriteItem.Type.CREATE, first, 1),
            createWrite(WriteItem.Type.CREATE, createGeneration(2, isJoined), 2),
            createWrite(WriteItem.Type.DELETE, first, 3));

    assertThat(DocumentChecker.listOutcomes(writes, _ -> true)).containsExactly(List.of());
  }

  /** The leader's upsert is acknowledged with the version of the joiner's put. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void onlyAWriteFromBeforeTheAdoptionRefusesAJoinersVersion(boolean isAdoptedFirst) {
    MetadataDelta.Builder snapshot = MetadataDelta.newBuilder();
    snapshot
        .addIndicesBuilder()
        .setUuid(2)
        .getJoinBranchBuilder()
        .setEpoch(2)
        .setIncarnation(20L << 40);
    ObjectNode joined = Json.MAPPER.createObjectNode().put("joined", 1);
    ObjectNode upserted = Json.MAPPER.createObjectNode().put("upserted", 1);
    var put =
        new DocumentChecker.Operation(
            WriteItem.Type.INDEX,
            "id",
            new Origin(new Branch(1, 5L << 40), 0),
            joined,
            /* precedesJoin= */ true,
            /* isReplay= */ false,
            new VersionModel.Acknowledgement(1, new ExternalVersion(1, false), false));
    var upsert =
        new DocumentChecker.Operation(
            WriteItem.Type.UPDATE,
            "id",
            new Origin(new Branch(2, (isAdoptedFirst ? 30L : 10L) << 40), 0),
            upserted,
            /* precedesJoin= */ false,
            /* isReplay= */ false,
            new VersionModel.Acknowledgement(1, null, false));
    IndexInfo plain = IndexInfo.getDefaultInstance();

    List<DocumentChecker.Write> writes =
        DocumentChecker.orderWrites(
            ClusterState.EMPTY.apply(snapshot.build()),
            List.of(
                new DocumentChecker.Write(new ShardId(2, 0), plain, History.EMPTY, put, 1),
                new DocumentChecker.Write(new ShardId(1, 0), plain, History.EMPTY, upsert, 2)));

    assertThat(DocumentChecker.listOutcomes(writes, _ -> true))
        .containsExactly(List.of(isAdoptedFirst ? joined.deepCopy().setAll(upserted) : upserted));
  }

  private static IndexInfo createGeneration(long catalogVersion, boolean isJoined) {
    return IndexInfo.newBuilder()
        .setUuid(catalogVersion)
        .setStream("events")
        .setCreatedOutsideCatalog(isJoined)
        .setOrigin(IndexOrigin.newBuilder().setVersion(catalogVersion))
        .build();
  }

  private static DocumentChecker.Write createWrite(
      WriteItem.Type type, IndexInfo generation, int number) {
    var operation = new DocumentChecker.Operation(type, "id", Origin.NONE, EVENT, false, false);
    return new DocumentChecker.Write(
        new ShardId(generation.getUuid(), 0), generation, History.EMPTY, operation, number);
  }
}
