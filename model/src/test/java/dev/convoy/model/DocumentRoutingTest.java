package dev.convoy.model;

import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.model.proto.IndexInfo;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class DocumentRoutingTest {
  private static final IndexInfo INDEX =
      IndexInfo.newBuilder().setUuid(9).setShardCount(31).build();

  @Test
  void spreadsSequentialIdsEvenly() {
    Map<ShardId, Long> counts =
        IntStream.range(0, 31_000)
            .mapToObj(i -> "event-" + i)
            .collect(
                Collectors.groupingBy(
                    id -> DocumentRouting.selectShard(INDEX, id), Collectors.counting()));
    assertThat(counts.values()).hasSize(31).allMatch(count -> count > 850 && count < 1150);
  }

  @Test
  void routesAGeneratedIdToItsOrigin() {
    for (int shard = 0; shard < INDEX.getShardCount(); shard++) {
      var id = new GeneratedId(new ShardId(9, shard), 1, 2, 3);
      assertThat(DocumentRouting.selectShard(INDEX, id.toString())).isEqualTo(id.shardId());
    }
  }
}
