package dev.convoy.server.reconcile;

import static dev.convoy.model.WriteItem.Type.CREATE;
import static dev.convoy.model.WriteItem.Type.DELETE;
import static dev.convoy.model.WriteItem.Type.INDEX;
import static dev.convoy.model.WriteItem.Type.UPDATE;
import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.model.GeneratedId;
import dev.convoy.model.Json;
import dev.convoy.model.WriteResult;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CancellationException;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** Compares the real engine, after chains of failovers and interrupted merges, with one map. */
class RandomMergeTest extends ThreeRegionTestCase {
  private static final int LAST_EPOCH = 12;

  private final Map<String, ObjectNode> expectedDocuments = new HashMap<>();
  private final List<String> ids = new ArrayList<>(List.of("a", "b", "c", "d", "e", "f"));
  private Random random;

  static LongStream listSeeds() {
    return LongStream.range(0, Long.getLong("convoy.reconcile.seeds", 60));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void documentsEqualThoseOfASequentialRun(long seed) throws IOException {
    random = new Random(seed);
    List<Region> regions = List.of(home, east, west);
    regions.forEach(
        region ->
            region.mergeMapping(
                "{\"properties\":{\"o\":{\"type\":\"object\",\"enabled\":false}}}"));
    for (int epoch = 1; epoch < LAST_EPOCH; epoch++) {
      int leaderIndex = random.nextInt(3);
      for (int term = 1; term <= 2; term++) {
        regions.get(leaderIndex).startEpoch(epoch);
        runRandomTerm(
            regions.get(leaderIndex), regions.get((leaderIndex + random.nextInt(1, 3)) % 3));
      }
    }
    home.startEpoch(LAST_EPOCH);
    home.faultInjector = () -> {};
    home.importTail(east);
    home.importTail(west);

    for (Region region : regions) {
      region.follow(home, ALL_RECORDS);
      assertThat(region.readDigest()).isEqualTo(home.readDigest());
      assertThat(region.index.getStatistics().documentCount()).isEqualTo(expectedDocuments.size());
      for (String id : ids) {
        String source = region.findSource(id);
        assertThat(source == null ? null : Json.MAPPER.readTree(source.replace('\'', '"')))
            .as(id)
            .isEqualTo(expectedDocuments.get(id));
      }
    }
  }

  private void runRandomTerm(Region leader, Region peer) throws IOException {
    leader.faultInjector =
        () -> {
          // The merge must also see the writes that the index has not applied.
          leader.delaysApply = random.nextBoolean();
          IntStream.range(0, random.nextInt(6)).forEach(_ -> writeRandomOperation(leader));
          leader.delaysApply = false;
          if (random.nextInt(3) == 0) {
            throw new CancellationException();
          }
        };
    try {
      leader.importTail(peer);
      peer.follow(leader, random.nextInt(10));
    } catch (CancellationException crash) {
      // The peer keeps its tail, because the leader has not confirmed it.
    }
    leader.applyPrepared();
    if (random.nextInt(6) == 0) {
      leader.index.forceMerge(2);
    }
  }

  private void writeRandomOperation(Region leader) {
    String id = ids.get(random.nextInt(ids.size()));
    ObjectNode content = Json.MAPPER.createObjectNode().set("o", createRandomObject(2));
    switch (random.nextInt(12)) {
      case 0 -> {
        var result = (WriteResult.Success) leader.write(CREATE, null, content.toString());
        ids.add(
            new GeneratedId(leader.shardId, result.epoch(), result.term(), result.seqNo())
                .toString());
        expectedDocuments.put(ids.getLast(), content);
      }
      case 1 -> {
        leader.write(INDEX, id, content.toString());
        expectedDocuments.put(id, content);
      }
      case 2 -> {
        leader.write(DELETE, id, "");
        expectedDocuments.remove(id);
      }
      default -> {
        leader.write(UPDATE, id, "{'doc_as_upsert':true,'doc':" + content + "}");
        applyPatch(
            expectedDocuments.computeIfAbsent(id, _ -> Json.MAPPER.createObjectNode()), content);
      }
    }
  }

  /** Few names and values, so that updates overlap, change a value's kind, or change nothing. */
  private ObjectNode createRandomObject(int depth) {
    ObjectNode object = Json.MAPPER.createObjectNode();
    for (int count = random.nextInt(3); count > 0; count--) {
      String name = "f" + random.nextInt(3);
      if (depth > 0 && random.nextBoolean()) {
        object.set(name, createRandomObject(depth - 1));
      } else {
        object.put(name, random.nextInt(2));
      }
    }
    return object;
  }

  private static void applyPatch(ObjectNode target, JsonNode patch) {
    for (var member : patch.properties()) {
      if (member.getValue().isObject() && target.get(member.getKey()) instanceof ObjectNode child) {
        applyPatch(child, member.getValue());
      } else {
        target.set(member.getKey(), member.getValue());
      }
    }
  }
}
