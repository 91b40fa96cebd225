package dev.convoy.server.metadata;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.github.luben.zstd.Zstd;
import com.google.protobuf.ByteString;
import dev.convoy.model.ClusterState;
import dev.convoy.model.CorruptDataException;
import dev.convoy.model.format.UnsupportedFormatException;
import dev.convoy.model.proto.ClusterInfo;
import dev.convoy.model.proto.Command;
import dev.convoy.model.proto.IndexInfo;
import dev.convoy.model.proto.MetadataDelta;
import dev.convoy.model.proto.MetadataEntry;
import dev.convoy.model.proto.Resource;
import dev.convoy.server.metadata.client.ListenerSubscription;
import dev.convoy.server.metadata.client.MessageParts;
import dev.convoy.server.metadata.client.MetadataCodec;
import dev.convoy.server.metadata.raft.StateHistory;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.Base64;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class MetadataSizeTest {

  private final Random random = new Random(1);

  /** Repeated in every index, the mapping would exceed protobuf's limit of 2 GiB. */
  @Test
  void snapshotHoldsEachDistinctMappingOnce() {
    List<String> mappings = List.of(generateText(45_000), generateText(45_000));
    MetadataEntry snapshot = createSnapshot(67_200, mappings);

    ByteString bytes = MetadataCodec.compress(snapshot);
    MetadataEntry decoded = MetadataCodec.decompress(bytes, MetadataEntry.newBuilder()).build();

    assertThat(bytes.size()).isLessThan(1_000_000);
    assertThat(decoded.equals(snapshot)).isTrue();
    assertThat(decoded.getDelta().getIndices(67_199).getMappingJson()).isSameAs(mappings.getLast());
  }

  @Test
  void readsVersionOneAsOneFrameOfPlainProtobuf() {
    MetadataEntry snapshot = createSnapshot(4, List.of(generateText(2_000_000), ""));

    ByteString bytes =
        ByteString.copyFrom(new byte[] {1})
            .concat(ByteString.copyFrom(Zstd.compress(snapshot.toByteArray())));

    assertThat(MetadataCodec.decompress(bytes, MetadataEntry.newBuilder()).build().equals(snapshot))
        .isTrue();
  }

  @Test
  void unknownVersionIsNotCorruption() {
    assertThatThrownBy(
            () ->
                MetadataCodec.decompress(
                    ByteString.copyFrom(new byte[] {3, 0}), MetadataEntry.newBuilder()))
        .isInstanceOf(UnsupportedFormatException.class);
  }

  @Test
  void damagedOrTruncatedFrameNeverDecodesToAnotherState() {
    MetadataEntry snapshot = createSnapshot(6, List.of(generateText(40), generateText(40)));
    byte[] intact = MetadataCodec.compress(snapshot).toByteArray();
    for (int offset = 1; offset < intact.length; offset++) {
      byte[] flipped = intact.clone();
      flipped[offset] ^= (byte) (1 << random.nextInt(Byte.SIZE));
      for (byte[] damaged : List.of(flipped, Arrays.copyOf(intact, offset))) {
        try {
          assertThat(
                  MetadataCodec.decompress(ByteString.copyFrom(damaged), MetadataEntry.newBuilder())
                      .build())
              .as("offset %d of %d bytes", offset, damaged.length)
              .isEqualTo(snapshot);
        } catch (CorruptDataException expected) {
          assertThat(expected).hasMessageContaining("corrupt metadata");
        }
      }
    }
  }

  @Test
  void partsOfAnAbandonedEntryHaveNoEffect() {
    ByteString message =
        MetadataCodec.compress(createSnapshot(1, List.of(generateText(4_000_000))));
    List<ByteString> parts = MessageParts.split(message);
    var receiver = new MessageParts();

    assertThat(receiver.add(MessageParts.split(message).getFirst())).isNull();
    parts.subList(0, parts.size() - 1).forEach(part -> assertThat(receiver.add(part)).isNull());
    var restarted = new MessageParts();
    restarted.setPendingParts(receiver.getPendingParts());

    assertThat(parts).hasSize(3);
    assertThat(message.equals(restarted.add(parts.getLast()))).isTrue();
  }

  @Test
  void historyDropsVersionsWhoseMappingsExceedItsBytes() {
    var history = new StateHistory(1_000_000);
    for (int version = 1; version <= 100; version++) {
      history.append(
          createSnapshot(1, List.of(generateText(100_000))).getDelta().toBuilder()
              .setVersion(version)
              .build(),
          0);
    }

    assertThat(LongStream.rangeClosed(1, 100).filter(history::isRetained).count())
        .isBetween(10L, 12L);
  }

  @Test
  void listenerThatFailedGetsTheChangeAgain() {
    Set<Long> knownUuids = new HashSet<>();
    var failureCount = new AtomicInteger(2);
    var subscription =
        new ListenerSubscription(
            (_, delta) -> {
              if (failureCount.getAndDecrement() > 0) {
                knownUuids.add(1L);
                throw new IllegalStateException("failed after the first index");
              }
              delta.getIndicesList().forEach(index -> knownUuids.add(index.getUuid()));
              delta.getRemovedIndicesList().forEach(knownUuids::remove);
            });
    MetadataDelta creation = createSnapshot(2, List.of("")).getDelta();
    MetadataDelta removal = MetadataDelta.newBuilder().addRemovedIndices(1).build();
    ClusterState state = ClusterState.EMPTY.apply(creation);

    subscription.deliverChange(state, creation);
    subscription.deliverChange(state.apply(removal), removal);
    subscription.retryFailedChange(state.apply(removal));

    assertThat(knownUuids).containsExactly(2L);
  }

  @Test
  void catalogLargerThanARaftEntryIsFollowedAndRestored(@TempDir Path directory) throws Exception {
    try (var home = new InProcessCluster("home", directory, 1);
        var east = new InProcessCluster("east", directory, 1)) {
      for (int number = 0; number < 8; number++) {
        String json =
            "{\"index_patterns\":\"p%d\",\"_meta\":{\"text\":\"%s\"}}"
                .formatted(number, generateText(2_900_000));
        home.execute(
            Command.newBuilder()
                .setPutResource(Resource.newBuilder().setName("t" + number).setJson(json)));
      }

      east.follow(home);
      await().atMost(Duration.ofMinutes(1)).until(() -> countTemplates(east) == 8);
      east.stop(0);
      InProcessCluster.register(east.start(0), 0);

      assertThat(countTemplates(east)).isEqualTo(8);
    }
  }

  private static int countTemplates(InProcessCluster cluster) {
    return cluster.getNode(0).getState().listResources(Resource.Kind.INDEX_TEMPLATE).size();
  }

  private static MetadataEntry createSnapshot(int indexCount, List<String> mappings) {
    MetadataDelta.Builder delta =
        MetadataDelta.newBuilder()
            .setVersion(7)
            .setCluster(ClusterInfo.getDefaultInstance())
            .addRemovedIndices(-1);
    for (int number = 0; number < indexCount; number++) {
      delta.addIndices(
          IndexInfo.newBuilder()
              .setUuid(number + 1)
              .setName("index-" + number)
              .setMappingJson(mappings.get(number % mappings.size())));
    }
    return MetadataEntry.newBuilder().setDelta(delta).setVersionTag(5).build();
  }

  private String generateText(int length) {
    byte[] bytes = new byte[length * 3 / 4];
    random.nextBytes(bytes);
    return Base64.getEncoder().encodeToString(bytes).intern();
  }
}
