package dev.convoy.protocol.write;

import static dev.convoy.model.WriteItem.Type.CREATE;
import static dev.convoy.model.WriteItem.Type.DELETE;
import static dev.convoy.model.WriteItem.Type.INDEX;
import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.model.CheckpointToken;
import dev.convoy.model.ClusterState;
import dev.convoy.model.ConvoyException;
import dev.convoy.model.ErrorCode;
import dev.convoy.model.GeneratedId;
import dev.convoy.model.RequestId;
import dev.convoy.model.RetryWindow;
import dev.convoy.model.ShardId;
import dev.convoy.model.WriteErrors;
import dev.convoy.model.WriteItem;
import dev.convoy.model.WriteResult;
import dev.convoy.model.format.FeatureLevel;
import dev.convoy.model.proto.EpochRecord;
import dev.convoy.model.proto.IndexInfo;
import dev.convoy.model.proto.MetadataDelta;
import dev.convoy.model.proto.NodeInfo;
import dev.convoy.model.proto.TimeRangeSet;
import dev.convoy.protocol.controller.following.Following;
import dev.convoy.protocol.request.ClockTime;
import dev.convoy.protocol.request.LeaseGrant;
import dev.convoy.protocol.request.RequestLeases;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The leader of epoch 2 lacks the proof of epoch 1. Each step of a request has one item. */
class BulkWriteTest implements WriteHost {
  private static final Duration TIMEOUT = Duration.ofSeconds(10);
  private static final WriteResult CREATED =
      new WriteResult.Success(WriteResult.Outcome.CREATED, 2, 1, 0, 1);
  private static final WriteResult CONFLICT =
      new WriteResult.Failure(WriteErrors.createExistenceConflict("a", 1));
  private static final WriteResult UNDECIDED =
      new WriteResult.Failure(WriteErrors.createOutstandingTailError("a"));

  private final MetadataDelta.Builder snapshot = MetadataDelta.newBuilder().setVersion(1);
  private final List<SentWrite> sentWrites = new ArrayList<>();
  private final List<CheckpointToken> completions = new ArrayList<>();
  private List<ShardWrite> lastRequest = List.of();
  private BulkWrite bulk;
  private long nowNanos;
  private @Nullable LeaseGrant callerLease;
  private final List<LeaseGrant> renewals = new ArrayList<>();
  private boolean isLeaseLost;
  private final RequestLeases leases = new RequestLeases(1, () -> nowNanos);

  private record SentWrite(ShardWrite write, Consumer<List<ShardWriteResponse>> callback) {}

  /** Has a document for every id. */
  private static final class StoredEvents implements WriteAdmission.Documents {
    @Override
    public List<WriteAdmission.Document> findDocuments(List<String> ids, IndexInfo index) {
      return List.of(new WriteAdmission.Document(1, OptionalLong.empty()));
    }

    @Override
    public TimeRangeSet findTimeRanges(List<WriteItem> items, IndexInfo index) {
      return TimeRangeSet.getDefaultInstance();
    }
  }

