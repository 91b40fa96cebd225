package dev.convoy.system.faults;

import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.cli.emulator.LinkConditions;
import dev.convoy.system.fixture.TestCluster;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

class PackedFollowingTest {
  private static final int BULK_SIZE = 1000;
  private static final int BULK_COUNT = 20;
  private static final int FIELD_COUNT = 40;

  /** A record has 34 bits for each field. */
  private static final long RECORD_BYTES = 34L * FIELD_COUNT * BULK_SIZE * BULK_COUNT / Byte.SIZE;

  @RegisterExtension final TestCluster cluster = new TestCluster(2, 3);

  private final Random random = new Random(1);

  @Test
  void followerCopiesGetPackedRecordsAndSurviveLostConnections() {
    cluster.getClient("home").put("/devices", Map.of("mappings", Map.of("dynamic", false)));
    writeBulk(50);
    cluster.waitUntilConverged("devices");
    long initialFollowingBytes = sumBytes("home", "following");
    long initialReplicationBytes = sumBytes("east", "replication");

    for (int count = 0; count < BULK_COUNT; count++) {
      writeBulk(50);
    }
    cluster.waitUntilConverged("devices");
    assertThat(sumBytes("home", "following") - initialFollowingBytes)
        .isBetween(1L, RECORD_BYTES / 2);
    assertThat(sumBytes("east", "replication") - initialReplicationBytes)
        .as("two backups")
        .isBetween(1L, RECORD_BYTES);

    cluster.getControl().setLink("home", "east", LinkConditions.DEFAULT.withFailRate(0.5));
    cluster.getControl().setLink("east-0", "east", LinkConditions.DEFAULT.withFailRate(0.5));
    for (int count = 0; count < 3 * BULK_COUNT; count++) {
      writeBulk(5000);
    }
    cluster.getControl().setLink("home", "east", LinkConditions.DEFAULT);
    cluster.getControl().setLink("east-0", "east", LinkConditions.DEFAULT);

    cluster.waitUntilConverged("devices");
    assertThat(cluster.getClient("east").get("/devices/_count").required("count").asInt())
        .isEqualTo((1 + 4 * BULK_COUNT) * BULK_SIZE);
  }

  /** All documents of one device have the same values. */
  private void writeBulk(int deviceCount) {
    var body = new StringBuilder();
    for (int count = 0; count < BULK_SIZE; count++) {
      var device = new Random(random.nextInt(deviceCount));
      body.append("{\"create\":{}}\n");
      for (int field = 0; field < FIELD_COUNT; field++) {
        body.append(field == 0 ? "{\"f" : ",\"f").append(field).append("\":");
        body.append(device.nextLong(3_000_000_000L, 9_000_000_000L));
      }
      body.append("}\n");
    }
    assertThat(
            cluster
                .getClient("home")
                .post("/devices/_bulk", body.toString())
                .required("errors")
                .asBoolean())
        .isFalse();
  }

  private long sumBytes(String region, String purpose) {
    return cluster
        .getClient(region)
        .get("/_traffic")
        .required("links")
        .valueStream()
        .filter(link -> link.required("purpose").asString().equals(purpose))
        .mapToLong(link -> link.required("bytes").asLong())
        .sum();
  }
}
