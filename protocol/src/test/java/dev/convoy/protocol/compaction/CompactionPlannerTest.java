package dev.convoy.protocol.compaction;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import dev.convoy.model.Branch;
import dev.convoy.model.ByteWriter;
import dev.convoy.model.ClusterState;
import dev.convoy.model.CompactionStatus;
import dev.convoy.model.HighWaterMarks;
import dev.convoy.model.LogLineage;
import dev.convoy.model.RecordBatch;
import dev.convoy.model.RecordCursor;
import dev.convoy.model.RequestId;
import dev.convoy.model.ShardId;
import dev.convoy.model.format.FeatureLevel;
import dev.convoy.model.proto.MetadataDelta;
import dev.convoy.model.proto.ShardPlacement;
import dev.convoy.model.proto.StoreCommand;
import dev.convoy.model.proto.StoredCommit;
import dev.convoy.protocol.compaction.CompactionStep.Blocker;
import dev.convoy.protocol.controller.placement.StoreCommands;
import dev.convoy.protocol.replication.HistoryDemand;
import dev.convoy.protocol.store.GarbageRules;
import dev.convoy.protocol.store.ObjectKey;
import dev.convoy.protocol.store.UploadPlan;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Node {@code a} is the primary of a log that ends with a reset at {@link #END}. */
class CompactionPlannerTest {
  private static final ShardId SHARD_ID = new ShardId(1, 0);
  private static final long END = 10;
  private static final long NOBODY = Long.MAX_VALUE;

  private final MetadataDelta.Builder snapshot = MetadataDelta.newBuilder().setVersion(1);
  private final ShardPlacement.Builder placement =
      snapshot.addShardsBuilder().setKey(SHARD_ID.toKey()).setPrimary("a");
  private final CompactionPlanner planner = new CompactionPlanner(END);
  private boolean holdsRestorableValues;
  private HistoryDemand demand = new HistoryDemand(true, NOBODY, NOBODY);
  private long forcedEnd;
  private long historyStart;
  private long lastResetEnd = END;
  private long sealedTombstoneCount;
  private long emptyOperationCount;

  @BeforeEach
  void createIndex() {
    snapshot.getClusterBuilder().setFeatureLevel(FeatureLevel.BRANCHES.getNumber());
    snapshot.addIndicesBuilder().setUuid(1).setName("orders").setShardCount(1);
  }

  @Test
  void onlyLargeGarbageWellAboveTheLiveCountStallsWrites() {
    assertThat(
            CompactionPlanner.isFallingBehind(
                new CompactionStatus(0, 0, 100_000, 150_000, 0, 0, 0)))
        .isTrue();
    assertThat(
            List.of(
                new CompactionStatus(0, 0, 100_000, 149_999, 0, 0, 0),
                new CompactionStatus(0, 0, 10, 99_999, 0, 0, 0)))
        .noneMatch(CompactionPlanner::isFallingBehind);
  }

  @Test
  void compactionWaitsForTheStoreAndEveryReaderOfTheHistory() {
    assertThat(selectStep("a")).isEqualTo(new CompactionStep.Upload());
    placement.getCommitBuilder().setEnd(END);

    demand = new HistoryDemand(true, END - 1, NOBODY);
    assertThat(selectStep("a")).isEqualTo(new CompactionStep.Wait(Blocker.COPY));
    demand = new HistoryDemand(true, END, END - 1);
    assertThat(selectStep("a")).isEqualTo(new CompactionStep.Wait(Blocker.RETENTION_LEASE));
    demand = new HistoryDemand(true, END, END);
    placement.addCommitPinsBuilder().getCommitBuilder().setEnd(END - 1);
    assertThat(selectStep("a")).isEqualTo(new CompactionStep.Wait(Blocker.PINNED_COMMIT));
    placement.clearCommitPins();

    lastResetEnd = 2 * END;
    assertThat(selectStep("a")).isEqualTo(new CompactionStep.Compact(END));
  }

  @Test
  void incompleteIndexWithoutRestorableValuesIsCompacted() {
    placement.getCommitBuilder().setEnd(END);
    snapshot.getIndicesBuilder(0).setIncomplete(true);
    assertThat(selectStep("a")).isEqualTo(new CompactionStep.Compact(END));
  }

  @Test
  void compactionOfRestorableValuesWaitsUntilTheIndexIsComplete() {
    placement.getCommitBuilder().setEnd(END);
    snapshot.getIndicesBuilder(0).setIncomplete(true);
    holdsRestorableValues = true;
    assertThat(selectStep("a")).isEqualTo(new CompactionStep.Wait(Blocker.OUTSTANDING_TAIL));
    snapshot.getIndicesBuilder(0).setIncomplete(false);
    assertThat(selectStep("a")).isEqualTo(new CompactionStep.Compact(END));
  }

  @Test
  void compactionOfARemovedEventWaitsWhileItsGenerationIsMerged() {
    placement.getCommitBuilder().setEnd(END);
    snapshot.getIndicesBuilder(0).setStream("events").setIncomplete(true);
    holdsRestorableValues = true;
    assertThat(selectStep("a")).isEqualTo(new CompactionStep.Compact(END));
    snapshot.getIndicesBuilder(0).setMayHaveDuplicates(true);
    assertThat(selectStep("a")).isEqualTo(new CompactionStep.Wait(Blocker.OUTSTANDING_TAIL));
  }

  @Test
  void sealingIsOfferedOnceAndWaitsForTheHandoverOnlyAWhile() {
    prepareSealing();
    assertThat(selectStep("a")).isEqualTo(new CompactionStep.OfferSealing());
    placement.setPreferredPrimary("b");
    for (int count = 0; count < CompactionPlanner.MAX_HANDOVER_WAIT_COUNT; count++) {
      assertThat(selectStep("a")).isEqualTo(new CompactionStep.Wait(Blocker.COPY));
    }
    assertThat(selectStep("a")).isEqualTo(new CompactionStep.Compact(END));
  }

  @Test
  void declinedOfferDelaysNothing() {
    prepareSealing();
    assertThat(selectStep("a")).isEqualTo(new CompactionStep.OfferSealing());
    assertThat(selectStep("a")).isEqualTo(new CompactionStep.Compact(END));
  }

  @Test
  void forcedSealingIsNotOfferedByAnyLaterStep() {
    prepareSealing();
    forcedEnd = END;
    assertThat(selectStep("a")).isEqualTo(new CompactionStep.Compact(END));
    forcedEnd = 0;
    assertThat(selectStep("a")).isEqualTo(new CompactionStep.Compact(END));
  }

  private void prepareSealing() {
    snapshot.getClusterBuilder().setFeatureLevel(FeatureLevel.CAPABILITIES.getNumber());
    snapshot.getIndicesBuilder(0).setStream("events").setRolledOverMillis(1);
    placement.addAllVoters(List.of("a", "b", "c")).getCommitBuilder().setEnd(END);
  }

  @Test
  void compactedPrimaryUploadsAndCollectsOnceNoOlderCommitIsPinned() {
    historyStart = END;
    assertThat(selectStep("a")).isEqualTo(new CompactionStep.Upload());

    placement.getCommitBuilder().setEnd(END).setHistoryStart(END).setManifestKey("key");
    placement.addCommitPinsBuilder().getCommitBuilder().setEnd(END);
    assertThat(selectStep("a")).isEqualTo(new CompactionStep.Wait(Blocker.PINNED_COMMIT));
    placement.clearCommitPins();
    assertThat(selectStep("a")).isEqualTo(new CompactionStep.Collect("key"));
    placement.setCollectedStart(END);
    assertThat(selectStep("a")).isEqualTo(CompactionPlanner.IDLE);
  }

  @Test
  void operationsThatAddNoDocumentMakeACompactionDue() {
    historyStart = END;
    placement.setCollectedStart(END).getCommitBuilder().setEnd(END).setHistoryStart(END);
    sealedTombstoneCount = 10_000;

    emptyOperationCount = 4_999;
    assertThat(selectStep("a")).isEqualTo(CompactionPlanner.IDLE);
    emptyOperationCount = 5_000;
    assertThat(selectStep("a")).isInstanceOf(CompactionStep.LogReset.class);
  }

  @Test
  void objectsOfARestoreAreRetainedForOneErasureDelay() {
    lastResetEnd = 0;
    var manifestKey = new ObjectKey("cluster/shard/", 2, "a".repeat(64));
    var retainedKeys = List.of(new ObjectKey("cluster/shard/", 2, "b".repeat(64)));
    var repair = StoreCommand.newBuilder();
    repair
        .getRecordCommitBuilder()
        .setRetainsObjects(true)
        .getCommitBuilder()
        .setManifestKey(manifestKey.toString());
    placement.mergeFrom(StoreCommands.apply(placement.build(), repair.build(), 1_000));
    placement.mergeFrom(StoreCommands.apply(placement.build(), repair.build(), 2_000));
    long endMillis = 1_000 + Duration.ofHours(12).toMillis();

    snapshot.getClusterBuilder().setRunningMillis(endMillis - 1);
    assertThat(selectStep("a")).isEqualTo(new CompactionStep.Sleep(endMillis));
    assertThat(listGarbage(retainedKeys)).isEmpty();

    snapshot.getClusterBuilder().setRunningMillis(endMillis);
    assertThat(selectStep("a"))
        .isEqualTo(new CompactionStep.EndRetention(manifestKey.toString(), 0));
    assertThat(listGarbage(retainedKeys)).isEqualTo(retainedKeys);
  }

  @Test
  void retentionEndsOnlyForTheGenerationThatWasCollected() {
    var discard = StoreCommand.newBuilder();
    discard.getDiscardObjectsBuilder().setTerm(placement.getTerm()).setGeneration(9);
    ShardPlacement retaining = StoreCommands.apply(placement.build(), discard.build(), 1_000);
    var end = StoreCommand.newBuilder().setEndRetention(retaining.getCommit().getManifestKey());

    assertThat(StoreCommands.apply(retaining, discard.build(), 2_000)).isEqualTo(retaining);
    assertThat(StoreCommands.apply(retaining, end.build(), 2_000).getRetainsObjects()).isTrue();
    end.setExpectedDiscardedGeneration(9);
    assertThat(StoreCommands.apply(retaining, end.build(), 2_000).getRetainsObjects()).isFalse();
  }

  @Test
  void backupTakesTheStoredFilesAndNeverCompacts() {
    placement.getCommitBuilder().setEnd(END);
    assertThat(selectStep("b")).isEqualTo(CompactionPlanner.IDLE);

    placement.getCommitBuilder().setHistoryStart(END);
    assertThat(selectStep("b")).isEqualTo(new CompactionStep.Install());
  }

  @Test
  void commitThatLacksATailIsNotImported() {
    HighWaterMarks marks = HighWaterMarks.EMPTY.raise(new Branch(1, 0), END);
    StoredCommit remote =
        StoredCommit.newBuilder().setMarks(ByteString.copyFrom(marks.toBytes())).build();

    UploadPlan.checkImport(remote, marks);
    assertThatThrownBy(() -> UploadPlan.checkImport(remote, marks.raise(new Branch(1, 0), END + 1)))
        .hasMessageContaining("lacks");
  }

  private List<ObjectKey> listGarbage(List<ObjectKey> candidates) {
    return GarbageRules.listGarbage(
        ClusterState.EMPTY.apply(snapshot.build()), placement.build(), candidates, _ -> List.of());
  }

  private CompactionStep selectStep(String node) {
    RecordCursor record =
        RecordBatch.ofRecord(0, (int) lastResetEnd, 1, 1, RequestId.INTERNAL, new ByteWriter(0))
            .openCursor();
    record.next();
    var status =
        new CompactionStatus(
            historyStart,
            lastResetEnd,
            0,
            0,
            0,
            sealedTombstoneCount + emptyOperationCount,
            emptyOperationCount);
    var copy =
        new CompactionPlanner.Copy(
            SHARD_ID,
            status,
            LogLineage.EMPTY.addRecord(record),
            () -> demand,
            _ -> holdsRestorableValues);
    return planner.selectStep(ClusterState.EMPTY.apply(snapshot.build()), node, copy, forcedEnd);
  }
}
