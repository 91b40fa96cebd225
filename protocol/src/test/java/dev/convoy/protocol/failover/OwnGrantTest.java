package dev.convoy.protocol.failover;

import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.model.proto.ClusterInfo;
import dev.convoy.model.proto.FailoverMessage;
import java.time.Duration;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class OwnGrantTest {
  /** A controller below level 4 waits only 5 s after a boot. */
  @ParameterizedTest
  @CsvSource({"3, 5", "4, 8"})
  void readLeaseFollowsTheGrantorsFeatureLevel(int featureLevel, int expectedSeconds) {
    ClusterInfo grantor = ClusterInfo.newBuilder().setFeatureLevel(featureLevel).build();

    assertThat(
            OwnGrant.describeGrant(grantor, FailoverMessage.getDefaultInstance())
                .getDurationNanos())
        .isEqualTo(Duration.ofSeconds(expectedSeconds).toNanos());
  }
}
