package dev.convoy.server.reconcile;

import static dev.convoy.model.WriteItem.Type.CREATE;
import static dev.convoy.model.WriteItem.Type.DELETE;
import static dev.convoy.model.WriteItem.Type.INDEX;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.model.GeneratedId;
import dev.convoy.model.WriteResult;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CancellationException;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.apache.lucene.util.IOUtils;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

class TailImportTest {
  private static final int ALL_RECORDS = Integer.MAX_VALUE;

  private final Map<String, String> expectedValues = new HashMap<>();
  private Region home;
  private Region east;
  private Region west;

  @BeforeEach
  void createRegions(@TempDir Path directory) throws IOException {
    home = new Region(directory);
    east = new Region(directory);
    west = new Region(directory);
    home.startTerm(1, 1);
  }

  @AfterEach
  void closeRegions() throws IOException {
    IOUtils.close(home, east, west);
  }

  @Test
  void unforkedLogFastForwardsAndItsWriterContinues() throws IOException {
    home.write(INDEX, "a", "{\"v\":1}");
    promoteEast();
    home.write(INDEX, "b", "{\"v\":2,\"added\":\"text 1\"}");

    east.importTail(home, () -> {});

    assertThat(east.readDigest()).isEqualTo(home.readDigest());
    east.write(INDEX, "b", "{\"v\":30,\"added\":\"text 2\"}");
    assertThat(east.findValue("b")).isEqualTo("30");
  }

  @Test
  void forkedLogKeepsTheNewLeadersWritesAndPreservesConflicts() throws IOException {
    for (String id : List.of("updated", "deleted", "retried", "contested", "revived", "removed")) {
      home.write(INDEX, id, "{\"v\":0}");
    }
    promoteEast();
    for (String id : List.of("updated", "retried", "contested", "removed")) {
      home.write(INDEX, id, "{\"v\":1}");
    }
    home.write(DELETE, "deleted", "");
    home.write(DELETE, "revived", "");
    home.write(CREATE, "mistyped", "{\"w\":\"text\"}");
    east.write(INDEX, "retried", "{\"v\":1}");
    east.write(INDEX, "contested", "{\"v\":2,\"w\":2}");
    east.write(INDEX, "revived", "{\"v\":2}");
    east.write(DELETE, "removed", "");

    east.importTail(home, () -> {});

    expectedValues.putAll(Map.of("updated", "1", "retried", "1", "contested", "2", "revived", "2"));
    assertContents(east);
    assertThat(east.conflicts)
        .map(conflict -> conflict.documentId() + new String(conflict.source(), UTF_8))
        .containsExactly(
            "contested{\"v\":1}", "removed{\"v\":1}", "revived", "mistyped{\"w\":\"text\"}");
  }

  @Test
  void secondSourceDoesNotResurrectADeletedDocument() throws IOException {
    promoteEast();
    home.write(CREATE, "a", "{\"v\":1}");
    west.follow(home, ALL_RECORDS);
    appendDocument(east);
    east.importTail(west, () -> {});
    assertThat(east.findValue("a")).isEqualTo("1");
    east.write(DELETE, "a", "");

    east.importTail(home, () -> {});

    assertContents(east);
  }

  @Test
  void forkedTailCrossesOnceInItsLoggedEncoding() throws IOException {
    writeParcels(home, 0, 100);
    promoteEast();
    long fork = home.index.getAppliedEnd();
    writeParcels(home, 50, 2_000);
    west.follow(home, 1_000);
    writeParcels(east, 1_000, 1_010);
    long tailBytes = home.index.readHistory(fork, Integer.MAX_VALUE).batch().bytes().length;

    // The second source's records use definitions of records that it omits.
    east.importTail(west, () -> {});
    east.importTail(home, () -> {});
    home.follow(east, 0);

    assertThat(east.receivedBytes).isLessThan(tailBytes * 11 / 10);
    assertThat(home.receivedBytes).isLessThan(tailBytes / 10);
    assertThat(east.conflicts).hasSize(10);
    assertThat(home.readDigest()).isEqualTo(east.readDigest());
    assertContents(home);
  }

