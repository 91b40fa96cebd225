package dev.convoy.server.shard;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class UploadPolicyTest {
  private final UploadPolicy policy = new UploadPolicy();

  @Test
  void shardWithOneEventPerMinuteUploadsFourTimesPerHourAndOnceAfterItsLastEvent() {
    List<Integer> uploadMinutes = new ArrayList<>();
    long storedEnd = 0;
    for (int minute = 0; minute < 120; minute++) {
      long flushedEnd = Math.min(minute + 1, 50);
      long nowNanos = TimeUnit.MINUTES.toNanos(minute);
      if (policy.isUploadDue(storedEnd, flushedEnd, true, nowNanos)) {
        policy.recordIdleUpload(nowNanos);
        storedEnd = flushedEnd;
        uploadMinutes.add(minute);
      }
    }
    assertThat(uploadMinutes).containsExactly(0, 15, 30, 45, 60);
  }

  @Test
  void largeAndRequestedUploadsDoNotWaitForTheInterval() {
    policy.recordIdleUpload(0);
    assertThat(policy.isUploadDue(1, 2, true, 1)).isFalse();
    assertThat(policy.isUploadDue(1, 100_001, true, 1)).isTrue();
    policy.requestUpload(2);
    assertThat(policy.isUploadDue(1, 2, false, 1)).isTrue();
  }
}
