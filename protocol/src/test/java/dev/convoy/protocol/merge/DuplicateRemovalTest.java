package dev.convoy.protocol.merge;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import dev.convoy.model.Branch;
import dev.convoy.model.ByteWriter;
import dev.convoy.model.ClusterState;
import dev.convoy.model.ConvoyException;
import dev.convoy.model.GeneratedId;
import dev.convoy.model.HighWaterMarks;
import dev.convoy.model.HistorySlice;
import dev.convoy.model.LogLineage;
import dev.convoy.model.Origin;
import dev.convoy.model.RecordBatch;
import dev.convoy.model.RecordCursor;
import dev.convoy.model.RequestId;
import dev.convoy.model.ShardId;
import dev.convoy.model.TimeRanges;
import dev.convoy.model.format.FeatureLevel;
import dev.convoy.model.freeze.FrozenLogs;
import dev.convoy.model.merge.DocumentOrigins;
import dev.convoy.model.merge.DocumentRecord;
import dev.convoy.model.merge.EventVersion;
import dev.convoy.model.merge.IdPage;
import dev.convoy.model.merge.MergeWriter;
import dev.convoy.model.merge.RecordSnapshot;
import dev.convoy.model.merge.ShardContents;
import dev.convoy.model.proto.Command;
import dev.convoy.model.proto.EpochRecord;
import dev.convoy.model.proto.IndexInfo;
import dev.convoy.model.proto.LogEnd;
import dev.convoy.model.proto.Member;
import dev.convoy.model.proto.MetadataDelta;
import dev.convoy.model.proto.RecordRequest;
import dev.convoy.model.proto.RecordResponse;
import dev.convoy.model.proto.RemoteShard;
import dev.convoy.model.proto.RetryWindowInfo;
import dev.convoy.model.proto.TailRequest;
import dev.convoy.model.proto.TailResponse;
import dev.convoy.model.proto.TimeRangeSet;
import dev.convoy.protocol.controller.merge.CatalogMarks;
import java.io.IOException;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BiFunction;
import java.util.function.Function;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The leader of epoch 3 checks a generation without knowing what its predecessors merged. */
class DuplicateRemovalTest implements MergeHost {
  private static final Branch FIRST = new Branch(1, 1L << 50);
  private static final Branch RESTORED = new Branch(1, 2L << 50);
  private static final Branch SECOND = new Branch(2, 3L << 50);
  private static final Branch CURRENT = new Branch(3, 4L << 50);
  private static final List<String> IDS = List.of("a", "b", "c");
  private static final long MILLIS = 60_000;
  private static final ByteString SOURCE = ByteString.copyFromUtf8("{}");

  private final MetadataDelta.Builder snapshot = MetadataDelta.newBuilder().setVersion(1);
  private final List<Generation> generations = new ArrayList<>();
  private final Queue<Continuation> steps = new ArrayDeque<>();
  private final List<Command> commands = new ArrayList<>();
  private int followerWaitCount;
  private int pageCount;
  private int frozenLookupCount;

  @BeforeEach
  void createStream() {
    snapshot
        .getClusterBuilder()
        .setName("west")
        .setEpoch(CURRENT.epoch())
        .setFeatureLevel(FeatureLevel.BRANCHES.getNumber());
    snapshot.addNodesBuilder().setName("node").setTransportAddress("address");
    snapshot.addStreamsBuilder().setName("events");
  }

