package dev.convoy.system.load;

import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.cli.local.LocalCluster;
import dev.convoy.model.Json;
import dev.convoy.system.fixture.ShardCopy;
import dev.convoy.system.fixture.TestCluster;
import dev.convoy.system.history.FinalState;
import dev.convoy.system.history.FinalState.Copy;
import dev.convoy.system.history.FinalState.Document;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicReference;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** Reads every document of every copy, because equal checkpoints do not prove equal contents. */
record FinalStateReader(TestCluster cluster, String leaderRegion) {
  private static final int PAGE_SIZE = 5000;

  /** Starts over if a request fails, because rebalancing may move a copy that was listed. */
  FinalState readFinalState() {
    AtomicReference<FinalState> state = new AtomicReference<>();
    TestCluster.waitUntilAsserted(() -> state.set(readAllCopies()));
    LocalCluster control = cluster.getControl();
    assertThat(control.readManifest().listNodes())
        .as("no node has crashed")
        .allMatch(control::isRunning);
    return state.get();
  }

  private FinalState readAllCopies() {
    List<Copy> leaderCopies = new ArrayList<>();
    List<Copy> otherCopies = new ArrayList<>();
    // The list of copies omits unreachable nodes; green health shows that none is missing.
    cluster.listRegions().forEach(cluster::waitUntilGreen);
    cluster.waitUntilConverged("*");
    List<String> leaderNodes = cluster.listNodes(leaderRegion);
    for (ShardCopy copy : cluster.waitUntilConverged(RecordedLoad.STREAM_PATTERN)) {
      boolean isLeader = copy.isPrimary() && leaderNodes.contains(copy.node());
      (isLeader ? leaderCopies : otherCopies).add(readCopy(copy));
    }
    Map<String, List<String>> backingIndices =
        StreamReader.fetchBackingIndices(cluster.getClient(leaderRegion));
    for (String region : cluster.listRegions()) {
      assertThat(StreamReader.fetchBackingIndices(cluster.getClient(region)))
          .as("streams in %s", region)
          .isEqualTo(backingIndices);
    }
    long counterValue = new CounterClient(cluster.getClient(leaderRegion)).readValue();
    return new FinalState(backingIndices, leaderCopies, otherCopies, counterValue, readRegisters());
  }

  private Map<String, Map<String, String>> readRegisters() {
    Map<String, Map<String, String>> valuesByNode = new TreeMap<>();
    for (String region : cluster.listRegions()) {
      for (String node : cluster.listCopyNodes(region, RegisterClients.INDEX + "*")) {
        String path =
            "/%s/_search?size=10000&preference=_only_nodes:%s"
                .formatted(RegisterClients.INDEX, node);
        Map<String, String> values = new TreeMap<>();
        for (JsonNode hit : cluster.getClient(node).get(path).requiredAt("/hits/hits")) {
          String value = hit.requiredAt("/_source/value").asString();
          values.merge(hit.required("_id").asString(), value, String::concat);
        }
        valuesByNode.put(node, values);
      }
    }
    return valuesByNode;
  }

  private Copy readCopy(ShardCopy copy) {
    String path = "/" + copy.index() + "/_search?preference=_only_nodes:" + copy.node();
    ObjectNode request = Json.MAPPER.createObjectNode();
    request.put("size", PAGE_SIZE).put("seq_no_primary_term", true);
    request.putArray("sort").add("_seq_no");
    List<Document> documents = new ArrayList<>();
    JsonNode hits;
    do {
      hits = cluster.getClient(copy.node()).post(path, request).requiredAt("/hits/hits");
      for (JsonNode hit : hits) {
        documents.add(
            new Document(
                hit.requiredAt("/_source/event").asLong(),
                EventWriter.parsePosition(hit),
                hit.required("_primary_term").asLong(),
                hit.required("_source").toString()));
        request.set("search_after", hit.required("sort"));
      }
    } while (hits.size() == PAGE_SIZE);
    return new Copy(copy.node(), copy.index(), documents);
  }
}
