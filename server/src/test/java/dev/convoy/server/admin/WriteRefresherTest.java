package dev.convoy.server.admin;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.convoy.model.CheckpointToken;
import dev.convoy.model.ClusterState;
import dev.convoy.model.ShardId;
import dev.convoy.model.format.FeatureLevel;
import dev.convoy.model.proto.CommandResult;
import dev.convoy.model.proto.CopyStatus;
import dev.convoy.model.proto.FollowInfo;
import dev.convoy.model.proto.MetadataDelta;
import dev.convoy.model.proto.NodeInfo;
import dev.convoy.server.ScriptedMetadata;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class WriteRefresherTest {
  private static final ShardId SHARD_ID = new ShardId(1, 0);
  private static final CheckpointToken TOKEN = new CheckpointToken(1, Map.of(SHARD_ID, 5L));
  private static final CopyStatus SERVING =
      CopyStatus.newBuilder().setState(CopyStatus.State.STARTED).build();
  private static final CopyStatus FAILED = CopyStatus.newBuilder().setError("reset").build();

  private final ScriptedMetadata metadata = new ScriptedMetadata("a");
  private final Deque<CopyStatus> answers = new ArrayDeque<>();
  private Runnable duringAttempt = () -> {};
  private final WriteRefresher refresher =
      new WriteRefresher(metadata, _ -> answerAttempt(), Runnable::run, Duration.ofMinutes(1));

  @BeforeEach
  void createIndex() {
    metadata.addIndex(1, "orders", "", "a");
  }

  @Test
  void copyOnALiveNodeIsAskedUntilItHasTheWrite() {
    refresh(FAILED, FAILED, SERVING);
  }

  @Test
  void recoveringCopyIsAskedOnceMore() {
    refresh(CopyStatus.getDefaultInstance(), FAILED, SERVING);
  }

  @Test
  void everyNodeLearnsThePlacementBeforeEachAttempt() {
    refresh(SERVING);
    refresh(SERVING);
    assertThat(metadata.getSynchronizationCount()).isEqualTo(2);
  }

  @Test
  void everyNodeOfAFollowerLearnsThatTheWriteHasUnfrozenAGeneration() {
    metadata.addIndex(1, "events-1", "events", "a");
    ClusterState state = metadata.getState();
    metadata.applyDelta(
        MetadataDelta.newBuilder()
            .setCluster(
                state.cluster().toBuilder().setFeatureLevel(FeatureLevel.LATEST.getNumber()))
            .addIndices(
                state.indices().get(1L).toBuilder().setFollow(FollowInfo.getDefaultInstance())));
    duringAttempt = () -> assertThat(metadata.getSynchronizationCount()).isOne();
    refresh(SERVING);
    assertThat(metadata.getSynchronizationCount()).isEqualTo(2);
  }

  @Test
  void attemptIsRepeatedIfACopyHasMovedMeanwhile() {
    duringAttempt = () -> metadata.setPrimary(1, 2, "b");
    refresh(SERVING, SERVING);
  }

  @Test
  void deadNodeIsSkippedOnlyAfterItHasStoppedServing() {
    metadata.setCommandHandler(
        _ -> CompletableFuture.completedFuture(CommandResult.getDefaultInstance()));
    duringAttempt =
        () ->
            metadata.applyDelta(
                MetadataDelta.newBuilder().addNodes(NodeInfo.newBuilder().setName("a")));
    refresh(FAILED, FAILED);
  }

  @Test
  void writeIsRecordedWhileTheSkippedNodeStaysDead() {
    var node = NodeInfo.newBuilder().setName("a");
    metadata.applyDelta(
        MetadataDelta.newBuilder()
            .addNodes(node)
            .setCluster(
                metadata.getState().cluster().toBuilder()
                    .setFeatureLevel(FeatureLevel.SAFETY_RULES.getNumber())));
    metadata.setCommandHandler(
        _ -> {
          metadata.applyDelta(MetadataDelta.newBuilder().addNodes(node.setAlive(true)));
          return CompletableFuture.completedFuture(CommandResult.getDefaultInstance());
        });

    refresh(FAILED, SERVING);
    assertThat(metadata.listCommands())
        .map(command -> command.getRecordSkippedRefresh().getShards(0).getWrites().getEnd())
        .containsExactly(5L);
  }

  @Test
  void refreshFailsAtItsTimeout() {
    var unanswered =
        new WriteRefresher(
            metadata, _ -> new CompletableFuture<>(), Runnable::run, Duration.ofMillis(1));
    assertThatThrownBy(() -> unanswered.refreshCopies(TOKEN).join())
        .isInstanceOf(CompletionException.class);
  }

  /** Requires exactly one attempt per status. */
  private void refresh(CopyStatus... statuses) {
    answers.addAll(List.of(statuses));
    refresher.refreshCopies(TOKEN).join();
    assertThat(answers).isEmpty();
  }

  private CompletableFuture<List<CopyReport>> answerAttempt() {
    duringAttempt.run();
    return CompletableFuture.completedFuture(
        List.of(
            new CopyReport(
                metadata.getState().indices().get(1L),
                SHARD_ID,
                "a",
                CopyReport.Role.BACKUP,
                answers.remove())));
  }
}
