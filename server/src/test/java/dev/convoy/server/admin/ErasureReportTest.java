package dev.convoy.server.admin;

import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.model.ClusterState;
import dev.convoy.model.Json;
import dev.convoy.model.ShardId;
import dev.convoy.model.proto.CopyStatus;
import dev.convoy.model.proto.IndexInfo;
import dev.convoy.model.proto.MetadataDelta;
import dev.convoy.model.proto.ShardPlacement;
import dev.convoy.server.admin.CopyReport.Role;
import java.util.List;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** The shard's only copy has erased everything, and the node "other" has no copy. */
class ErasureReportTest {
  private static final ShardId SHARD_ID = new ShardId(1, 0);

  @Test
  void listsANodeWithoutACopyWhileItMayHoldAnErasedDocument() {
    assertThat(formatShards(5, CopyStatus.newBuilder())).isEmpty();
    for (CopyStatus.Builder status :
        List.of(
            CopyStatus.newBuilder().setError("down"),
            CopyStatus.newBuilder().setHasUnusedFiles(true),
            CopyStatus.newBuilder().setState(CopyStatus.State.STARTED))) {
      assertThat(formatShards(5, status).at("/0/nodes/0").asString("")).isEqualTo("other");
      assertThat(formatShards(0, status)).isEmpty();
    }
  }

  @Test
  void listsAFormerCopyAlthoughNoCopyCountsGarbage() {
    assertThat(
            formatShards(0, CopyStatus.newBuilder().setHasFormerCopy(true))
                .at("/0/nodes/0")
                .asString(""))
        .isEqualTo("other");
  }

  @Test
  void listsTheStoreWhileAFormerPrimaryMayHaveLeftObjects() {
    for (CopyStatus.Builder status :
        List.of(
            CopyStatus.newBuilder().setIsStoring(true),
            CopyStatus.newBuilder().setIsCollectionPending(true))) {
      assertThat(formatShards(5, status).at("/0/object_store").asBoolean(false)).isTrue();
    }
  }

  @Test
  void listsAHiddenShardUntilItHasRepeatedTheDeletesOfItsTarget() {
    assertThat(formatHiddenShard(4).at("/0/hidden").asBoolean(false)).isTrue();
    assertThat(formatHiddenShard(5)).isEmpty();
  }

  @Test
  void namesARepositoryUnlessAnOperationHasFoundItEmpty() {
    MetadataDelta.Builder delta = MetadataDelta.newBuilder().setVersion(1);
    delta.getClusterBuilder().setUuid("current");
    delta.addRepositoriesBuilder().setName("empty").setCatalogKey("current/catalogs/key");
    delta.addRepositoriesBuilder().setName("restored").setCatalogKey("former/catalogs/key");
    delta.addRepositoriesBuilder().setName("uncounted");

    ObjectNode report =
        ErasureReport.addDeletedIndices(
            Json.MAPPER.createObjectNode(), ClusterState.EMPTY.apply(delta.build()), List.of());

    assertThat(report.required("repositories").toString())
        .isEqualTo("[\"restored\",\"uncounted\"]");
  }

  /** The target has had garbage up to position 5, and has erased it. */
  private static JsonNode formatHiddenShard(long sweptTargetStart) {
    IndexInfo target = IndexInfo.newBuilder().setUuid(1).setName("people").build();
    IndexInfo hidden = target.toBuilder().setUuid(2).setMergedInto(1).build();
    CopyStatus status =
        CopyStatus.newBuilder().setState(CopyStatus.State.STARTED).setAppliedEnd(9).build();
    return ErasureReport.formatReport(
            createState(),
            List.of(
                new CopyReport(
                    target,
                    SHARD_ID,
                    "primary",
                    Role.PRIMARY,
                    status.toBuilder().setLastGarbageEnd(5).build()),
                new CopyReport(
                    hidden,
                    new ShardId(2, 0),
                    "primary",
                    Role.PRIMARY,
                    status.toBuilder().setSweptTargetStart(sweptTargetStart).build())))
        .required("shards");
  }

  private static ClusterState createState() {
    return ClusterState.EMPTY.apply(
        MetadataDelta.newBuilder()
            .setVersion(1)
            .addShards(ShardPlacement.newBuilder().setKey(SHARD_ID.toKey()).setCollectedStart(9))
            .build());
  }

  private static JsonNode formatShards(long lastGarbageEnd, CopyStatus.Builder otherStatus) {
    IndexInfo index = IndexInfo.newBuilder().setUuid(1).setName("people").build();
    CopyStatus primaryStatus =
        CopyStatus.newBuilder()
            .setState(CopyStatus.State.STARTED)
            .setAppliedEnd(9)
            .setLastGarbageEnd(lastGarbageEnd)
            .build();
    return ErasureReport.formatReport(
            createState(),
            List.of(
                new CopyReport(index, SHARD_ID, "primary", Role.PRIMARY, primaryStatus),
                new CopyReport(index, SHARD_ID, "other", Role.NONE, otherStatus.build())))
        .required("shards");
  }
}
