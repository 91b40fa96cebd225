package dev.convoy.server.store;

import static dev.convoy.server.store.TestRegion.SHARD;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class DenialBackoffTest {
  private long nowSeconds;
  private final DenialBackoff backoff =
      new DenialBackoff(() -> TimeUnit.SECONDS.toNanos(nowSeconds));
  private final Recovery recovery = new Recovery(SHARD, "home");

  @Test
  void repairsBackOffToOnePerHour() {
    List<Long> reportSeconds = new ArrayList<>();
    for (; nowSeconds < 11_000; nowSeconds++) {
      if (backoff.tryReport(recovery, "repair-" + reportSeconds.size())) {
        reportSeconds.add(nowSeconds);
      }
    }
    assertThat(reportSeconds).containsExactly(0L, 10L, 50L, 210L, 850L, 3_410L, 7_010L, 10_610L);
  }

  @Test
  void unrepairedObjectIsReportedAgain() {
    assertThat(backoff.tryReport(recovery, "first")).isTrue();
    assertThat(backoff.tryReport(recovery, "first")).isTrue();
    assertThat(backoff.tryReport(recovery, "second")).isFalse();
  }

  @Test
  void backoffEndsWithASuccessAndSparesOtherStores() {
    assertThat(backoff.tryReport(recovery, "first")).isTrue();
    assertThat(backoff.tryReport(new Recovery(SHARD, "east"), "second")).isTrue();
    backoff.reset(recovery);
    assertThat(backoff.tryReport(recovery, "second")).isTrue();
  }
}
