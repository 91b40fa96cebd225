package dev.convoy.protocol.write;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.convoy.model.Branch;
import dev.convoy.model.CheckpointToken;
import dev.convoy.model.ClusterState;
import dev.convoy.model.ConvoyException;
import dev.convoy.model.ErrorCode;
import dev.convoy.model.ShardId;
import dev.convoy.model.WriteItem;
import dev.convoy.model.WriteResult;
import dev.convoy.model.proto.ClusterInfo;
import dev.convoy.model.proto.IndexOrigin;
import dev.convoy.model.proto.MetadataDelta;
import dev.convoy.protocol.controller.following.Following;
import dev.convoy.protocol.controller.merge.CatalogMarks;
import dev.convoy.protocol.request.ClockTime;
import dev.convoy.protocol.request.LeaseGrant;
import dev.convoy.protocol.request.RequestLeases;
import dev.convoy.protocol.write.ForwardedWrite.Answered;
import dev.convoy.protocol.write.ForwardedWrite.Lost;
import dev.convoy.protocol.write.ForwardedWrite.Request;
import dev.convoy.protocol.write.ForwardedWrite.Response;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** East forwards two items, one per part, to the two nodes of home. */
class ForwardedWriteTest implements ForwardedWrite.Host {
  private static final CheckpointToken TOKEN = new CheckpointToken(1, Map.of());
  private static final WriteResult CREATED =
      new WriteResult.Success(WriteResult.Outcome.CREATED, 1, 1, 0, 1);

  private final ClusterInfo.Builder home =
      ClusterInfo.newBuilder().setName("home").setUuid("first").setLeader("home");
  private final ClusterInfo.Builder east =
      ClusterInfo.newBuilder().setName("east").setEpoch(1).setLeader("home");
  private final List<BulkItem> items = List.of(createItem(), createItem());
  private final List<SentRequest> sentRequests = new ArrayList<>();
  private final List<Runnable> tasks = new ArrayList<>();
  private final List<CheckpointToken> completions = new ArrayList<>();
  private final ForwardedWrite write = new ForwardedWrite(this, items, 1, TOKEN, completions::add);
  private final List<Consumer<@Nullable ClockTime>> renewals = new ArrayList<>();
  private long nowNanos;
  private final RequestLeases leases = new RequestLeases(1, () -> nowNanos);
  private WriteResult writeResult = CREATED;

  private record SentRequest(String address, Request request, Consumer<Response> callback) {}

  @BeforeEach
  void startWrite() {
    east.putSettings("cluster.remote.home.seeds", "home-0:9300,home-1:9300");
    east.getLeadershipBuilder()
        .addEpochsBuilder()
        .setEpoch(1)
        .setLeader("home")
        .setLeaderUuid(home.getUuid());
    write.start();
  }

  @Test
  void forwardsItemsOfPinnedIndicesToo() {
    BulkItem unpinned = createItem();
    List<BulkItem> refused = List.of(unpinned, new BulkItem("orders", 7, unpinned.getWrite()));
    refused.forEach(item -> item.fail(Following.createWriteError(east.build(), "orders")));

    assertThat(ForwardedWrite.listForwardedItems(east.build(), refused)).isEqualTo(refused);
  }

  @Test
  void undeliveredPartGoesToTheNextAddress() {
    sentRequests.getLast().callback.accept(new Lost("connection refused", false));
    answerLastRequest();
    answerLastRequest();

    assertThat(sentRequests.get(1).address).isNotEqualTo(sentRequests.getFirst().address);
    assertThat(items).map(BulkItem::getResult).containsExactly(CREATED, CREATED);
    assertThat(items).map(BulkItem::getForwardedTo).containsOnly("home");
    assertThat(completions).hasSize(1);
  }

  @Test
  void nothingIsSentAfterAPartThatMayHaveArrived() {
    sentRequests.getLast().callback.accept(new Lost("connection reset", true));

    assertThat(sentRequests).hasSize(1);
    assertAllItemsUnconfirmed();
  }

  @Test
  void lostPartFailsOnlyOnceItsRenewedLeaseHasEnded() {
    renewals.getLast().accept(new ClockTime(5, 0));

    sentRequests.getLast().callback.accept(new Lost("connection reset", true));
    assertThat(completions).isEmpty();

    nowNanos += Duration.ofSeconds(2).toNanos();
    tasks.removeFirst().run();
    assertAllItemsUnconfirmed();
  }

  @Test
  void itemIsNotSentAfterTheLeaderLeftOneOfItsIdUnacknowledged() {
    List<BulkItem> changes =
        Stream.of("a", "a", "a", "b")
            .map(id -> BulkWriteTest.createItem(WriteItem.Type.INDEX, "orders", id))
            .toList();
    new ForwardedWrite(this, changes, 1, TOKEN, completions::add).start();
    BulkItem timedOut = createItem();
    timedOut.fail(ConvoyException.shardUnavailable("timeout"));

    sentRequests.getLast().callback.accept(new Answered(List.of(timedOut), TOKEN));

    assertThat(sentRequests.getLast().request.items()).containsExactly(changes.getLast());
    assertThat(changes.subList(0, 3))
        .allMatch(item -> item.hasFailedWith(ErrorCode.SHARD_UNAVAILABLE));
  }

