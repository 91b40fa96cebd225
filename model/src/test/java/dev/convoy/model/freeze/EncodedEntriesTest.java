package dev.convoy.model.freeze;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Message;
import dev.convoy.model.ClusterState;
import dev.convoy.model.ShardId;
import dev.convoy.model.ShardTable;
import dev.convoy.model.proto.IndexInfo;
import dev.convoy.model.proto.MetadataDelta;
import dev.convoy.model.proto.ShardPlacement;
import java.lang.management.ManagementFactory;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;

class EncodedEntriesTest {
  private static final ShardId SHARD_ID = new ShardId(-7, 0);
  private static final String HASH = "0123456789abcdef".repeat(4);
  private static final List<String> TEXTS =
      List.of(
          "",
          "é",
          HASH,
          "f" + HASH,
          "A" + HASH.substring(1),
          SHARD_ID + "/",
          "cluster/" + SHARD_ID + "/12-" + HASH,
          "cluster/" + new ShardId(-7, 1) + "/12-" + HASH);
  private static final long[] NUMBERS = {0, 1, -1, Long.MIN_VALUE, Long.MAX_VALUE, 1L << 40};

  private final SplittableRandom random = new SplittableRandom(1);

  @Test
  void everyFieldOfARandomEntrySurvivesTheEncoding() {
    for (int count = 0; count < 2_000; count++) {
      IndexInfo index =
          fillFields(IndexInfo.newBuilder())
              .clearUnconfirmedShards()
              .setFreezeId(random.nextLong() | 1)
              .build();
      ShardPlacement placement =
          fillFields(ShardPlacement.newBuilder()).setKey(SHARD_ID.toKey()).build();

      assertThat(new IndexSlot(index).getIndex(index.getFollow(), false)).isEqualTo(index);
      assertThat(new ShardSlot(placement, true).getPlacement(-7, 0, false)).isEqualTo(placement);
    }
  }

  @Test
  void placementsShareAnOutlineOnceTheirIndicesFreeze() {
    MetadataDelta.Builder created = MetadataDelta.newBuilder();
    MetadataDelta.Builder frozen = MetadataDelta.newBuilder();
    for (long uuid = 1; uuid <= 3; uuid++) {
      IndexInfo.Builder index =
          created.addIndicesBuilder().setUuid(uuid).setName("index-" + uuid).setShardCount(1);
      frozen.addIndices(index.clone().setFreezeId(uuid).setCreatedMillis(uuid));
      created
          .addShardsBuilder()
          .setKey(new ShardId(uuid, 0).toKey())
          .setTerm(uuid)
          .setPrimary(uuid == 2 ? "second" : "first");
    }

    ClusterState state = ClusterState.EMPTY.apply(created.build()).apply(frozen.build());

    assertThat(state.shardTable().getOutlineCounts())
        .isEqualTo(Map.of(createOutline("first"), 2, createOutline("second"), 1));
    assertThat(state.shardTable().selectByOutline(shard -> shard.getPrimary().equals("first")))
        .containsExactly(created.getShards(0), created.getShards(2));
    assertThat(state.indexTable().findOutline(1)).isSameAs(state.indexTable().findOutline(2));
    assertThat(state.indices().get(1L)).isSameAs(state.indicesByName().get("index-1"));
    assertThat(
            state
                .apply(
                    MetadataDelta.newBuilder().addRemovedShards(new ShardId(2, 0).toKey()).build())
                .shardTable()
                .getOutlineCounts())
        .containsOnlyKeys(createOutline("first"));
  }

  @Test
  void selectionSkipsTheFrozenIndicesUnlessAnOutlineMatches() {
    MetadataDelta.Builder delta = MetadataDelta.newBuilder();
    for (long uuid = 1; uuid <= 1_000; uuid++) {
      delta
          .addIndicesBuilder()
          .setUuid(uuid)
          .setName("index-" + (2_000 - uuid))
          .setStream(uuid <= 3 ? "few" : "many")
          .setFreezeId(uuid <= 2 ? 0 : uuid);
    }
    ClusterState state = ClusterState.EMPTY.apply(delta.build());
    Predicate<IndexInfo> isSelected = index -> index.getStream().equals("few");
    assertThat(state.indexTable().selectByOutline(isSelected).map(IndexInfo::getUuid))
        .containsExactly(3L, 2L, 1L);

    IndexTable table =
        state.apply(MetadataDelta.newBuilder().addRemovedIndices(3).build()).indexTable();
    assertThat(table.getFrozenOutlines()).extracting(IndexInfo::getStream).containsExactly("many");
    assertThat(table.selectByOutline(isSelected).map(IndexInfo::getUuid)).containsExactly(2L, 1L);

    assertThat(measureAllocatedBytes(() -> table.selectByOutline(isSelected).forEach(_ -> {})))
        .isLessThan(8L * table.getByUuid().size());
  }

  @Test
  void selectionOfUnfrozenPlacementsSkipsTheFrozenOnes() {
    MetadataDelta.Builder delta = MetadataDelta.newBuilder();
    for (long uuid = 1; uuid <= 1_000; uuid++) {
      delta
          .addIndicesBuilder()
          .setUuid(uuid)
          .setName("index-" + uuid)
          .setFreezeId(uuid <= 3 ? 0 : uuid);
      delta
          .addShardsBuilder()
          .setKey(new ShardId(uuid, 0).toKey())
          .setPrimary(uuid <= 3 ? "few" : "many");
    }
    ShardTable table = ClusterState.EMPTY.apply(delta.build()).shardTable();
    Predicate<ShardPlacement> isSelected = shard -> shard.getPrimary().equals("few");

    assertThat(table.selectByOutline(isSelected)).isEqualTo(delta.getShardsList().subList(0, 3));
    assertThat(measureAllocatedBytes(() -> table.selectByOutline(isSelected)))
        .isLessThan(8L * delta.getShardsCount());
  }

  /** The first run also allocates for loading classes. */
  private static long measureAllocatedBytes(Runnable task) {
    var threads = (com.sun.management.ThreadMXBean) ManagementFactory.getThreadMXBean();
    long minBytes = Long.MAX_VALUE;
    for (int run = 0; run < 3; run++) {
      long startBytes = threads.getCurrentThreadAllocatedBytes();
      task.run();
      minBytes = Math.min(minBytes, threads.getCurrentThreadAllocatedBytes() - startBytes);
    }
    return minBytes;
  }

  private static ShardPlacement createOutline(String primary) {
    return ShardPlacement.newBuilder().setPrimary(primary).build();
  }

  private <B extends Message.Builder> B fillFields(B builder) {
    for (FieldDescriptor field : builder.getDescriptorForType().getFields()) {
      for (int count = random.nextInt(3); count > 0; count--) {
        if (field.isRepeated()) {
          builder.addRepeatedField(field, sampleValue(builder, field));
        } else {
          builder.setField(field, sampleValue(builder, field));
        }
      }
    }
    return builder;
  }

  private Object sampleValue(Message.Builder parent, FieldDescriptor field) {
    long number = NUMBERS[random.nextInt(NUMBERS.length)];
    String text = TEXTS.get(random.nextInt(TEXTS.size()));
    return switch (field.getJavaType()) {
      case INT -> Integer.valueOf((int) number);
      case LONG -> Long.valueOf(number);
      case BOOLEAN -> random.nextBoolean();
      case STRING -> text;
      case BYTE_STRING -> ByteString.copyFromUtf8(text);
      case MESSAGE -> fillFields(parent.newBuilderForField(field)).build();
      case FLOAT, DOUBLE, ENUM -> field.getDefaultValue();
    };
  }
}