  /** Home and west hold one history of epoch 1 and east another, as after a restore of home. */
  @ParameterizedTest
  @ValueSource(ints = {3, 7, 12})
  void twoHistoriesOfOneEpochAreMergedOnce(int replacementCount) throws IOException {
    IntStream.range(0, 5).forEach(_ -> appendDocument(home));
    east.follow(home, ALL_RECORDS);
    east.startTerm(1, 1);
    IntStream.range(0, 7).forEach(_ -> appendDocument(east));
    home.startTerm(1, 2);
    home.write(CREATE, "deleted", "{\"v\":1}");
    IntStream.range(1, replacementCount).forEach(_ -> appendDocument(home));
    west.follow(home, ALL_RECORDS);

    east.startTerm(2, 1);
    east.importTail(home, () -> {});
    assertThat(east.findValue("deleted")).isEqualTo("1");
    east.write(DELETE, "deleted", "");
    east.importTail(west, () -> {});

    assertContents(east);
    assertThat(east.conflicts).isEmpty();
  }

  static LongStream listSeeds() {
    return LongStream.range(0, Long.getLong("convoy.reconcile.seeds", 40));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void everyWriteSurvivesRepeatedFailoversExactlyOnce(long seed) throws IOException {
    var random = new Random(seed);
    List<Region> regions = List.of(home, east, west);
    int lastEpoch = 12;
    for (int epoch = 1; epoch < lastEpoch; epoch++) {
      int leaderIndex = random.nextInt(3);
      Region leader = regions.get(leaderIndex);
      for (int term = 1; term <= 3; term++) {
        leader.startTerm(epoch, term);
        runRandomTerm(random, leader, regions.get((leaderIndex + random.nextInt(1, 3)) % 3));
      }
    }

    home.startTerm(lastEpoch, 1);
    home.importTail(east, () -> {});
    home.importTail(west, () -> {});
    for (Region region : regions) {
      region.follow(home, ALL_RECORDS);
      assertContents(region);
      assertThat(region.readDigest()).isEqualTo(home.readDigest());
      assertThat(region.conflicts).isEmpty();
    }
  }

  /** Changes only documents whose latest version the leader holds, so nothing truly conflicts. */
  private void runRandomTerm(Random random, Region leader, Region peer) throws IOException {
    for (String id : List.copyOf(expectedValues.keySet())) {
      String value = expectedValues.get(id);
      if (random.nextInt(12) == 0 && value.equals(leader.findValue(id))) {
        if (random.nextInt(3) == 0) {
          leader.write(DELETE, id, "");
          expectedValues.remove(id);
        } else {
          expectedValues.put(id, Long.toString(Long.parseLong(value) + 1));
          leader.write(INDEX, id, "{\"v\":" + expectedValues.get(id) + "}");
        }
      }
    }
    Runnable writeOrCrash =
        () -> {
          switch (random.nextInt(8)) {
            case 0, 1 -> appendDocument(leader);
            case 2 -> throw new CancellationException();
            default -> {}
          }
        };
    try {
      leader.importTail(peer, writeOrCrash);
      peer.follow(leader, random.nextInt(10));
    } catch (CancellationException crash) {
      // The peer keeps its tail, because the leader has not confirmed it.
    }
  }

  private void promoteEast() throws IOException {
    east.follow(home, ALL_RECORDS);
    east.startTerm(2, 1);
  }

  private void writeParcels(Region leader, int firstNumber, int endNumber) {
    var random = new Random(endNumber);
    for (int number = firstNumber; number < endNumber; number++) {
      String value = Character.toString('a' + number / 100).repeat(5) + random.nextInt(100_000);
      leader.write(INDEX, "parcel-" + number, "{\"v\":\"" + value + "\"}");
      expectedValues.put("parcel-" + number, value);
    }
  }

  private void appendDocument(Region leader) {
    var result = (WriteResult.Success) leader.write(CREATE, null, "{\"v\":0}");
    expectedValues.put(
        new GeneratedId(Region.SHARD_ID, result.epoch(), result.term(), result.seqNo()).toString(),
        "0");
  }

  private void assertContents(Region region) throws IOException {
    assertThat(region.index.getStatistics().documentCount()).isEqualTo(expectedValues.size());
    for (var entry : expectedValues.entrySet()) {
      assertThat(region.findValue(entry.getKey())).as(entry.getKey()).isEqualTo(entry.getValue());
    }
  }
}