  @BeforeEach
  void createCatalog() {
    snapshot
        .getClusterBuilder()
        .setName("east")
        .setLeader("east")
        .setUuid("east-uuid")
        .setEpoch(2)
        .setFeatureLevel(FeatureLevel.SAFETY_RULES.getNumber())
        .getLeadershipBuilder()
        .addEpochs(EpochRecord.newBuilder().setEpoch(1).setLeaderUuid("home-uuid"));
    snapshot.addNodesBuilder().setName("node");
    addIndex(1, "orders");
    addIndex(2, "first").setStream("events").setRolledOverMillis(1).setRolledOverRunningMillis(1);
    addIndex(3, "second").setStream("events").getRetryWindowBuilder().addIndexUuids(2);
    snapshot.addStreamsBuilder().setName("events").addIndexUuids(2).addIndexUuids(3);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void deleteOfASplitNameRunsOnlyIfTheOtherPartLacksItsId(boolean isInOtherPart)
      throws IOException {
    splitOrders(FeatureLevel.CORRECTIONS);
    BulkItem delete = createItem(DELETE, "orders", "a");
    startBulk(delete);
    ShardWrite check = sentWrites.getLast().write;
    var admission = new WriteAdmission(getState(), check.shardId(), 1, new StoredEvents(), leases);
    var answer = (WriteAdmission.Answer) admission.admitWrite(getState(), check);

    answerLastWrite(isInOtherPart ? answer.results().getFirst() : WriteErrors.ROLLED_OVER);

    assertThat(delete.hasFailedWith(ErrorCode.SHARD_UNAVAILABLE)).isEqualTo(isInOtherPart);
    assertThat(sentWrites.stream().map(sent -> sent.write.shardId().indexUuid()))
        .isEqualTo(isInOtherPart ? List.of(4L) : List.of(4L, 1L));
  }

  @Test
  void splitNameTakesOnlyPutsUntilEveryPrimaryAnswersItsChecks() {
    splitOrders(FeatureLevel.CAPABILITIES);
    BulkItem update = createItem(WriteItem.Type.UPDATE, "orders", "a");

    startBulk(update, createItem(INDEX, "orders", "b"));

    assertThat(update.hasFailedWith(ErrorCode.SHARD_UNAVAILABLE)).isTrue();
    assertThat(listSentIds()).containsExactly("b");
  }

  @Test
  void splitNameTakesDeletesOnceItsOwnClusterIsUpgraded() {
    splitOrders(FeatureLevel.CAPABILITIES);
    snapshot.getNodesBuilder(0).setSupportedFeatureLevel(FeatureLevel.CORRECTIONS.getNumber());

    startBulk(createItem(DELETE, "orders", "a"));

    assertThat(sentWrites.getLast().write.shardId().indexUuid()).isEqualTo(4);
  }

  @Test
  void deleteOfASplitNameWaitsForTheTailOfTheOtherPart() {
    splitOrders(FeatureLevel.CORRECTIONS).setIncomplete(true);
    BulkItem delete = createItem(DELETE, "orders", "a");

    startBulk(delete);

    assertThat(delete.hasFailedWith(ErrorCode.TAIL_OUTSTANDING)).isTrue();
    assertThat(sentWrites).isEmpty();
  }

  @Test
  void itemIsNotSentAfterOneOfItsIdThatMayStillBeLogged() {
    BulkItem earlier = createItem(INDEX, "orders", "a");
    BulkItem later = createItem(INDEX, "orders", "a");
    BulkItem unrelated = createItem(INDEX, "orders", "b");
    startBulk(earlier, later, unrelated);

    advanceTime(TIMEOUT);
    answerLastWrite(CREATED);

    assertThat(listSentIds()).containsExactly("a", "b");
    assertThat(later.hasFailedWith(ErrorCode.SHARD_UNAVAILABLE)).isTrue();
    assertThat(unrelated.getResult()).isEqualTo(CREATED);
  }

  @Test
  void itemIsNotSentAfterOneOfItsIdThatTheClientMustRepeat() {
    BulkItem later = createItem(INDEX, "orders", "a");
    startBulk(createItem(INDEX, "orders", "a"), later, createItem(INDEX, "orders", "b"));

    answerLastWrite(new WriteResult.Failure(ConvoyException.overloaded("the queue is full")));
    answerLastWrite(CREATED);

    assertThat(listSentIds()).containsExactly("a", "b");
    assertThat(later.hasFailedWith(ErrorCode.OVERLOADED)).isTrue();
  }

  @Test
  void leaderWithoutItsLeaseRefusesNothingForGood() {
    isLeaseLost = true;
    BulkItem putToStream = createItem(INDEX, "events", "a");
    BulkItem toReplacedIndex = new BulkItem("orders", 7, putToStream.getWrite());

    startBulk(putToStream, toReplacedIndex);

    assertThat(List.of(putToStream, toReplacedIndex))
        .allMatch(
            item ->
                item.getResult() instanceof WriteResult.Failure(ConvoyException error)
                    && error.getStatus() == 503);
  }

  @Test
  void unansweredWriteFailsOnlyOnceItsPrimaryRefusesIt() throws IOException {
    startBulk(createItem(INDEX, "orders", "a"));
    ShardWrite write = sentWrites.getLast().write;
    var admission = new WriteAdmission(getState(), write.shardId(), 1, new StoredEvents(), leases);
    isLeaseLost = true;

    advanceTime(Duration.ofSeconds(1));
    advanceTime(Duration.ofSeconds(1));
    assertThat(completions).isEmpty();
    assertThat(admission.admitWrite(getState(), write)).isInstanceOf(WriteAdmission.Validate.class);

    advanceTime(Duration.ofSeconds(2));
    assertThat(completions).hasSize(1);
    assertThat(admission.admitWrite(getState(), write)).isInstanceOf(WriteAdmission.Refuse.class);
  }

  @Test
  void delayedWriteIsAdmittedAfterARenewalThatOvertookIt() throws IOException {
    startBulk(createItem(INDEX, "orders", "a"));
    ShardWrite write = sentWrites.getLast().write;
    var admission = new WriteAdmission(getState(), write.shardId(), 1, new StoredEvents(), leases);

    advanceTime(Duration.ofSeconds(4));
    assertThat(admission.admitWrite(getState(), write)).isInstanceOf(WriteAdmission.Refuse.class);
    leases.received.recordRenewal(renewals.getLast());

    assertThat(admission.admitWrite(getState(), write)).isInstanceOf(WriteAdmission.Validate.class);
  }

  @Test
  void forwardedWriteWithoutRenewalsFailsBeforeItsTimeout() {
    callerLease = new LeaseGrant(7, new ClockTime(leases.readClock().clockId(), 1_000_000_000));
    BulkItem put = createItem(INDEX, "orders", "a");
    startBulk(Duration.ofMinutes(1), put);

    advanceTime(Duration.ofSeconds(9));
    assertThat(completions).isEmpty();
    advanceTime(Duration.ofSeconds(1));

    assertThat(completions).hasSize(1);
    assertThat(put.hasFailedWith(ErrorCode.SHARD_UNAVAILABLE)).isTrue();
  }

  @Test
  void unansweredWriteGetsNo404WhenItsIndexIsDeleted() {
    BulkItem put = createItem(INDEX, "orders", "a");
    startBulk(put);

    snapshot.removeIndices(0).removeShards(0);
    bulk.checkProgress();

    assertThat(put.hasFailedWith(ErrorCode.SHARD_UNAVAILABLE)).isTrue();
    assertThat(completions).hasSize(1);
  }

  @Test
  void unansweredDeleteGets404WhenItsIndexIsDeleted() {
    BulkItem delete = createItem(DELETE, "orders", "a");
    startBulk(delete);

    snapshot.removeIndices(0).removeShards(0);
    bulk.checkProgress();

    assertThat(delete.hasFailedWith(ErrorCode.INDEX_NOT_FOUND)).isTrue();
  }

  @Test
  void createInAStreamDoesNotOvertakeADeleteInItsBackingIndex() {
    BulkItem create = createItem(CREATE, "events", "a");
    startBulk(createItem(DELETE, "second", "a"), create);

    advanceTime(TIMEOUT);

    assertThat(sentWrites).hasSize(1);
    assertThat(create.hasFailedWith(ErrorCode.SHARD_UNAVAILABLE)).isTrue();
  }

  @Test
  void itemIsNotSentAfterOneOfItsIdThatFailedBeforeTheStart() {
    BulkItem earlier = createItem(INDEX, "orders", "a");
    BulkItem failed = createItem(DELETE, "orders", "a");
    BulkItem later = createItem(INDEX, "orders", "a");
    failed.fail(ForwardedWrite.createLeaderError("the index is unknown here"));
    BulkItem forwardable = createItem(INDEX, "orders", "a");
    forwardable.fail(Following.createWriteError(snapshot.getCluster(), "orders"));
    startBulk(earlier, failed, later, forwardable, createItem(INDEX, "orders", "b"));

    answerLastWrite(CREATED);
    answerLastWrite(CREATED);

    assertThat(listSentIds()).containsExactly("a", "b");
    assertThat(earlier.getResult()).isEqualTo(CREATED);
    assertThat(forwardable.hasFailedWith(ErrorCode.SHARD_UNAVAILABLE)).isTrue();
    assertThat(later.hasFailedWith(ErrorCode.SHARD_UNAVAILABLE)).isTrue();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {".ds-events-000003", ".ds-events-000003-e2", ".ds-events-000003-e2-1k9x03ab"})
  void createDoesNotOvertakeADeleteInAnUnknownBackingIndex(String indexName) {
    BulkItem create = createItem(CREATE, "events", "a");
    startBulk(createItem(DELETE, indexName, "a"), create, createItem(INDEX, "orders", "a"));

    assertThat(sentWrites).map(sent -> sent.write.shardId().indexUuid()).containsExactly(1L);
    assertThat(create.hasFailedWith(ErrorCode.TAIL_OUTSTANDING)).isTrue();
  }

  @Test
  void undecidedItemDelaysOnlyItsIdAndRunsAgainAfterTheMerge() {
    startBulk(
        createItem(CREATE, "orders", "a"),
        createItem(INDEX, "orders", "a"),
        createItem(INDEX, "orders", "b"));
    answerLastWrite(UNDECIDED);
    answerLastWrite(CREATED);
    advanceTime(Duration.ofMillis(100));
    assertThat(listSentIds()).containsExactly("a", "b");

    setOutcome(EpochRecord.Outcome.PROVEN);
    bulk.checkProgress();
    assertThat(sentWrites.getLast().write.items().getFirst().type()).isEqualTo(CREATE);
    answerLastWrite(CREATED);
    answerLastWrite(CREATED);

    assertThat(listSentIds()).containsExactly("a", "b", "a", "a");
    assertThat(completions).hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void generationsOnOneNodeShareTheirChecksAtTheLatestLevel(boolean isLatestLevel) {
    if (isLatestLevel) {
      snapshot.getClusterBuilder().setFeatureLevel(FeatureLevel.LATEST.getNumber());
    }
    addIndex(4, "third")
        .setStream("events")
        .getRetryWindowBuilder()
        .addIndexUuids(2)
        .addIndexUuids(3);
    snapshot.getStreamsBuilder(0).addIndexUuids(4);

    startBulk(createItem(CREATE, "events", "a"));

    assertThat(lastRequest).map(write -> write.shardId().indexUuid()).containsExactly(2L, 3L);
    if (isLatestLevel) {
      assertThat(lastRequest.getLast().items()).isSameAs(lastRequest.getFirst().items());
    } else {
      assertThat(lastRequest.getLast().items()).isNotSameAs(lastRequest.getFirst().items());
    }
  }

  @Test
  void createThatWasCheckedBeforeAFenceIsRefusedAndCheckedAgain() throws IOException {
    startBulk(createItem(CREATE, "events", "a"));
    answerLastWrite(WriteErrors.ROLLED_OVER);
    assertThat(isLastWriteRefused()).isFalse();

    snapshot.setVersion(2).getIndicesBuilder(2).getRetryWindowBuilder().setCheckRound(1);
    assertThat(isLastWriteRefused()).isTrue();
    answerLastWrite(WriteErrors.ROLLED_OVER);
    answerLastWrite(WriteErrors.ROLLED_OVER);

    assertThat(sentWrites)
        .map(sent -> sent.write.shardId().indexUuid())
        .containsExactly(2L, 3L, 2L, 3L);
    assertThat(isLastWriteRefused()).isFalse();
  }

  @Test
  void conflictWithAnEventOfAFormerLeaderIsCheckedWithTheSource() {
    BulkItem create = createItem(CREATE, "events", "a");
    startBulk(create);

    answerLastWrite(CONFLICT);
    assertThat(completions).isEmpty();
    assertThat(sentWrites.getLast().write.shardId().indexUuid()).isEqualTo(2);
    assertThat(sentWrites.getLast().write.items()).containsExactly(create.getWrite());
    answerLastWrite(UNDECIDED);
    assertThat(completions).isEmpty();
    advanceTime(TIMEOUT);

    assertThat(create.getResult()).isEqualTo(UNDECIDED);
    assertThat(completions).hasSize(1);
  }

  @Test
  void deleteInAnUnknownIndexWaitsUntilTheIndexIsAdopted() {
    BulkItem delete = createItem(DELETE, "unknown", "a");
    startBulk(delete);
    assertThat(completions).isEmpty();

    addIndex(4, "unknown");
    setOutcome(EpochRecord.Outcome.PROVEN);
    bulk.checkProgress();

    assertThat(listSentIds()).containsExactly("a");
  }

  @Test
  void deleteInAnUnknownIndexGets404OnceTheLossIsAccepted() {
    setOutcome(EpochRecord.Outcome.LOSS_ACCEPTED);
    BulkItem delete = createItem(DELETE, "unknown", "a");

    startBulk(delete);

    assertThat(delete.hasFailedWith(ErrorCode.INDEX_NOT_FOUND)).isTrue();
  }

  @Test
  void undecidedItemRunsAgainWhileAnotherTailIsOutstanding() {
    startBulk(createItem(CREATE, "events", "a"));
    answerLastWrite(UNDECIDED);

    advanceTime(Duration.ofSeconds(1));

    assertThat(listSentIds()).containsExactly("a", "a");
  }

  @Test
  void createOfAFormerLeadersGeneratedIdWaitsForTheTail() {
    long formerIncarnation = 1L << 40;
    snapshot.getClusterBuilder().setIncarnation(formerIncarnation + 1);
    snapshot
        .getClusterBuilder()
        .getCatalogBuilder()
        .putSeenVersions("1." + Long.toHexString(formerIncarnation), 7);
    List<String> waitingIds =
        List.of(formatGeneratedId(2, 1L << 41), formatGeneratedId(99, formerIncarnation));
    List<String> otherIds =
        List.of(
            formatGeneratedId(1, formerIncarnation),
            formatGeneratedId(2, formerIncarnation + 1),
            formatGeneratedId(99, 1L << 41));
    for (String id : waitingIds) {
      startBulk(createItem(CREATE, "events", id));
    }
    for (String id : otherIds) {
      startBulk(createItem(CREATE, "events", id));
    }
    assertThat(listSentIds()).isEqualTo(otherIds);

    startBulk(createItem(CREATE, "events", waitingIds.getFirst()));
    setOutcome(EpochRecord.Outcome.PROVEN);
    bulk.checkProgress();
    assertThat(listSentIds()).endsWith(waitingIds.getFirst());
  }

  @Test
  void importedEventIsNoConflictUntilItsDuplicatesAreRemoved() throws IOException {
    setOutcome(EpochRecord.Outcome.PROVEN);
    snapshot.getIndicesBuilder(1).setIncomplete(true);
    snapshot.getShardsBuilder(1).addTailSourcesBuilder().setCluster("east").setRecoveryStart(0);
    assertThat(WriteErrors.hasCode(checkStoredId(), ErrorCode.TAIL_OUTSTANDING)).isTrue();

    snapshot.getShardsBuilder(1).clearTailSources();
    assertThat(WriteErrors.hasCode(checkStoredId(), ErrorCode.VERSION_CONFLICT)).isTrue();
  }

  @Test
  void importInOneGenerationLeavesTheEventsOfTheOthersUndecided() throws IOException {
    setOutcome(EpochRecord.Outcome.PROVEN);
    snapshot.getIndicesBuilder(2).setIncomplete(true);
    snapshot.getShardsBuilder(2).addTailSourcesBuilder().setCluster("east").setRecoveryStart(0);
    BulkItem create = createItem(CREATE, "events", "a");
    startBulk(create);

    answerLastWrite(CONFLICT);

    assertThat(completions).isEmpty();
    assertThat(sentWrites.getLast().write.items()).containsExactly(create.getWrite());
    assertThat(admitWrite(2).index().getIncomplete()).isTrue();
  }

  @Test
  void writerIsToldOfAnImportUntilItsDuplicatesAreRemoved() throws IOException {
    setOutcome(EpochRecord.Outcome.PROVEN);
    snapshot.getIndicesBuilder(1).setIncomplete(true);
    snapshot.getShardsBuilder(1).addTailSourcesBuilder().setCluster("east").setRecoveryStart(7);
    assertThat(admitWrite(2).eventRules().importStart()).isEqualTo(7);
    assertThat(admitWrite(2).index().getIncomplete()).isTrue();

    snapshot.getShardsBuilder(1).clearTailSources();
    assertThat(admitWrite(2).eventRules().importStart()).isEqualTo(Long.MAX_VALUE);
    assertThat(admitWrite(2).index().getIncomplete()).isFalse();
  }

  @Test
  void createChecksEveryGenerationWithoutTimeRanges() {
    snapshot.getIndicesBuilder(2).getRetryWindowBuilder().clearIndexUuids();

    startBulk(createItem(CREATE, "events", "a"));

    assertThat(sentWrites.getFirst().write.shardId().indexUuid()).isEqualTo(2);
  }

  @Test
  void writerIsToldOfAnUnprovenEpochAndNotOfTheIndexFlag() throws IOException {
    assertThat(admitWrite(1).index().getIncomplete()).isTrue();

    setOutcome(EpochRecord.Outcome.PROVEN);
    snapshot.getIndicesBuilder(0).setIncomplete(true);
    assertThat(admitWrite(1).index().getIncomplete()).isFalse();
  }

  @Override
  public ClusterState getState() {
    return ClusterState.EMPTY.apply(snapshot.build());
  }

  @Override
  public long getNowNanos() {
    return nowNanos;
  }

  @Override
  public void sendRenewal(
      String address, LeaseGrant renewal, Consumer<@Nullable ClockTime> callback) {
    renewals.add(renewal);
  }

  @Override
  public @Nullable LeaseGrant getCallerLease() {
    return callerLease;
  }

  @Override
  public boolean isWriteLeaseLost() {
    return isLeaseLost;
  }

  @Override
  public int drawRandomInt() {
    return 0;
  }

  @Override
  public Function<WriteItem, OptionalLong> getTimestampParser(IndexInfo index) {
    return _ -> OptionalLong.of(1);
  }

  @Override
  public RequestLeases getLeases() {
    return leases;
  }

  @Override
  public void sendWrites(
      NodeInfo node,
      List<ShardWrite> writes,
      Duration timeout,
      Consumer<List<ShardWriteResponse>> callback) {
    lastRequest = writes;
    sentWrites.add(new SentWrite(writes.getFirst(), callback));
  }

  @Override
  public void scheduleTask(Duration delay, Runnable task) {
    throw new UnsupportedOperationException();
  }

  private WriteAdmission.Validate admitWrite(long indexUuid) throws IOException {
    var shardId = new ShardId(indexUuid, 0);
    var write = new ShardWrite(shardId, 1, RequestId.INTERNAL, ShardWrite.FIRST_ATTEMPT, List.of());
    var admission = new WriteAdmission(getState(), shardId, 1, new StoredEvents(), leases);
    return (WriteAdmission.Validate) admission.admitWrite(getState(), write);
  }

  private boolean isLastWriteRefused() throws IOException {
    ShardWrite write = sentWrites.getLast().write;
    var admission = new WriteAdmission(getState(), write.shardId(), 1, new StoredEvents(), leases);
    var validation = (WriteAdmission.Validate) admission.admitWrite(getState(), write);
    return RetryWindow.isClosedTo(validation.index(), write.items().getFirst());
  }

  private WriteResult checkStoredId() throws IOException {
    var shardId = new ShardId(2, 0);
    WriteItem check =
        createItem(CREATE, "events", "a").getWrite().toIdCheck(WriteItem.ANY_TIMESTAMP);
    var write =
        new ShardWrite(shardId, 1, new RequestId(1, 1), ShardWrite.FIRST_ATTEMPT, List.of(check));
    var admission = new WriteAdmission(getState(), shardId, 1, new StoredEvents(), leases);
    return ((WriteAdmission.Answer) admission.admitWrite(getState(), write)).results().getFirst();
  }

  private IndexInfo.Builder splitOrders(FeatureLevel level) {
    snapshot.getClusterBuilder().setFeatureLevel(level.getNumber());
    return addIndex(4, "orders-recovered-0123456789abcdef-e1");
  }

  private IndexInfo.Builder addIndex(long uuid, String name) {
    snapshot
        .addShardsBuilder()
        .setKey(new ShardId(uuid, 0).toKey())
        .setPrimary("node")
        .setTerm(1)
        .addVoters("node");
    return snapshot
        .addIndicesBuilder()
        .setUuid(uuid)
        .setName(name)
        .setShardCount(1)
        .setUsesLocalIncarnations(true);
  }

  private static String formatGeneratedId(long indexUuid, long incarnation) {
    return new GeneratedId(new ShardId(indexUuid, 0), 0, incarnation, 5).toString();
  }

  private void setOutcome(EpochRecord.Outcome outcome) {
    snapshot.getClusterBuilder().getLeadershipBuilder().getEpochsBuilder(0).setOutcome(outcome);
  }

  private void startBulk(BulkItem... items) {
    startBulk(TIMEOUT, items);
  }

  private void startBulk(Duration timeout, BulkItem... items) {
    var request = new BulkWrite.Request(List.of(items), WriteAccess.UNRESTRICTED, timeout, 1);
    bulk =
        new BulkWrite(
            this, new CoordinatorState("node", new SplittableRandom(1)), request, completions::add);
    bulk.start();
  }

  private void advanceTime(Duration duration) {
    nowNanos += duration.toNanos();
    bulk.checkProgress();
  }

  private void answerLastWrite(WriteResult result) {
    sentWrites
        .getLast()
        .callback
        .accept(List.of(new ShardWriteResponse.Committed(List.of(result), 1, null)));
  }

  private List<String> listSentIds() {
    return sentWrites.stream().map(sent -> sent.write.items().getFirst().id()).toList();
  }

  static BulkItem createItem(WriteItem.Type type, String target, String id) {
    long condition = WriteItem.UNCONDITIONAL;
    return new BulkItem(
        target, new WriteItem(type, id, condition, condition, new byte[] {'{', '}'}, 0, 2));
  }
}
