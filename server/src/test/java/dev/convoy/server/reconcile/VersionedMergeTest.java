package dev.convoy.server.reconcile;

import static dev.convoy.model.WriteItem.Type.DELETE;
import static dev.convoy.model.WriteItem.Type.INDEX;
import static dev.convoy.model.WriteItem.Type.UPDATE;
import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.model.ExternalVersion;
import dev.convoy.model.Json;
import dev.convoy.model.WriteItem;
import dev.convoy.model.WriteResult;
import dev.convoy.model.merge.RecordSnapshot;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.node.ObjectNode;

/** Joins of external versions on the real engine, whose fold has to find the operations. */
class VersionedMergeTest extends ThreeRegionTestCase {
  private static final int ID_COUNT = 12;

  /** An acknowledged write. {@code external} is null if it has no external version. */
  private record Write(
      String id,
      int epoch,
      WriteItem.Type type,
      String field,
      int value,
      ExternalVersion external,
      WriteResult.Success result) {}

  @BeforeEach
  void startLeaders() {
    startEpoch(home, 1);
    startEpoch(east, 2);
    startEpoch(west, 3);
  }

  @Test
  void noopRefusesNeitherTheNextVersionNorARepetition() throws IOException {
    for (String id : List.of("next", "repeated")) {
      home.writeVersioned(INDEX, id, "{'v':4}", new ExternalVersion(4, true));
      home.write(UPDATE, id, "{'doc':{'v':4}}");
    }
    east.writeVersioned(INDEX, "next", "{'v':5}", new ExternalVersion(5, false));
    east.writeVersioned(INDEX, "repeated", "{'v':40}", new ExternalVersion(4, true));

    east.importTail(home);

    assertThat(east.findSource("next")).isEqualTo("{'v':5}");
    assertThat(east.findSource("repeated")).isEqualTo("{'v':40}");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void versionOfADisplacedPutRefusesItsRedeliveryInEveryRegion(boolean isCompacted)
      throws IOException {
    var version = new ExternalVersion(50, false);
    home.writeVersioned(INDEX, "a", "{}", version);
    home.write(INDEX, "a", "{'user':1}");
    east.write(INDEX, "a", "{'user':2}");
    west.follow(east, ALL_RECORDS);
    startEpoch(west, 3);
    west.write(INDEX, "b", "{}");

    east.importTail(home);
    compactLogIf(isCompacted, east);
    west.importTail(east);
    west.write(INDEX, "a", "{'user':3}");
    compactLogIf(isCompacted, west);

    for (Region region : List.of(east, west)) {
      assertThat(region.writeVersioned(INDEX, "a", "{}", version))
          .isInstanceOf(WriteResult.Failure.class);
    }
  }

  @Test
  void highestVersionOfATailOutlastsLowerOnesOfManyBranches() throws IOException {
    home.writeVersioned(INDEX, "a", "{'v':100}", new ExternalVersion(100, false));
    for (int epoch = 2; epoch < 10; epoch++) {
      startEpoch(east, epoch);
      east.writeVersioned(
          INDEX, "a", "{'v':%d}".formatted(epoch), new ExternalVersion(epoch, false));
    }

    east.importTail(home);

    assertThat(east.findSource("a")).isEqualTo("{'v':100}");
  }

  /** The result is that of the order in which the tail comes last. */
  @Test
  void tailThatArrivesAfterTheErasureOfReplacedValuesKeepsItsHigherVersion() throws IOException {
    home.writeVersioned(INDEX, "a", "{'v':10}", new ExternalVersion(10, false));
    east.write(INDEX, "a", "{'user':1}");
    east.writeVersioned(INDEX, "a", "{'v':5}", new ExternalVersion(5, false));
    compactLogIf(true, east);

    east.importTail(home);

    assertThat(east.findSource("a")).isEqualTo("{'v':10}");
  }

  @Test
  void refusedPutStaysRefusedWhenItsHolderIsJoinedAgainAfterACompaction() throws IOException {
    home.writeVersioned(INDEX, "a", "{'v':5}", new ExternalVersion(5, false));
    home.write(UPDATE, "a", "{'doc':{'home':1}}");
    east.writeVersioned(INDEX, "a", "{'v':6}", new ExternalVersion(6, false));
    east.write(UPDATE, "a", "{'doc':{'east':1}}");
    west.importTail(home);
    west.importTail(east);
    compactLogIf(true, west);
    east.write(UPDATE, "a", "{'doc':{'east':2}}");

    west.importTail(east);

    assertThat(west.findSource("a")).isEqualTo("{'v':5,'home':1,'east':2}");
    assertThat(west.listConflicts()).contains("a{'v':6,'east':1}");
  }

  @Test
  void replacedValuesOfATailAreGarbageAndRestorable() throws IOException {
    home.writeVersioned(INDEX, "a", "{'v':10}", new ExternalVersion(10, false));
    east.write(INDEX, "a", "{'user':1}");
    assertThat(holdsRestorableValues(east)).isFalse();
    east.writeVersioned(DELETE, "a", "", new ExternalVersion(5, false));
    west.write(INDEX, "b", "{}");
    west.importTail(east);
    assertThat(west.findSource("a")).isNull();
    assertThat(west.index.getCompactionStatus().garbageCount()).isPositive();
    assertThat(holdsRestorableValues(east)).isTrue();
    assertThat(holdsRestorableValues(west)).isTrue();

    west.importTail(home);

    assertThat(west.findSource("a")).isEqualTo("{'user':1}");
    assertThat(west.listConflicts()).containsExactly("a{'v':10}");
  }

  @Test
  void valueHasAConflictEntryIfTheDeleteAfterItIsRefused() throws IOException {
    home.writeVersioned(INDEX, "a", "{'v':7}", new ExternalVersion(7, false));
    home.write(UPDATE, "a", "{'doc':{'note':1}}");
    east.writeVersioned(DELETE, "a", "", new ExternalVersion(3, false));
    east.write(INDEX, "a", "{'user':1}");

    east.importTail(home);

    assertThat(east.listConflicts()).containsExactly("a{'v':7,'note':1}");
    assertThat(east.findOrigins("a").lastDelete().seqNo()).isNegative();
  }

  @Test
  void overwrittenUpdateOfOneTailRefusesTheVersionOfAnother() throws IOException {
    for (int value = 1; value <= 3; value++) {
      String update = "{'doc_as_upsert':true,'doc':{'note':%d}}".formatted(value);
      home.write(UPDATE, "a", update);
      west.write(UPDATE, "a", update);
    }
    east.writeVersioned(INDEX, "a", "{'v':2}", new ExternalVersion(2, false));

    west.importTail(home);
    west.importTail(east);

    assertThat(west.findSource("a")).isEqualTo("{'note':3}");
    assertThat(west.listConflicts()).contains("a{'v':2}");
  }

  @Test
  void replacedVersionReturnsIfAThirdLeadersUpdateRefusesItsSuccessor() throws IOException {
    home.writeVersioned(INDEX, "a", "{'v':1}", new ExternalVersion(1, false));
    east.write(UPDATE, "a", "{'doc_as_upsert':true,'doc':{'note':1}}");
    east.write(UPDATE, "a", "{'doc':{'note':2}}");
    west.writeVersioned(INDEX, "a", "{'v':2}", new ExternalVersion(2, false));
    west.awaitFormerLeader(2, east);

    west.importTail(home);
    west.importTail(east);

    assertThat(west.findSource("a")).isEqualTo("{'v':1,'note':2}");
    assertThat(west.listConflicts()).containsExactly("a{'v':2}");
  }

  static LongStream listSeeds() {
    return LongStream.range(0, Long.getLong("convoy.reconcile.seeds", 60));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void documentsEqualTheReplayInOriginOrder(long seed) throws IOException {
    var random = new Random(seed);
    List<Region> regions = List.of(home, east, west);
    var writes = new ArrayList<Write>();
    int lastEpoch = 10;
    for (int epoch = 4; epoch <= lastEpoch; epoch++) {
      int position = epoch == lastEpoch ? 0 : random.nextInt(3);
      Region leader = regions.get(position);
      startEpoch(leader, epoch);
      leader.awaitFormerLeader(1, null);
      for (int peer = 1; peer <= 2; peer++) {
        leader.delaysApply = random.nextBoolean();
        for (int count = random.nextInt(3 * ID_COUNT); count > 0; count--) {
          writeRandomRequest(random, leader, epoch, writes);
        }
        leader.delaysApply = false;
        if (epoch == lastEpoch || random.nextInt(3) == 0) {
          leader.importTail(regions.get((position + peer) % 3));
        }
        leader.applyPrepared();
      }
    }

    for (int id = 0; id < ID_COUNT; id++) {
      String name = "id-" + id;
      List<Write> ofId = writes.stream().filter(write -> write.id.equals(name)).toList();
      String source = home.findSource(name);
      assertThat(source == null ? null : Json.MAPPER.readTree(source.replace('\'', '"')))
          .as("%s", ofId)
          .isEqualTo(replayWrites(ofId));
    }
  }

  /** Versions rise with the epoch, and overlap. Each fourth one is a delete's. */
  private static void writeRandomRequest(
      Random random, Region leader, int epoch, List<Write> writes) {
    String id = "id-" + random.nextInt(ID_COUNT);
    String field = random.nextBoolean() ? "a" : "b";
    int value = random.nextInt(3) == 0 ? 0 : writes.size();
    String source = "{'%s':%d}".formatted(field, value);
    ExternalVersion external = null;
    WriteItem.Type type = List.of(INDEX, DELETE, UPDATE, UPDATE, UPDATE).get(random.nextInt(5));
    WriteResult result;
    if (random.nextInt(3) > 0) {
      external = new ExternalVersion(epoch - 4 + random.nextInt(6), random.nextBoolean());
      type = external.value() % 4 == 0 ? DELETE : INDEX;
      result = leader.writeVersioned(type, id, source, external);
    } else {
      result =
          leader.write(
              type, id, type == UPDATE ? "{'doc_as_upsert':true,'doc':" + source + "}" : source);
    }
    if (result instanceof WriteResult.Success success) {
      writes.add(new Write(id, epoch, type, field, value, external, success));
    }
  }

  private static ObjectNode replayWrites(List<Write> writes) {
    ObjectNode document = null;
    for (int position = 0; position < writes.size(); position++) {
      Write write = writes.get(position);
      if (write.external == null || !isRefused(write, writes.subList(0, position))) {
        document =
            write.type == UPDATE && document != null ? document : Json.MAPPER.createObjectNode();
        document = write.type == DELETE ? null : document.put(write.field, write.value);
      }
    }
    return document;
  }

  private static boolean isRefused(Write write, List<Write> earlier) {
    return earlier.stream().anyMatch(other -> !write.external.replaces(other.result.version()))
        || earlier.stream()
            .dropWhile(
                other ->
                    other.external == null
                        || other.type != INDEX
                        || other.external.value() != write.external.value())
            .filter(
                other ->
                    other.external == null && other.result.outcome() != WriteResult.Outcome.NOOP)
            .anyMatch(other -> other.type != UPDATE || other.epoch != write.epoch);
  }

  private static void startEpoch(Region region, int epoch) {
    region.startEpoch(epoch);
    region.enableCapabilities();
  }

  private static boolean holdsRestorableValues(Region region) throws IOException {
    try (RecordSnapshot records = region.index.acquireRecords()) {
      return records.holdsRestorableValues(Long.MAX_VALUE);
    }
  }

  private static void compactLogIf(boolean isCompacted, Region region) throws IOException {
    if (isCompacted) {
      region.logReset();
      region.compactLog();
    }
  }
}
