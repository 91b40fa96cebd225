package dev.convoy.server.shard;

import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.model.ShardId;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class ActivationWaitersTest {
  private static final ShardId SHARD_ID = new ShardId(1, 0);

  @Test
  void waitsForTheActivationOfItsOwnShard() {
    var waiters = new ActivationWaiters(Duration.ofHours(1));
    assertThat(waiters.waitUntilActive(SHARD_ID, () -> true)).isCompleted();

    var activation = waiters.waitUntilActive(SHARD_ID, () -> false);
    waiters.onActivated(new ShardId(1, 1));
    assertThat(activation).isNotDone();
    waiters.onActivated(SHARD_ID);
    assertThat(activation).isCompleted();
  }

  @Test
  void releasesTheWritesOfAShardThatNeverStarts() {
    assertThat(new ActivationWaiters(Duration.ofMillis(1)).waitUntilActive(SHARD_ID, () -> false))
        .succeedsWithin(Duration.ofMinutes(2));
  }
}
