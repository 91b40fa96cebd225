package dev.convoy.server.shard;

import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.index.CompactionSpec;
import dev.convoy.model.CompactionStatus;
import dev.convoy.model.ConvoyException;
import dev.convoy.model.ShardId;
import dev.convoy.model.proto.FollowInfo;
import dev.convoy.model.proto.IndexInfo;
import dev.convoy.server.store.CommitStore;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;

final class LeaderSealLookupTest {
  private static final CompactionSpec.ReferenceFile LEADER_FILE = file -> file.endsWith("equal");

  private final LeaderSealLookup lookup = new LeaderSealLookup(new ShardId(1, 0));
  private IndexInfo index =
      IndexInfo.newBuilder()
          .setStream("events")
          .setFollow(FollowInfo.newBuilder().setRemoteCluster("home"))
          .build();
  private CompactionStatus status = new CompactionStatus(0, 100_001, 100_000, 0, 0, 0, 0);
  private Supplier<List<CompactionSpec.ReferenceFile>> leaderFiles = List::of;
  private int requestCount;
  private long nowNanos = -5;

  @Test
  void followerWaitsForTheLeadersFile() throws IOException {
    nowNanos += findLeaderFile(false).delay().toNanos();
    assertThat(requestCount).isZero();
    nowNanos += findLeaderFile(false).delay().toNanos();
    leaderFiles = () -> List.of(LEADER_FILE);

    LeaderSealLookup.Result result = findLeaderFile(false);

    assertThat(result.delay()).isZero();
    assertThat(result.file().hasSameBytes(Path.of("equal"))).isTrue();
    assertThat(result.file().hasSameBytes(Path.of("other"))).isFalse();
    assertThat(requestCount).isEqualTo(2);
  }

  @Test
  void leaderThatNeverSealsDelaysTheFollowerForABoundedTime() {
    LeaderSealLookup.Result result = findLeaderFile(false);
    for (int round = 0; round < 4; round++) {
      nowNanos += result.delay().toNanos();
      result = findLeaderFile(false);
    }
    assertThat(result).isEqualTo(LeaderSealLookup.Result.NO_DIGEST);
  }

  @Test
  void unreachableLeaderEndsTheWait() {
    leaderFiles =
        () -> {
          throw ConvoyException.shardUnavailable("no primary is known");
        };
    nowNanos += findLeaderFile(false).delay().toNanos();
    assertThat(findLeaderFile(false)).isEqualTo(LeaderSealLookup.Result.NO_DIGEST);
  }

  @Test
  void forcedCompactionErasureAndPromotionAreNotDeferred() {
    assertThat(findLeaderFile(true)).isEqualTo(LeaderSealLookup.Result.NO_DIGEST);
    CompactionStatus withoutGarbage = status;
    status = new CompactionStatus(0, 100_001, 100_000, 1, 5, 0, 0);
    assertThat(findLeaderFile(false)).isEqualTo(LeaderSealLookup.Result.NO_DIGEST);
    status = withoutGarbage;
    index = index.toBuilder().clearFollow().build();
    assertThat(findLeaderFile(false)).isEqualTo(LeaderSealLookup.Result.NO_DIGEST);
  }

  private LeaderSealLookup.Result findLeaderFile(boolean isForced) {
    var store =
        (CommitStore)
            Proxy.newProxyInstance(
                getClass().getClassLoader(),
                new Class<?>[] {CommitStore.class},
                (_, _, _) -> {
                  requestCount++;
                  return leaderFiles.get();
                });
    return lookup.findLeaderFile(store, index, status, 100_001, isForced, nowNanos);
  }
}
