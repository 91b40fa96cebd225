package dev.convoy.protocol.controller.placement;

import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.model.ClusterState;
import dev.convoy.model.ShardId;
import dev.convoy.model.proto.MetadataDelta;
import dev.convoy.model.proto.StreamInfo;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

class MoveScanTest {
  private static final int STREAM_COUNT = 100;
  private static final int FROZEN_GENERATION_COUNT = 20;
  private static final int MAX_VISIT_COUNT = 100;

  private final ClusterState state = createState();
  private final List<MoveOrder.Group> groups = MoveOrder.listGroups(state);
  private final List<ShardId> orderedShardIds =
      groups.stream().flatMap(group -> group.listShardIds().stream()).toList();
  private final MoveScan scan = new MoveScan();
  private final Set<ShardId> movableShardIds = new HashSet<>();
  private final List<ShardId> visitedShardIds = new ArrayList<>();
  private final List<ShardId> movedShardIds = new ArrayList<>();

  @Test
  void searchWithoutAMoveVisitsEachRolledOverShardOnceInBoundedRounds() {
    runUntilFinished();

    assertThat(visitedShardIds)
        .hasSize(STREAM_COUNT * FROZEN_GENERATION_COUNT)
        .isEqualTo(orderedShardIds);
  }

  @Test
  void roundResumesAtTheStreamOfTheLastMoves() {
    List<ShardId> secondHalf =
        orderedShardIds.subList(orderedShardIds.size() / 2, orderedShardIds.size());
    movableShardIds.addAll(secondHalf);

    runUntilFinished();

    assertThat(movedShardIds).isEqualTo(secondHalf);
    assertThat(visitedShardIds).hasSizeLessThan(5 * orderedShardIds.size());
  }

  @Test
  void shardThatBecomesMovableBehindTheScanIsFound() {
    movableShardIds.add(orderedShardIds.getLast());
    assertThat(runRound()).isFalse();
    movableShardIds.add(orderedShardIds.getFirst());

    runUntilFinished();

    assertThat(movableShardIds).isEmpty();
  }

  private void runUntilFinished() {
    for (int round = 0; !runRound(); round++) {
      assertThat(round).isLessThan(1_000);
    }
  }

  private boolean runRound() {
    int startVisitCount = visitedShardIds.size();
    int maxMoveCount = movedShardIds.size() + 16;
    boolean isFinished =
        scan.visitShards(
            state,
            groups,
            MAX_VISIT_COUNT,
            (shardId, _) -> {
              visitedShardIds.add(shardId);
              return movableShardIds.remove(shardId) && movedShardIds.add(shardId);
            },
            () -> movedShardIds.size() >= maxMoveCount);
    assertThat(visitedShardIds).hasSizeLessThanOrEqualTo(startVisitCount + MAX_VISIT_COUNT);
    return isFinished;
  }

  private static ClusterState createState() {
    MetadataDelta.Builder delta = MetadataDelta.newBuilder();
    for (int number = 0; number < STREAM_COUNT; number++) {
      StreamInfo.Builder stream = delta.addStreamsBuilder().setName("events-" + number);
      for (int generation = 0; generation <= FROZEN_GENERATION_COUNT; generation++) {
        long uuid = delta.getIndicesCount() + 1L;
        stream.addIndexUuids(uuid);
        delta
            .addIndicesBuilder()
            .setUuid(uuid)
            .setName("index-" + uuid)
            .setStream(stream.getName())
            .setShardCount(1)
            .setFreezeId(generation < FROZEN_GENERATION_COUNT ? uuid : 0);
        delta.addShardsBuilder().setKey(new ShardId(uuid, 0).toKey());
      }
    }
    return ClusterState.EMPTY.apply(delta.build());
  }
}
