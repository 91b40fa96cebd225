package dev.convoy.server.security;

import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.model.ClusterState;
import dev.convoy.model.Json;
import dev.convoy.model.proto.ClusterInfo;
import dev.convoy.model.proto.MetadataDelta;
import dev.convoy.model.proto.Resource;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class KeyExpiryTest {
  private static final long LIFETIME_MILLIS = 60_000;
  private static final long START_MILLIS = 1_000_000;

  private long nodeMillis = START_MILLIS;
  private long clusterMillis = START_MILLIS;
  private long monotonicMillis = -5;
  private final ClusterInfo.Builder cluster =
      ClusterInfo.newBuilder().setUuid("home").setRunningMillis(500);
  private final KeyExpiry expiry =
      new KeyExpiry(() -> nodeMillis, () -> clusterMillis, () -> monotonicMillis);
  private final String storedJson =
      new Credential(
              "hash",
              Json.MAPPER.createArrayNode(),
              expiry.createExpiration(cluster.build(), Duration.ofMillis(LIFETIME_MILLIS)))
          .formatStoredJson();

  @Test
  void keyExpiresOnTimeAfterAllWallClocksStepBack() {
    deliverKey();
    nodeMillis = 0;
    clusterMillis = 0;
    monotonicMillis += LIFETIME_MILLIS - 1;
    assertThat(isExpired()).isFalse();
    monotonicMillis++;
    deliverKey();
    assertThat(isExpired()).isTrue();
  }

  @Test
  void nodeThatStartsWithASlowClockUsesTheControllersTime() {
    clusterMillis += LIFETIME_MILLIS;
    deliverKey();
    assertThat(isExpired()).isTrue();
  }

  @Test
  void runningTimeOfTheCreatingClusterEndsTheKey() {
    cluster.setRunningMillis(500 + LIFETIME_MILLIS);
    assertThat(isExpired()).isFalse();
    cluster.setRunningMillis(500 + 2 * LIFETIME_MILLIS);
    assertThat(isExpired()).isTrue();
    cluster.setUuid("east");
    assertThat(isExpired()).isFalse();
  }

  @Test
  void fastClockRefusesAKeyOnlyUntilItIsCorrected() {
    nodeMillis += 10 * LIFETIME_MILLIS;
    deliverKey();
    assertThat(isExpired()).isTrue();
    nodeMillis = START_MILLIS;
    assertThat(isExpired()).isFalse();
  }

  private void deliverKey() {
    Resource.Builder resource =
        Resource.newBuilder().setKind(Resource.Kind.CREDENTIAL).setName("key").setJson(storedJson);
    expiry.onStateChanged(
        ClusterState.EMPTY, MetadataDelta.newBuilder().addResources(resource).build());
  }

  private boolean isExpired() {
    return expiry.isExpired(
        "key", Credential.parseStoredJson(storedJson).getExpiration(), cluster.build());
  }
}
