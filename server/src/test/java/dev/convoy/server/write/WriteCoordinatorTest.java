package dev.convoy.server.write;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.model.CheckpointToken;
import dev.convoy.model.ConvoyException;
import dev.convoy.model.ErrorCode;
import dev.convoy.model.ShardId;
import dev.convoy.model.WriteErrors;
import dev.convoy.model.WriteResult;
import dev.convoy.model.proto.CommandResult;
import dev.convoy.model.proto.FollowInfo;
import dev.convoy.model.proto.MetadataDelta;
import dev.convoy.model.proto.NodeInfo;
import dev.convoy.protocol.write.BulkItem;
import dev.convoy.protocol.write.ShardWrite;
import dev.convoy.protocol.write.ShardWriteResponse;
import dev.convoy.server.ScriptedMetadata;
import dev.convoy.server.api.write.BulkParser;
import dev.convoy.server.api.write.LeaderForwarder;
import dev.convoy.server.api.write.WriteResponses;
import dev.convoy.server.http.Grants;
import dev.convoy.server.http.Privilege;
import dev.convoy.server.runtime.TestRuntime;
import dev.convoy.transport.Transport;
import dev.convoy.transport.TransportException;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class WriteCoordinatorTest {
  private static final ShardId STREAM_SHARD = new ShardId(1, 0);

  private final ScriptedMetadata metadata = new ScriptedMetadata("a", "b");
  private final BlockingQueue<Attempt> attempts = new LinkedBlockingQueue<>();

  @AutoClose
  private final WriteCoordinator coordinator =
      new WriteCoordinator(
          "a",
          metadata,
          (node, writes, _) -> {
            var attempt = new Attempt(node.getName(), writes, new CompletableFuture<>());
            attempts.add(attempt);
            return attempt.response;
          },
          (_, _, _) -> {},
          TestRuntime.createBudgets(),
          TestRuntime.createExecutors());

  private Duration timeout = Duration.ofMinutes(5);
  private List<BulkItem> items;
  private CompletableFuture<CheckpointToken> completion;

  @BeforeEach
  void createCatalog() {
    metadata.addIndex(1, ".ds-events-1", "events", "a");
    metadata.addIndex(2, "plain", "", "a");
  }

  @Test
  void sendsOneRequestPerNodeAndReturnsTheCommittedEnds() throws InterruptedException {
    startWrite("events", "plain", "events");
    Attempt attempt = attempts.take();
    assertThat(attempt.writes).map(write -> write.items().size()).containsExactlyInAnyOrder(1, 2);
    attempt.commit(10);
    assertThat(awaitStatuses()).containsExactly(201, 201, 201);
    assertThat(completion.join().committedEnds())
        .isEqualTo(Map.of(STREAM_SHARD, 10L, new ShardId(2, 0), 10L));
    assertThat(attempts).isEmpty();
  }

  @Test
  void resendsToTheNewPrimaryOfTheSameShardWhileTheOldOneIsSilent() throws InterruptedException {
    startWrite("events");
    attempts.take().commit(7);
    completion.join();
    startWrite("events");
    Attempt silent = attempts.take();
    metadata.addIndex(3, ".ds-events-2", "events", "a");
    metadata.setPrimary(1, 2, "b");

    Attempt retry = attempts.take();
    assertThat(silent.getWrite().retryFromSeqNo()).isEqualTo(ShardWrite.FIRST_ATTEMPT);
    assertThat(retry.node).isEqualTo("b");
    assertThat(retry.getWrite())
        .isEqualTo(
            new ShardWrite(
                    STREAM_SHARD, 2, silent.getWrite().requestId(), 7, silent.getWrite().items())
                .withLease(requireNonNull(retry.getWrite().lease())));
    silent.answer(new ShardWriteResponse.Failed(ConvoyException.overloaded("late")));
    assertThat(completion).isNotDone();
    retry.commit(8);
    assertThat(awaitStatuses()).containsExactly(201);
  }

  @Test
  void ignoresCommittedEndsThatWereSeenAfterTheFirstAttempt() throws InterruptedException {
    startWrite("events");
    Attempt lost = attempts.take();
    startWrite("events");
    Attempt later = attempts.take();
    later.commit(50);
    lost.response.completeExceptionally(new TransportException("reset", true));
    assertThat(attempts.take().getWrite().retryFromSeqNo()).isZero();
    assertThat(later.getWrite().requestId()).isNotEqualTo(lost.getWrite().requestId());
  }

  @Test
  void reportsOverloadOnlyIfNoAttemptCanHaveBeenLogged() throws InterruptedException {
    for (boolean possiblyLogged : List.of(false, true)) {
      startWrite("events");
      attempts.take().answer(new ShardWriteResponse.Retry(possiblyLogged));
      attempts.take().response.completeExceptionally(new TransportException("refused", false));
      Attempt third = attempts.take();
      assertThat(third.getWrite().retryFromSeqNo())
          .isEqualTo(possiblyLogged ? 0 : ShardWrite.FIRST_ATTEMPT);
      third.answer(new ShardWriteResponse.Failed(ConvoyException.overloaded("busy")));
      assertThat(awaitStatuses()).containsExactly(possiblyLogged ? 503 : 429);
    }
  }

  @Test
  void writeThatHasWaitedLongIsNotRefusedForOverload() throws InterruptedException {
    startWrite("events");
    for (int retry = 0; retry < 15; retry++) {
      attempts.take().answer(new ShardWriteResponse.Retry(false));
    }
    attempts.take().answer(new ShardWriteResponse.Failed(ConvoyException.overloaded("busy")));
    attempts.take().commit(1);
    assertThat(awaitStatuses()).containsExactly(201);
  }

  @Test
  void reportsAConflictOnlyIfNoEarlierRetryCanStillBeLogged() throws InterruptedException {
    var conflict = new WriteResult.Failure(WriteErrors.createExistenceConflict("1", 1));
    for (int lostCount : List.of(1, 2)) {
      startWrite("plain");
      for (int i = 0; i < lostCount; i++) {
        attempts.take().response.completeExceptionally(new TransportException("reset", true));
      }
      attempts.take().answer(new ShardWriteResponse.Committed(List.of(conflict), 1, null));

      assertThat(awaitStatuses()).containsExactly(lostCount == 1 ? 409 : 503);
    }
  }

  @Test
  void failsOnlyTheUnansweredShardAtTheTimeout() throws InterruptedException {
    timeout = Duration.ofMillis(1);
    startWrite("events", "denied");
    assertThat(awaitStatuses()).containsExactly(503, 403);
    attempts.take().commit(1);
    assertThat(getFirstError()).hasMessageContaining("may have been stored");
  }

  @Test
  void acknowledgesAShardThatSharesARequestWithAStalledOne() throws InterruptedException {
    timeout = Duration.ofSeconds(10);
    startWrite("events", "plain");
    assertThat(attempts.take().writes).hasSize(2);
    for (Attempt retry : List.of(attempts.take(), attempts.take())) {
      assertThat(retry.writes).map(ShardWrite::retryFromSeqNo).containsExactly(0L);
      if (retry.getWrite().shardId().equals(STREAM_SHARD)) {
        retry.commit(1);
      } else {
        retry.answer(new ShardWriteResponse.Failed(ConvoyException.shardUnavailable("stalled")));
      }
    }
    assertThat(awaitStatuses()).containsExactly(201, 503);
  }

  @Test
  void doesNotRetryInAnotherEpoch() throws InterruptedException {
    startWrite("events");
    attempts.take();
    metadata.applyDelta(
        MetadataDelta.newBuilder()
            .setCluster(metadata.getState().cluster().toBuilder().setEpoch(2)));
    metadata.setPrimary(1, 2, "b");
    assertThat(awaitStatuses()).containsExactly(503);
    assertThat(attempts).isEmpty();
  }

  @Test
  void namesTheLeaderOnAFollower() {
    metadata.applyDelta(
        MetadataDelta.newBuilder()
            .addIndices(
                metadata.getState().indices().get(1L).toBuilder()
                    .setFollow(FollowInfo.newBuilder().setRemoteCluster("home"))));
    startWrite("events");
    assertThat(awaitStatuses()).containsExactly(403);
    assertThat(getFirstError()).hasMessageContaining("leader cluster [home]");
  }

  @Test
  void refusesWritesToAPrimaryWithAFullDisk() {
    metadata.applyDelta(
        MetadataDelta.newBuilder()
            .addNodes(
                metadata.getState().nodes().get("a").toBuilder()
                    .setDiskLevel(NodeInfo.DiskLevel.FULL)));
    startWrite("events");
    assertThat(awaitStatuses()).containsExactly(429);
    assertThat(attempts).isEmpty();
  }

  @Test
  void failsOnlyTheItemsOfATargetThatTakesNoWrite() throws InterruptedException {
    startWrite("missing", "denied", ".ds-events-1", "plain", "missing");
    attempts.take().commit(1);
    assertThat(awaitStatuses()).containsExactly(400, 403, 400, 201, 400);
    assertThat(metadata.listCommands())
        .map(command -> command.getAutoCreate())
        .containsExactly("missing");
  }

  @Test
  void writesTheSlicesOfALargeRequestInOrder() throws InterruptedException {
    startWrite(Stream.generate(() -> "plain").limit(10_001).toArray(String[]::new));
    Attempt first = attempts.take();
    assertThat(attempts).isEmpty();
    first.commit(10_000);
    Attempt second = attempts.take();
    assertThat(second.getWrite().requestId()).isNotEqualTo(first.getWrite().requestId());
    second.commit(10_001);
    assertThat(awaitStatuses()).hasSize(10_001).containsOnly(201);
    assertThat(completion.join().committedEnds().values()).containsExactly(10_001L);
  }

  @Test
  void movesACreateWithAnIdThroughTheRetryWindow() throws InterruptedException {
    var rolledOver =
        new ShardWriteResponse.Committed(
            List.of(new WriteResult.Failure(new ConvoyException(ErrorCode.INDEX_ROLLED_OVER, ""))),
            1,
            null);
    startBulk("{\"create\":{\"_index\":\"events\",\"_id\":\"1\"}}\n{}");
    Attempt first = attempts.take();
    metadata.applyDelta(
        MetadataDelta.newBuilder()
            .addIndices(
                metadata.getState().indices().get(1L).toBuilder()
                    .setRolledOverMillis(System.currentTimeMillis())));
    metadata.addIndex(3, ".ds-events-2", "events", "b");
    first.answer(rolledOver);
    Attempt restart = attempts.take();
    restart.answer(rolledOver);
    Attempt last = attempts.take();
    last.commit(1);

    assertThat(awaitStatuses()).containsExactly(201);
    List<ShardWrite> writes = Stream.of(first, restart, last).map(Attempt::getWrite).toList();
    assertThat(writes).map(write -> write.shardId().indexUuid()).containsExactly(1L, 1L, 3L);
    assertThat(writes).map(ShardWrite::requestId).doesNotHaveDuplicates();
    assertThat(writes)
        .map(write -> write.items().getFirst().isSourceOmitted())
        .containsExactly(false, true, false);
  }

  @Test
  void storedWriteGetsA503IfItsRefreshFails() throws InterruptedException {
    LeaderForwarder forwarder = createForwarder();
    items = BulkParser.parse("{\"index\":{}}\n{}\nmalformed\n".getBytes(UTF_8), "plain", 2);

    completion = forwarder.write(items, new WriteOptions(timeout, true, _ -> true), Runnable::run);
    attempts.take().commit(1);

    assertThat(awaitStatuses()).containsExactly(503, 400);
    assertThat(getFirstError()).hasMessageContaining("is stored");
    assertThat(forwarder.refreshCopies(completion.join())).failsWithin(Duration.ofSeconds(30));
  }

  @Test
  void credentialIsCheckedAgainOnceTheLeaseIsHeld() {
    var isRevoked = new AtomicBoolean();
    Runnable credentialCheck =
        () -> {
          if (isRevoked.get()) {
            throw new ConvoyException(ErrorCode.UNAUTHENTICATED, "revoked");
          }
        };
    var options =
        new WriteOptions(Duration.ofSeconds(20), false, _ -> true, credentialCheck, null, false);
    items = BulkParser.parse("{\"index\":{}}\n{}\n".getBytes(UTF_8), "plain", 1);
    metadata.setCatalogLease(false);
    completion = createForwarder().write(items, options, Runnable::run);

    isRevoked.set(true);
    metadata.setCatalogLease(true);

    assertThat(awaitStatuses()).containsExactly(401);
    assertThat(attempts).isEmpty();
  }

  @Test
  void forbiddenItemDoesNotShareAFollowersRefusalToCreateItsIndex() {
    metadata.setCommandHandler(
        _ -> CompletableFuture.failedFuture(new ConvoyException(ErrorCode.FOLLOWER_READ_ONLY, "")));
    var createOnlyGrants =
        new Grants() {
          @Override
          public boolean hasPrivilege(Privilege privilege, String name) {
            return privilege == Privilege.CREATE_DOC;
          }

          @Override
          public boolean test(String name) {
            return false;
          }
        };
    String body = "{\"create\":{}}\n{}\n{\"index\":{\"_id\":\"1\"}}\n{}\n";
    items = BulkParser.parse(body.getBytes(UTF_8), "missing", 2);

    coordinator.write(items, new WriteOptions(timeout, false, createOnlyGrants)).join();

    assertThat(items.getFirst().hasFailedWith(ErrorCode.FOLLOWER_READ_ONLY)).isTrue();
    assertThat(items.getLast().hasFailedWith(ErrorCode.ACCESS_DENIED)).isTrue();
  }

  @Test
  void unknownTargetGetsA503IfTheClusterStopsLeadingDuringTheRequest() {
    var cluster = metadata.getState().cluster().toBuilder().setName("home");
    metadata.applyDelta(MetadataDelta.newBuilder().setCluster(cluster));
    metadata.setCatalogStalenessNanos(Duration.ofHours(1).toNanos());
    var creation = new CompletableFuture<CommandResult>();
    metadata.setCommandHandler(_ -> creation);
    String body =
        """
        {"delete":{"_index":"orders","_id":"1"}}
        {"update":{"_index":".ds-events-2","_id":"2"}}
        {"doc":{}}
        """;
    items = BulkParser.parse(body.getBytes(UTF_8), "", 2);
    var options = new WriteOptions(timeout, false, _ -> true);
    completion = createForwarder().write(items, options, Runnable::run);

    metadata.applyDelta(MetadataDelta.newBuilder().setCluster(cluster.setLeader("east")));
    creation.completeExceptionally(new ConvoyException(ErrorCode.INVALID_INDEX_NAME, ""));

    assertThat(awaitStatuses()).containsExactly(503, 503);
  }

  /** Its refreshes fail. */
  private LeaderForwarder createForwarder() {
    var unusedTransport =
        (Transport)
            Proxy.newProxyInstance(
                getClass().getClassLoader(), new Class<?>[] {Transport.class}, (_, _, _) -> null);
    return new LeaderForwarder(
        coordinator,
        metadata,
        unusedTransport,
        (_, _, _) -> {},
        _ -> CompletableFuture.failedFuture(new TimeoutException()),
        TestRuntime.createBudgets().writeItems,
        TestRuntime.createExecutors());
  }

  private void startWrite(String... targets) {
    startBulk(
        Stream.of(targets)
            .map("{\"create\":{\"_index\":\"%s\"}}\n{}\n"::formatted)
            .collect(Collectors.joining()));
  }

  private void startBulk(String body) {
    items = BulkParser.parse(body.getBytes(UTF_8), "", Integer.MAX_VALUE);
    completion =
        coordinator.write(items, new WriteOptions(timeout, false, name -> !name.equals("denied")));
  }

  private List<Integer> awaitStatuses() {
    completion.join();
    return items.stream().map(WriteResponses::getStatus).toList();
  }

  private ConvoyException getFirstError() {
    return ((WriteResult.Failure) items.getFirst().getResult()).error();
  }

  private record Attempt(
      String node, List<ShardWrite> writes, CompletableFuture<List<ShardWriteResponse>> response) {
    ShardWrite getWrite() {
      return writes.getFirst();
    }

    void answer(ShardWriteResponse shardResponse) {
      response.complete(List.of(shardResponse));
    }

    void commit(long end) {
      response.complete(writes.stream().map(write -> createCommit(write, end)).toList());
    }

    private static ShardWriteResponse createCommit(ShardWrite write, long end) {
      return new ShardWriteResponse.Committed(
          LongStream.range(end - write.items().size(), end)
              .<WriteResult>mapToObj(
                  seqNo ->
                      new WriteResult.Success(
                          WriteResult.Outcome.CREATED, 1, write.term(), seqNo, 1))
              .toList(),
          end,
          null);
    }
  }
}
