package dev.convoy.index.search;

import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.index.ShardSnapshot;
import dev.convoy.index.search.common.IdleCores;
import dev.convoy.index.search.common.SearchBudget;
import dev.convoy.index.search.common.SearchCache;
import dev.convoy.index.search.common.SearchResources;
import dev.convoy.index.write.InMemoryShard;
import dev.convoy.model.Json;
import dev.convoy.model.MemoryBudget;
import dev.convoy.model.WriteItem;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

final class CompositeMemoryTest {
  private static final int SHIPMENT_COUNT = 1_000_000;
  private static final int BATCH_SIZE = 10_000;

  /** Every fifth shipment gets a second event, in a later segment or in the tail. */
  private static final int EVENT_COUNT = SHIPMENT_COUNT + SHIPMENT_COUNT / 5;

  /** The keys of all shipments alone would take more. */
  private static final long HEAP_BYTES = 12 << 20;

  @Test
  void latestEventsOfAMillionShipmentsArePagedInASmallHeap(@TempDir Path directory)
      throws IOException {
    var resources =
        new SearchResources(
            new MemoryBudget("searches", HEAP_BYTES), new SearchCache(0), IdleCores.NONE, () -> {});
    try (SearchableShard shard = SearchableShard.open(directory)) {
      writeEvents(shard);
      int shipment = 0;
      for (JsonNode page = readPage(shard, "", resources);
          page.has("after_key");
          page = readPage(shard, ",'after':" + page.get("after_key"), resources)) {
        for (JsonNode bucket : page.get("buckets")) {
          assertThat(
                  bucket.at("/key/id").asString() + " " + bucket.at("/latest/top/0/metrics/count"))
              .isEqualTo(formatShipment(shipment) + (shipment % 5 == 0 ? " 2" : " 1"));
          shipment++;
        }
      }
      assertThat(shipment).isEqualTo(SHIPMENT_COUNT);
    }
  }

  private static void writeEvents(SearchableShard shard) throws IOException {
    for (int start = 0; start < EVENT_COUNT; start += BATCH_SIZE) {
      if (start > 0 && start % (7 * BATCH_SIZE) == 0) {
        shard.engine().flush();
      }
      shard.writeItems(
          IntStream.range(start, start + BATCH_SIZE)
              .mapToObj(CompositeMemoryTest::createEvent)
              .toList());
    }
  }

  private static WriteItem createEvent(int time) {
    boolean isFirst = time < SHIPMENT_COUNT;
    int shipment = isFirst ? (int) (time * 7_919L % SHIPMENT_COUNT) : 5 * (time - SHIPMENT_COUNT);
    return InMemoryShard.createItem(
        WriteItem.Type.INDEX,
        null,
        InMemoryShard.toJson(
            "{'@timestamp':"
                + (1_000_000_000_000L + time)
                + ",'tag':'"
                + formatShipment(shipment)
                + "','count':"
                + (isFirst ? 1 : 2)
                + "}"));
  }

  private static String formatShipment(int shipment) {
    return "FF" + (1_000_000_000 + shipment);
  }

  private static JsonNode readPage(SearchableShard shard, String after, SearchResources resources)
      throws IOException {
    String body =
        "{'size':0,'aggs':{'page':{'composite':{'size':2500,'sources':[{'id':{'terms':{'field':'tag'}}}]"
            + after
            + "},'aggs':{'latest':{'top_metrics':{'metrics':{'field':'count'},'sort':{'@timestamp':'desc'}}}}}}}";
    SearchRequest request =
        SearchRequest.parse(Json.MAPPER.readTree(InMemoryShard.toJson(body)), 0, null);
    try (ShardSnapshot snapshot = shard.engine().acquireSnapshot();
        var budget =
            new SearchBudget(
                resources, System.nanoTime() + TimeUnit.HOURS.toNanos(1), () -> false)) {
      var execution = new SearchExecution(request, budget);
      execution.searchShard(shard.index(), snapshot);
      return SearchableShard.renderResult(request, execution.finish(), budget)
          .at("/aggregations/page");
    }
  }
}