  @Test
  void laterPartsGoToTheMemberThatTheLeaderChoseForTheFirst() {
    BulkItem answered = createItem();
    answered.resolveAlias("member");
    answered.complete(CREATED, null);

    sentRequests.getLast().callback.accept(new Answered(List.of(answered), TOKEN));

    assertThat(sentRequests.getLast().request.items())
        .containsExactly(items.getLast())
        .allMatch(item -> item.isAliasMember() && item.getTarget().equals("member"));
  }

  @Test
  void rebuiltClusterAtTheAddressOfTheLeaderRefusesTheRequest() {
    home.setUuid("second");

    assertThatThrownBy(this::answerLastRequest).hasMessageContaining("[second], not [first]");
  }

  @Test
  void successorWritesWhatTheFormerLeaderRefused() {
    home.setLeader("east");

    answerLastRequest();

    assertThat(items.getFirst().getResult()).isEqualTo(CREATED);
    assertThat(items.getFirst().getForwardedTo()).isNull();
  }

  @Test
  void itemIsNotSentAfterBothClustersRefusedOneOfItsId() {
    List<BulkItem> changes =
        Stream.of("a", "a", "b")
            .map(id -> BulkWriteTest.createItem(WriteItem.Type.INDEX, "orders", id))
            .toList();
    new ForwardedWrite(this, changes, 1, TOKEN, completions::add).start();
    writeResult = new WriteResult.Failure(Following.createWriteError(east.build(), "orders"));

    answerLastRequest();

    assertThat(changes.getFirst().hasFailedWith(ErrorCode.NO_WRITABLE_LEADER)).isTrue();
    assertThat(changes.get(1).hasFailedWith(ErrorCode.SHARD_UNAVAILABLE)).isTrue();
    assertThat(sentRequests.getLast().request.items()).containsExactly(changes.getLast());
  }

  @Test
  void newEpochEndsTheWaitAndALateAnswerChangesNothing() {
    east.setEpoch(2).setLeader("west");
    write.checkProgress();
    tasks.forEach(Runnable::run);

    answerLastRequest();

    assertAllItemsUnconfirmed();
  }

  @Test
  void absentIndexCountsAsDeletedAfterAFailoverOnlyIfItsCreationArrived() {
    IndexOrigin origin =
        IndexOrigin.newBuilder()
            .setEpoch(1)
            .setIncarnation(Branch.MIN_INCARNATION)
            .setVersion(7)
            .build();
    var token =
        new CheckpointToken(1, Map.of(new ShardId(5, 0), 1L), Map.of(), List.of(origin), false);
    east.getCatalogBuilder().putSeenVersions(CatalogMarks.formatKey(origin), 6);
    assertThat(ForwardedWrite.mayLackIndexAfterFailover(getState(), token)).isFalse();

    east.setEpoch(2).setLeader("east");
    assertThat(ForwardedWrite.mayLackIndexAfterFailover(getState(), token)).isTrue();

    east.getCatalogBuilder().putSeenVersions(CatalogMarks.formatKey(origin), 7);
    assertThat(ForwardedWrite.mayLackIndexAfterFailover(getState(), token)).isFalse();
  }

  @Override
  public ClusterState getState() {
    return ClusterState.EMPTY.apply(
        MetadataDelta.newBuilder().setVersion(1).setCluster(east).build());
  }

  @Override
  public int drawRandomInt() {
    return 0;
  }

  @Override
  public RequestLeases getLeases() {
    return leases;
  }

  @Override
  public Duration getResponseTimeout() {
    return Duration.ofMinutes(1);
  }

  @Override
  public void sendRenewal(
      String address, LeaseGrant renewal, Consumer<@Nullable ClockTime> callback) {
    renewals.add(callback);
  }

  @Override
  public void sendToLeader(
      String address, Request request, LeaseGrant lease, Consumer<Response> callback) {
    sentRequests.add(new SentRequest(address, request, callback));
  }

  @Override
  public void writeLocally(List<BulkItem> written, Consumer<Response> callback) {
    written.stream()
        .filter(item -> item.getResult() == null)
        .forEach(item -> item.complete(writeResult, null));
    callback.accept(new Answered(written, TOKEN));
  }

  @Override
  public void scheduleTask(Duration delay, Runnable task) {
    tasks.add(task);
  }

  private void answerLastRequest() {
    SentRequest sent = sentRequests.getLast();
    var received =
        new Request(sent.request.leaderUuid(), sent.request.epoch(), List.of(createItem()));
    received.admitItems(home.build());
    writeLocally(received.items(), sent.callback);
  }

  private void assertAllItemsUnconfirmed() {
    assertThat(items).allMatch(item -> item.hasFailedWith(ErrorCode.NO_WRITABLE_LEADER));
    assertThat(completions).hasSize(1);
  }

  private static BulkItem createItem() {
    long condition = WriteItem.UNCONDITIONAL;
    return new BulkItem(
        "events",
        new WriteItem(
            WriteItem.Type.CREATE, null, condition, condition, new byte[] {'{', '}'}, 0, 2));
  }
}
