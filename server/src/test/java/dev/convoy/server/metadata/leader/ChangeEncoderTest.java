package dev.convoy.server.metadata.leader;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.convoy.model.ClusterState;
import dev.convoy.model.proto.IndexInfo;
import dev.convoy.model.proto.MetadataDelta;
import dev.convoy.server.metadata.client.MetadataCodec;
import dev.convoy.server.metadata.raft.StateHistory;
import java.util.ArrayList;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class ChangeEncoderTest {
  private static final int INDEX_COUNT = 20_000;

  private final Random random = new Random(1);
  private final List<ClusterState> states = new ArrayList<>(List.of(ClusterState.EMPTY));
  private final IdentityHashMap<List<ByteString>, MetadataDelta> encodedDeltas =
      new IdentityHashMap<>();
  private StateHistory history = new StateHistory(Long.MAX_VALUE);
  private ChangeEncoder encoder = new ChangeEncoder(history);

  @Test
  void nodesAtDifferentVersionsShareTheEncodingOfALargeChange() {
    for (int step = 0; step < 60; step++) {
      appendIndices(10);
    }
    List<ClusterState> nodes = new ArrayList<>(states.subList(1, states.size()));
    appendIndices(INDEX_COUNT);
    for (int step = 0; step < 40; step++) {
      appendIndices(500);
    }

    fetchUntilCurrent(nodes);

    int changedCount = 60 * 10 + INDEX_COUNT + 40 * 500;
    assertThat(encodedDeltas.values().stream().mapToInt(MetadataDelta::getIndicesCount).sum())
        .isLessThan(changedCount + nodes.size() * 60 * 10);
  }

  @Test
  void firstResponseReachesTheMinimumVersion() {
    for (int step = 0; step < 12; step++) {
      appendIndices(1_500);
    }

    for (long minVersion = 2; minVersion <= 12; minVersion++) {
      assertThat(fetchChange(states.get(1), minVersion).version())
          .isGreaterThanOrEqualTo(minVersion);
    }
  }

  @Test
  void nodesSeeOnlyCommittedStatesWhileTheHistoryIsTrimmed() {
    history = new StateHistory(4 << 20);
    encoder = new ChangeEncoder(history);
    List<ClusterState> nodes = new ArrayList<>(Collections.nCopies(6, ClusterState.EMPTY));
    for (int step = 0; step < 60; step++) {
      appendIndices(random.nextInt(8) == 0 ? 2_500 : random.nextInt(400));
      int nodeIndex = random.nextInt(1 + random.nextInt(nodes.size()));
      ClusterState node = nodes.get(nodeIndex);
      nodes.set(nodeIndex, fetchChange(node, node.version() + 1));
    }

    fetchUntilCurrent(nodes);

    assertThat(encodedDeltas.values())
        .anyMatch(delta -> delta.getBaseVersion() == 0 && delta.getVersion() > 20);
  }

  private void appendIndices(int count) {
    long version = history.getState().version() + 1;
    var delta = MetadataDelta.newBuilder().setBaseVersion(version - 1).setVersion(version);
    int firstNumber = random.nextInt(INDEX_COUNT);
    for (int offset = 0; offset < count; offset++) {
      int uuid = 1 + (firstNumber + offset) % INDEX_COUNT;
      delta.addIndices(
          IndexInfo.newBuilder()
              .setUuid(uuid)
              .setName("index-" + uuid)
              .putSettings("version", Long.toString(version)));
    }
    history.append(delta.build(), random.nextLong());
    states.add(history.getState());
  }

  private void fetchUntilCurrent(List<ClusterState> nodes) {
    long version = history.getState().version();
    while (nodes.stream().anyMatch(node -> node.version() < version)) {
      nodes.replaceAll(
          node -> node.version() == version ? node : fetchChange(node, node.version() + 1));
    }
  }

  /** Returns the committed state to which the response leads, after checking each new delta. */
  private ClusterState fetchChange(ClusterState known, long minVersion) {
    MetadataDelta delta =
        encodedDeltas.computeIfAbsent(
            encoder.encodeChange(known.version(), minVersion), this::decodeAndCheck);
    assertThat(delta.getBaseVersion()).isIn(0L, known.version());
    assertThat(delta.getVersion()).isGreaterThan(known.version());
    return getState(delta.getVersion());
  }

  private MetadataDelta decodeAndCheck(List<ByteString> parts) {
    assertThat(parts).hasSize(1);
    MetadataDelta delta =
        MetadataCodec.decompress(parts.getFirst(), MetadataDelta.newBuilder()).build();
    assertThat(getState(delta.getBaseVersion()).apply(delta).indices())
        .isEqualTo(getState(delta.getVersion()).indices());
    return delta;
  }

  private ClusterState getState(long version) {
    return states.get(Math.toIntExact(version));
  }
}