  @Test
  void findsEventsOfAJoinerThatWereStoredInTheBranchOfTheirOtherCopies() throws IOException {
    var retried = new Generation(SECOND, SECOND, MILLIS);
    var joined = new Generation(SECOND, SECOND, MILLIS);
    joined.markJoined();

    checkAllGenerations();

    assertThat(joined.countLiveEvents()).isZero();
    assertThat(retried.countLiveEvents()).isEqualTo(IDS.size());
    assertThat(followerWaitCount).as("waits for three pages").isOne();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void looksUpGeneratedIdsOnlyIfACreateMayHaveRepeatedThem(boolean mayBeReplayed) {
    var tail = new Generation(FIRST, FIRST, MILLIS);
    tail.index.setMayHaveReplayedIds(mayBeReplayed);
    String id = new GeneratedId(tail.shardId, 0, FIRST.incarnation(), 0).toString();

    assertThat(EventCopy.createSharedIdFilter(getState(), tail.shardId).test(id))
        .isEqualTo(mayBeReplayed);
  }

  @Test
  void findsEventsThatARestoredLeaderWroteToAGenerationOfItsEarlierBranch() throws IOException {
    var rewritten = new Generation(FIRST, RESTORED, MILLIS);
    var forgotten = new Generation(FIRST, FIRST, MILLIS);

    checkAllGenerations();

    assertThat(forgotten.countLiveEvents()).isZero();
    assertThat(rewritten.countLiveEvents()).isEqualTo(IDS.size());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void windowMakesNoDuplicatesOfTwoEventsThatOneLeaderStored(boolean isSameLeader)
      throws IOException {
    var earlier = new Generation(FIRST, isSameLeader ? SECOND : FIRST, MILLIS);
    var later = new Generation(SECOND, SECOND, 2 * MILLIS);
    later.index.getRetryWindowBuilder().addIndexUuids(earlier.index.getUuid());

    checkAllGenerations();

    assertThat(earlier.countLiveEvents()).isEqualTo(isSameLeader ? IDS.size() : 0);
    assertThat(later.countLiveEvents()).isEqualTo(IDS.size());
  }

  @Test
  void fenceCreatesNoGenerationAtTheLatestLevel() throws IOException {
    snapshot.getClusterBuilder().setFeatureLevel(FeatureLevel.LATEST.getNumber());
    new Generation(FIRST, FIRST, MILLIS).index.clearTimeRanges();
    var unrelated = new Generation(SECOND, SECOND, 2 * MILLIS);

    checkAllGenerations();

    assertThat(commands).noneMatch(Command::hasRollover);
    assertThat(commands.getLast().getFenceCreates()).isEqualTo(unrelated.index.getStream());
  }

  @Test
  void findsATailThatTheRecordedTimeRangesLack() throws IOException {
    var tail = new Generation(FIRST, FIRST, MILLIS);
    tail.index.clearTimeRanges();
    var unrelated = new Generation(SECOND, SECOND, 2 * MILLIS);
    var replayed = new Generation(CURRENT, CURRENT, MILLIS);

    checkAllGenerations();

    assertThat(tail.countLiveEvents()).isZero();
    assertThat(List.of(unrelated, replayed))
        .allMatch(other -> other.countLiveEvents() == IDS.size());
    assertThat(commands.getFirst().getReportShards().getReports(0).hasTailRecoveryStarted())
        .isTrue();
    assertThat(commands.get(1).hasRecordTimeRanges()).isTrue();
    assertThat(commands.getLast().hasRollover()).isTrue();
  }

  @ParameterizedTest
  @CsvSource({"false, false", "false, true", "true, false", "true, true"})
  void leaderWithAnotherOrderOfGenerationsKeepsTheSameCopy(
      boolean wasChecked, boolean areBothJoined) throws IOException {
    var joined = new Generation(SECOND, SECOND, MILLIS);
    var retried = new Generation(SECOND, SECOND, MILLIS);
    joined.markJoined();
    if (areBothJoined) {
      retried.markJoined();
    }
    if (wasChecked) {
      checkAllGenerations();
    }

    joined.index.getOriginBuilder().setEpoch(CURRENT.epoch()).setIncarnation(CURRENT.incarnation());
    reverseGenerations();
    checkAllGenerations();

    assertThat(joined.countLiveEvents()).isZero();
    assertThat(retried.countLiveEvents()).isEqualTo(IDS.size());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void reorderedGenerationDoesNotDeleteALaterCreate(boolean hasNewOrigin) throws IOException {
    var deleted = new Generation(hasNewOrigin ? SECOND : FIRST, RESTORED, MILLIS);
    deleted.deleteEvents(RESTORED);
    var created = new Generation(RESTORED, RESTORED, MILLIS);

    reverseGenerations();
    checkAllGenerations();

    assertThat(pageCount).isPositive();
    assertThat(created.countLiveEvents()).isEqualTo(IDS.size());
  }

  /** The delete is of a later incarnation of the create's epoch, or of a later epoch. */
  @ParameterizedTest
  @CsvSource({"false, 1", "false, 2", "true, 1", "true, 2"})
  void deleteInAnEarlierGenerationLeavesTheEventOfALaterOne(boolean isLaterEpoch, int minute)
      throws IOException {
    var deleted = new Generation(FIRST, isLaterEpoch ? SECOND : RESTORED, MILLIS);
    deleted.deleteEvents(deleted.lineage.getLastBranch());
    var created = new Generation(FIRST, FIRST, minute * MILLIS);
    created.index.getRetryWindowBuilder().addIndexUuids(deleted.index.getUuid());

    checkAllGenerations();

    assertThat(pageCount).isPositive();
    assertThat(created.countLiveEvents()).isEqualTo(IDS.size());
  }

  @Test
  void deleteOfARetryRemovesTheEventOfAGenerationThatWasAdoptedLater() throws IOException {
    var deleted = new Generation(SECOND, SECOND, MILLIS);
    deleted.deleteEvents(SECOND);
    var adopted = new Generation(CURRENT, FIRST, MILLIS);

    checkAllGenerations();

    assertThat(adopted.countLiveEvents()).isZero();
  }

  @Test
  void updateInAnEarlierGenerationLeavesAnotherEventOfItsId() throws IOException {
    var updated = new Generation(FIRST, FIRST, MILLIS);
    updated.deleteEvents(FIRST);
    updated.changeEvents(
        SECOND, (origins, origin) -> origins.applyPut(origin, origins.event().withOrigin(origin)));
    var created = new Generation(FIRST, FIRST, 2 * MILLIS);
    created.index.getRetryWindowBuilder().addIndexUuids(updated.index.getUuid());

    checkAllGenerations();

    assertThat(pageCount).isPositive();
    assertThat(created.countLiveEvents()).isEqualTo(IDS.size());
  }

  @Test
  void updateByALaterLeaderRemovesARetryWithAnotherTimestamp() throws IOException {
    var updated = new Generation(FIRST, FIRST, MILLIS);
    updated.changeEvents(
        CURRENT,
        (origins, origin) -> origins.applyEventUpdate(origin, origins.event().withOrigin(origin)));
    var retried = new Generation(SECOND, SECOND, 2 * MILLIS);
    retried.index.getRetryWindowBuilder().addIndexUuids(updated.index.getUuid());

    checkAllGenerations();

    assertThat(updated.countLiveEvents()).isEqualTo(IDS.size());
    assertThat(retried.countLiveEvents()).isZero();
  }

  @Test
  void windowMakesNoDuplicatesOfTwoEventsThatALeaderStoredAroundItsBoot() throws IOException {
    var earlier = new Generation(FIRST, FIRST, MILLIS);
    var later = new Generation(FIRST, RESTORED, 2 * MILLIS);
    later.index.getRetryWindowBuilder().addIndexUuids(earlier.index.getUuid());

    checkAllGenerations();

    assertThat(pageCount).isPositive();
    assertThat(earlier.countLiveEvents()).isEqualTo(IDS.size());
  }

  @ParameterizedTest
  @CsvSource({"PROVEN, true, 0", "PROVEN, false, 3", "LOSS_ACCEPTED, true, 3"})
  void idAloneMatchesOnlyOnceTheWindowOfTheLaterGenerationIsMerged(
      EpochRecord.Outcome outcome, boolean staysInWindow, int expectedCount) throws IOException {
    var earlier = new Generation(FIRST, FIRST, MILLIS);
    var later = new Generation(SECOND, SECOND, 2 * MILLIS);
    later.index.getRetryWindowBuilder().addIndexUuids(earlier.index.getUuid());
    EpochRecord.Builder epoch = addUnprovenEpoch(SECOND);
    DuplicateRemoval removal = createRemoval(earlier);
    assertThatThrownBy(() -> runRemoval(removal)).isInstanceOf(ConvoyException.class);

    epoch.setOutcome(outcome);
    if (!staysInWindow) {
      later.index.getRetryWindowBuilder().clearIndexUuids();
    }
    runRemoval(removal);

    assertThat(earlier.countLiveEvents()).isEqualTo(expectedCount);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void retryOfADeletedEventAwaitsTheProofOfALeaderThatReturnsAfterItsAcceptedLoss(
      boolean isLossAcceptedAgain) throws IOException {
    new Generation(FIRST, FIRST, MILLIS).changeEvents(CURRENT, DocumentOrigins::applyEventDelete);
    var retried = new Generation(SECOND, SECOND, MILLIS);
    retried.index.setIncomplete(true);
    EpochRecord.Builder epoch =
        addUnprovenEpoch(SECOND).setLeader("east").setOutcome(EpochRecord.Outcome.LOSS_ACCEPTED);
    Member.Builder east = Member.newBuilder().setRequestedRound(1);
    east.getBootBuilder().setClusterUuid(epoch.getLeaderUuid());
    snapshot.getClusterBuilder().getLeadershipBuilder().putMembers("east", east.build());
    DuplicateRemoval removal = createRemoval(retried);
    assertThatThrownBy(() -> runRemoval(removal)).isInstanceOf(ConvoyException.class);

    if (isLossAcceptedAgain) {
      retried.index.setIncomplete(false);
    } else {
      epoch.setOutcome(EpochRecord.Outcome.PROVEN);
    }
    runRemoval(removal);

    assertThat(retried.countLiveEvents()).isEqualTo(isLossAcceptedAgain ? IDS.size() : 0);
  }

  /** Only a restored leader creates an event in a generation that has a successor. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void deleteRemovesTheCopyOfALaterGenerationIfItsEventWasCreatedAfterThatCopy(
      boolean isCreatedAgain) throws IOException {
    var deleted = new Generation(FIRST, isCreatedAgain ? RESTORED : FIRST, MILLIS);
    deleted.changeEvents(
        RESTORED,
        (origins, origin) -> origins.applyEventUpdate(origin, origins.event().withOrigin(origin)));
    deleted.changeEvents(RESTORED, DocumentOrigins::applyEventDelete);
    var forgotten = new Generation(FIRST, FIRST, MILLIS);

    checkAllGenerations();

    assertThat(forgotten.countLiveEvents()).isEqualTo(isCreatedAgain ? 0 : IDS.size());
  }

  @ParameterizedTest
  @CsvSource({"none, 0", "own, 3", "other, 3"})
  void deleteByALaterLeaderRemovesARetryUnlessAnEarlierDeleteMadeItANewEvent(
      String earlierDelete, int expectedCount) throws IOException {
    var first = new Generation(FIRST, FIRST, MILLIS);
    if (earlierDelete.equals("own")) {
      first.changeEvents(SECOND, DocumentOrigins::applyEventDelete);
      first.changeEvents(SECOND, (origins, origin) -> origins.applyPut(origin, origins.event()));
    } else if (earlierDelete.equals("other")) {
      new Generation(SECOND, SECOND, MILLIS)
          .changeEvents(SECOND, DocumentOrigins::applyEventDelete);
    }
    first.changeEvents(CURRENT, DocumentOrigins::applyEventDelete);
    var last = new Generation(SECOND, SECOND, MILLIS);

    checkAllGenerations();

    assertThat(last.countLiveEvents()).isEqualTo(expectedCount);
  }

  @Test
  void deleteLeavesAnEventThatWasReplayedAfterIt() throws IOException {
    var replayed = new Generation(FIRST, FIRST, MILLIS);
    replayed.changeEvents(CURRENT, DocumentOrigins::applyReplay);
    new Generation(SECOND, SECOND, MILLIS).changeEvents(SECOND, DocumentOrigins::applyEventDelete);

    checkAllGenerations();

    assertThat(pageCount).isPositive();
    assertThat(replayed.countLiveEvents()).isEqualTo(IDS.size());
  }

  @Test
  void removalIsUndoneIfItsLeaderAndTheRemainingCopyAreLost() throws IOException {
    snapshot.getClusterBuilder().setFeatureLevel(FeatureLevel.SAFETY_RULES.getNumber());
    var removed = new Generation(FIRST, FIRST, MILLIS);
    var survivor = new Generation(SECOND, SECOND, MILLIS);
    checkAllGenerations();
    removed.lineage = removed.lineage.addMarks(HighWaterMarks.EMPTY.raise(SECOND, 9));
    snapshot.getClusterBuilder().getLeadershipBuilder().setLineage("lineage");
    addUnprovenEpoch(SECOND).setOutcome(EpochRecord.Outcome.LOSS_ACCEPTED);
    checkAllGenerations();
    assertThat(removed.countLiveEvents()).isZero();

    survivor.records.replaceAll((id, _) -> DocumentRecord.createAbsent(id));
    survivor.index.clearTimeRanges();
    runRemoval(createRemoval(removed));

    assertThat(removed.countLiveEvents()).isEqualTo(IDS.size());
    assertThat(commands.getLast().hasRollover()).isTrue();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void removalIsUndoneIfTheSurvivorsGenerationIsUnknownButNotIfItWasDeleted(boolean wasDeleted)
      throws IOException {
    snapshot.getClusterBuilder().setFeatureLevel(FeatureLevel.SAFETY_RULES.getNumber());
    var removed = new Generation(FIRST, FIRST, MILLIS);
    var survivor = new Generation(SECOND, SECOND, MILLIS);
    String markKey =
        CatalogMarks.formatKey(survivor.index.getOriginBuilder().setVersion(5).build());
    checkAllGenerations();
    assertThat(removed.countLiveEvents()).isZero();

    removed.lineage = removed.lineage.addMarks(HighWaterMarks.EMPTY.raise(SECOND, 9));
    snapshot.getClusterBuilder().getLeadershipBuilder().setLineage("lineage");
    addUnprovenEpoch(SECOND).setOutcome(EpochRecord.Outcome.LOSS_ACCEPTED);
    snapshot.getClusterBuilder().getCatalogBuilder().putSeenVersions(markKey, wasDeleted ? 6 : 4);
    snapshot.removeIndices(1).removeShards(1);
    snapshot.getStreamsBuilder(0).clearIndexUuids().addIndexUuids(removed.index.getUuid());
    runRemoval(createRemoval(removed));

    assertThat(removed.countLiveEvents()).isEqualTo(wasDeleted ? 0 : IDS.size());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void deleteRemovesAJoinersEventOnlyFromAGenerationAfterItsAdoption(boolean isAdoptedFirst)
      throws IOException {
    var first = new Generation(SECOND, SECOND, MILLIS);
    var second = new Generation(SECOND, SECOND, MILLIS);
    Generation joined = isAdoptedFirst ? first : second;
    joined.markJoined();
    (isAdoptedFirst ? second : first).changeEvents(SECOND, DocumentOrigins::applyEventDelete);

    checkAllGenerations();

    assertThat(joined.countLiveEvents()).isEqualTo(isAdoptedFirst ? 0 : IDS.size());
  }

  /** The join is in epoch 2, and epoch 9 is of the joiner's own lineage. */
  @ParameterizedTest
  @CsvSource({"1, false, 3", "1, true, 3", "9, false, 3", "2, false, 0", "2, true, 0"})
  void deleteInAJoinersGenerationRemovesAnotherCopyOnlyAfterTheJoin(
      long deleteEpoch, boolean isOffered, int expectedCount) throws IOException {
    addUnprovenEpoch(FIRST).setOutcome(EpochRecord.Outcome.PROVEN);
    addUnprovenEpoch(SECOND).setOutcome(EpochRecord.Outcome.PROVEN);
    var created = new Generation(FIRST, FIRST, MILLIS);
    var deleteBranch = new Branch(deleteEpoch, SECOND.incarnation());
    var joined = new Generation(isOffered ? Branch.NONE : SECOND, deleteBranch, MILLIS);
    joined.index.setCreatedOutsideCatalog(true).setRoleEpoch(SECOND.epoch());
    joined.changeEvents(deleteBranch, DocumentOrigins::applyEventDelete);

    checkAllGenerations();

    assertThat(created.countLiveEvents()).isEqualTo(expectedCount);
  }

  @Test
  void revivedEventGivesWayToItsCorrection() throws IOException {
    var revived = new Generation(FIRST, SECOND, MILLIS);
    revived.changeEvents(SECOND, (origins, _) -> origins.applyReplay(origins.base()));
    var corrected = new Generation(FIRST, FIRST, MILLIS);

    checkAllGenerations();

    assertThat(revived.countLiveEvents()).isZero();
    assertThat(corrected.countLiveEvents()).isEqualTo(IDS.size());
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void entryOfARemovedCopyIsErasedWithTheSurvivorOutsideTheWindow(int minute) throws IOException {
    var removed = new Generation(FIRST, FIRST, MILLIS);
    var survivor = new Generation(SECOND, SECOND, minute * MILLIS);
    survivor.index.getRetryWindowBuilder().addIndexUuids(removed.index.getUuid());
    checkAllGenerations();
    survivor.index.getRetryWindowBuilder().clearIndexUuids();
    ConflictErasure erasure = removed.createErasure();
    assertThat(findErasedEntries(erasure)).isEmpty();
    assertThat(findErasedEntries(erasure)).as("with unchanged logs").isEmpty();

    survivor.deleteEvents(CURRENT);

    assertThat(findErasedEntries(erasure)).hasSize(1);
  }

  @Test
  void entryOfAnAbsentIndexIsErasedOnceEveryRestoredCopyHasDeletedItsDocument() throws IOException {
    var original = new Generation(FIRST, FIRST, MILLIS);
    var firstCopy = new Generation(FIRST, FIRST, MILLIS);
    var secondCopy = new Generation(FIRST, FIRST, MILLIS);
    firstCopy.index.clearStream().addFormerUuids(original.index.getUuid());
    secondCopy.index.clearStream().addFormerUuids(99).addFormerUuids(original.index.getUuid());
    ConflictErasure erasure = original.createErasure();
    snapshot.removeIndices(0).removeShards(0).clearStreams();
    assertThat(findErasedEntries(erasure)).isEmpty();

    firstCopy.deleteEvents(CURRENT);
    assertThat(findErasedEntries(erasure)).isEmpty();

    secondCopy.deleteEvents(CURRENT);
    assertThat(findErasedEntries(erasure))
        .extracting(Conflict::shardId)
        .containsExactly(original.shardId);
  }

  @Test
  void entryOfAnAbsentIndexIsErasedWithItsRestoredCopy() throws IOException {
    var original = new Generation(FIRST, FIRST, MILLIS);
    new Generation(FIRST, FIRST, MILLIS).index.addFormerUuids(original.index.getUuid());
    ConflictErasure erasure = original.createErasure();
    snapshot.removeIndices(0).removeShards(0).clearStreams();
    assertThat(findErasedEntries(erasure)).isEmpty();

    snapshot.clearIndices().clearShards();
    assertThat(findErasedEntries(erasure)).hasSize(1);
  }

  @Test
  void entryOfAnAbsentIndexStaysUntilItsRestoreFails() throws IOException {
    var original = new Generation(FIRST, FIRST, MILLIS);
    ConflictErasure erasure = original.createErasure();
    var target = snapshot.addDetachedIndicesBuilder();
    target.getIndexBuilder().setUuid(99).addFormerUuids(original.index.getUuid());
    target.getRestoreBuilder().setId(1);
    snapshot.clearIndices().clearShards().clearStreams();
    assertThat(findErasedEntries(erasure)).isEmpty();

    target.getRestoreBuilder().setFailure("cancelled");
    assertThat(findErasedEntries(erasure)).hasSize(1);
  }

  @Test
  void deleteInAnUnfollowedCopyErasesNoEntry() throws IOException {
    var generation = new Generation(FIRST, FIRST, MILLIS);
    generation.index.getSeparateUntilBuilder().setEpoch(CURRENT.epoch());
    checkAllGenerations();
    ConflictErasure erasure = generation.createErasure();

    generation.deleteEvents(SECOND);
    assertThat(findErasedEntries(erasure)).isEmpty();

    generation.deleteEvents(CURRENT);
    assertThat(findErasedEntries(erasure)).hasSize(1);
  }

  @Test
  void entryOfARemovedCopyIsErasedWithTheIndexOfTheSurvivor() throws IOException {
    var removed = new Generation(FIRST, FIRST, MILLIS);
    var _ = new Generation(SECOND, SECOND, MILLIS);
    checkAllGenerations();

    snapshot.removeIndices(1).removeShards(1);
    snapshot.getStreamsBuilder(0).clearIndexUuids().addIndexUuids(removed.index.getUuid());

    assertThat(findErasedEntries(removed.createErasure())).hasSize(1);
  }

  @Test
  void deleteInAnEarlierGenerationErasesNoEntryOfALiveEvent() throws IOException {
    var deleted = new Generation(FIRST, FIRST, MILLIS);
    deleted.deleteEvents(SECOND);
    var created = new Generation(FIRST, FIRST, MILLIS);
    created.index.getRetryWindowBuilder().addIndexUuids(deleted.index.getUuid());

    assertThat(findErasedEntries(created.createErasure())).isEmpty();
  }

  @Test
  void readsNoHistoryUnlessGenerationsOfDifferentBranchesOverlap() throws IOException {
    var _ = new Generation(FIRST, FIRST, MILLIS);
    var _ = new Generation(FIRST, FIRST, MILLIS);
    var _ = new Generation(SECOND, SECOND, 2 * MILLIS);

    checkAllGenerations();

    assertThat(pageCount).isZero();
    assertThat(commands).isEmpty();
  }

  private void reverseGenerations() {
    List<Long> uuids = snapshot.getStreams(0).getIndexUuidsList();
    snapshot.getStreamsBuilder(0).clearIndexUuids().addAllIndexUuids(uuids.reversed());
  }

  @ParameterizedTest
  @CsvSource({"none, true", "tombstone, false", "policy, false"})
  void removalOfAnEarlierReleaseIsUndoneUnlessAGenerationMayHaveBeenDeleted(
      String evidence, boolean isUndone) throws IOException {
    Generation removed = loseRemainingCopies();
    removed.records.replaceAll(
        (_, record) -> record.withOrigins(record.origins().undoRemoval().applyRemoval()));
    if (evidence.equals("tombstone")) {
      snapshot.addChangesBuilder().setKey("DELETION/.ds-events-2027.01.08-000002/7");
    } else if (evidence.equals("policy")) {
      removed.index.putSettings("index.lifecycle.name", "week");
    }

    runRemoval(createRemoval(removed));

    assertThat(removed.countLiveEvents()).isEqualTo(isUndone ? IDS.size() : 0);
    assertThat(isLossReported()).isEqualTo(!isUndone);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void compactedOrphanIsReportedUnlessItWasSentAgain(boolean isSentAgain) throws IOException {
    Generation removed = loseRemainingCopies();
    removed.removedSource = ByteString.EMPTY;
    if (isSentAgain) {
      var _ = new Generation(CURRENT, CURRENT, MILLIS);
    }

    runRemoval(createRemoval(removed));

    assertThat(isLossReported()).isEqualTo(!isSentAgain);
  }

  @Test
  void compactedOrphanIsReportedOnlyAfterEveryAwaitedTail() throws IOException {
    Generation removed = loseRemainingCopies();
    removed.removedSource = ByteString.EMPTY;
    snapshot.getShardsBuilder(1).addTailSourcesBuilder().setCluster("east");
    DuplicateRemoval removal = createRemoval(removed);
    assertThatThrownBy(() -> runRemoval(removal)).hasMessageContaining("a member's tail");
    assertThat(isLossReported()).isFalse();

    snapshot.getShardsBuilder(1).clearTailSources();
    runRemoval(removal);

    assertThat(isLossReported()).isTrue();
  }

  /** Returns a generation whose events were removed for copies that a lost leader held. */
  private Generation loseRemainingCopies() throws IOException {
    snapshot.getClusterBuilder().setFeatureLevel(FeatureLevel.LATEST.getNumber());
    var removed = new Generation(FIRST, FIRST, MILLIS);
    var survivor = new Generation(SECOND, SECOND, MILLIS);
    checkAllGenerations();
    removed.lineage = removed.lineage.addMarks(HighWaterMarks.EMPTY.raise(SECOND, 9));
    snapshot.getClusterBuilder().getLeadershipBuilder().setLineage("lineage");
    addUnprovenEpoch(SECOND).setOutcome(EpochRecord.Outcome.LOSS_ACCEPTED);
    survivor.records.replaceAll((id, _) -> DocumentRecord.createAbsent(id));
    survivor.index.clearTimeRanges();
    return removed;
  }

  private boolean isLossReported() {
    return commands.stream().anyMatch(Command::hasRecordUnindexedValues);
  }

  @Test
  void removalScanFindsTheSurvivorInAFrozenGenerationWithoutAWriter() throws IOException {
    snapshot.getClusterBuilder().setFeatureLevel(FeatureLevel.SAFETY_RULES.getNumber());
    var removed = new Generation(FIRST, FIRST, MILLIS);
    var survivor = new Generation(SECOND, SECOND, MILLIS);
    checkAllGenerations();
    LogEnd log = LogEnd.newBuilder().setEnd(survivor.lineage.getEnd()).build();
    FrozenLogs.confirmShard(FrozenLogs.closeIndex(survivor.index), 0, log).setFreezeId(1);
    var task =
        new TailTask(
            removed.shardId, CURRENT.epoch(), 0, "east", removed.shardId, "east", false, 0);
    var scan =
        new RemovalScan(this, task, new TailImport(this, task), removed.lineage, survivor.lineage);
    var isFinished = new AtomicBoolean();

    scan.scanRemainingIds(() -> isFinished.set(true));
    runSteps();

    assertThat(isFinished).isTrue();
    assertThat(frozenLookupCount).isEqualTo(IDS.size());
  }

  private void checkAllGenerations() throws IOException {
    for (Generation generation : generations) {
      runRemoval(createRemoval(generation));
    }
  }

  private DuplicateRemoval createRemoval(Generation generation) {
    ShardId shardId = generation.shardId;
    var task = new TailTask(shardId, CURRENT.epoch(), 0, "west", shardId, "", false, 0);
    return new DuplicateRemoval(this, task, RemoteShard.newBuilder().setCluster("west").build());
  }

  private void runRemoval(DuplicateRemoval removal) throws IOException {
    removal.removeDuplicates(() -> {});
    runSteps();
  }

  private EpochRecord.Builder addUnprovenEpoch(Branch branch) {
    return snapshot
        .getClusterBuilder()
        .getLeadershipBuilder()
        .addEpochsBuilder()
        .setEpoch(branch.epoch())
        .setLeaderUuid("former");
  }

  private List<Conflict> findErasedEntries(ConflictErasure erasure) throws IOException {
    var results = new ArrayList<List<Conflict>>();
    erasure.findErasedEntries(results::add);
    runSteps();
    return results.getFirst();
  }

  private void runSteps() throws IOException {
    while (!steps.isEmpty()) {
      steps.remove().run();
    }
  }

  @Override
  public ClusterState getState() {
    return ClusterState.EMPTY.apply(snapshot.build());
  }

  @Override
  public long getNowNanos() {
    return 0;
  }

  @Override
  public ShardContents openPrimary(ShardId shardId, long term) {
    return getGeneration(shardId.indexUuid());
  }

  @Override
  public void requestRecords(String address, RecordRequest request, Callback<RecordResponse> next) {
    if (FrozenLogs.isClosed(getGeneration(request.getKey().getIndexUuid()).index)) {
      frozenLookupCount++;
      steps.add(() -> RecordLookup.answerRequest(this, request, next));
      return;
    }
    Map<String, DocumentRecord> records = getGeneration(request.getKey().getIndexUuid()).records;
    followerWaitCount += request.getIdsCount() + request.getRemovalsCount() == 0 ? 1 : 0;
    request
        .getRemovalsList()
        .forEach(
            removal ->
                records.computeIfPresent(
                    removal.getId(),
                    (_, record) ->
                        record.withOrigins(
                            DocumentRecord.fromMessage(removal).origins().applyRemoval())));
    long end = getGeneration(request.getKey().getIndexUuid()).changeCount;
    RecordResponse.Builder response = RecordResponse.newBuilder().setInitialEnd(end);
    if (!request.hasKnownEnd() || request.getKnownEnd() != end) {
      request.getIdsList().stream()
          .map(records::get)
          .filter(record -> !record.origins().equals(DocumentOrigins.NONE))
          .forEach(record -> response.addDocuments(record.toMessage()));
    }
    steps.add(() -> next.accept(response.build()));
  }

  @Override
  public void submitCommand(Command command, Continuation next) {
    commands.add(command);
    steps.add(next);
  }

  @Override
  public void recordConflicts(List<Conflict> conflicts, Continuation next) {
    assertThat(conflicts).isEmpty();
    steps.add(next);
  }

  @Override
  public long getImportIncarnation(ShardId shardId) {
    return 0;
  }

  @Override
  public long getFollowerEnd(ShardId shardId) {
    return 0;
  }

  @Override
  public <T> void runOnWriter(
      ShardId shardId, long term, Function<MergeWriter, T> step, Callback<T> next) {
    assertThat(FrozenLogs.isClosed(getGeneration(shardId.indexUuid()).index))
        .as("a closed index has no writer")
        .isFalse();
    Map<String, DocumentRecord> records = getGeneration(shardId.indexUuid()).records;
    InvocationHandler handler =
        (_, _, arguments) -> {
          if (arguments[0] instanceof DocumentRecord record) {
            records.put(record.id(), record);
            return null;
          }
          return records.get(arguments[0]);
        };
    T result =
        step.apply(
            (MergeWriter)
                Proxy.newProxyInstance(
                    getClass().getClassLoader(), new Class<?>[] {MergeWriter.class}, handler));
    steps.add(() -> next.accept(result));
  }

  @Override
  public void fetchTail(String address, TailRequest request, Callback<TailResponse> next) {
    throw new UnsupportedOperationException();
  }

  private Generation getGeneration(long uuid) {
    return generations.get((int) uuid - 1);
  }

  /** The stream's next generation, finished, with one page for each of {@link #IDS}. */
  private final class Generation implements ShardContents, RecordSnapshot {
    final ShardId shardId = new ShardId(generations.size() + 1, 0);
    final IndexInfo.Builder index = snapshot.addIndicesBuilder();
    final Map<String, DocumentRecord> records = new HashMap<>();
    final TimeRangeSet ranges;
    LogLineage lineage;
    ByteString removedSource = SOURCE;

    /** Stands in for the end of the log in lookups. */
    int changeCount;

    Generation(Branch creator, Branch writer, long millis) {
      generations.add(this);
      ranges = TimeRangeSet.newBuilder().addBounds(millis).addBounds(millis).build();
      index
          .setUuid(shardId.indexUuid())
          .setName("generation-" + generations.size())
          .setStream("events")
          .setShardCount(1)
          .addFinishedShards(0)
          .setTimeRanges(ranges)
          .setRetryWindow(RetryWindowInfo.getDefaultInstance());
      index.getOriginBuilder().setEpoch(creator.epoch()).setIncarnation(creator.incarnation());
      snapshot.getStreamsBuilder(0).addIndexUuids(shardId.indexUuid());
      snapshot.addShardsBuilder().setKey(shardId.toKey()).setPrimary("node");
      RecordCursor cursor =
          RecordBatch.ofNextRecord(
                  LogLineage.EMPTY, IDS.size(), writer, RequestId.INTERNAL, new ByteWriter(1))
              .openCursor();
      cursor.next();
      lineage = LogLineage.EMPTY.addRecord(cursor);
      for (String id : IDS) {
        var origin = new Origin(writer, records.size());
        DocumentOrigins origins =
            DocumentOrigins.NONE.applyPut(origin, new EventVersion(origin, millis));
        records.put(id, new DocumentRecord(id, origins, 1, SOURCE));
      }
    }

    void markJoined() {
      index.setCreatedOutsideCatalog(true);
      lineage =
          lineage.addMarks(
              new JoinerProgress(
                      IndexInfo.newBuilder().setUuid(shardId.indexUuid()).build(), 0, lineage)
                  .computeMarks(IDS.size()));
    }

    void deleteEvents(Branch branch) {
      changeEvents(branch, DocumentOrigins::applyDelete);
    }

    void changeEvents(Branch branch, BiFunction<DocumentOrigins, Origin, DocumentOrigins> change) {
      var origin = new Origin(branch, IDS.size() + changeCount++);
      lineage = lineage.addMarks(HighWaterMarks.EMPTY.raise(branch, origin.seqNo() + 1));
      records.replaceAll(
          (id, record) ->
              new DocumentRecord(id, record.origins(), 1, SOURCE)
                  .withOrigins(change.apply(record.origins(), origin)));
    }

    /** Returns the erasure of an entry for the put of the first id. */
    ConflictErasure createErasure() {
      DocumentRecord record = records.get(IDS.getFirst());
      return new ConflictErasure(
          DuplicateRemovalTest.this,
          List.of(Conflict.create(shardId, record, record.origins(), "")));
    }

    long countLiveEvents() {
      return records.values().stream().filter(DocumentRecord::isLive).count();
    }

    @Override
    public LogLineage getLineage() {
      return lineage;
    }

    @Override
    public HistorySlice readHistory(long fromSeqNo, int maxBytes) {
      pageCount++;
      return new HistorySlice(0, new RecordBatch(fromSeqNo, 1, new byte[0]));
    }

    @Override
    public TimeRangeSet scanTimeRanges(TimeRangeSet excluded) {
      return TimeRanges.covers(excluded, ranges) ? TimeRangeSet.getDefaultInstance() : ranges;
    }

    @Override
    public RecordSnapshot acquireRecords() {
      return this;
    }

    @Override
    public ByteString findRemovedSource(DocumentRecord removed) {
      return removedSource;
    }

    @Override
    public SortedMap<Long, String> listIdsBySeqNo(RecordBatch page) {
      return new TreeMap<>(Map.of(page.firstSeqNo(), IDS.get((int) page.firstSeqNo())));
    }

    @Override
    public IdPage listIds(long fromSeqNo, int maxBytes) {
      RecordBatch page = readHistory(fromSeqNo, maxBytes).batch();
      return new IdPage(listIdsBySeqNo(page), page.end());
    }

    @Override
    public long getHistoryStart() {
      return 0;
    }

    @Override
    public DocumentRecord findRecord(String id) {
      return records.get(id);
    }

    @Override
    public void close() {}
  }
}
