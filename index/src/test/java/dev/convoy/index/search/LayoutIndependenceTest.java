package dev.convoy.index.search;

import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.index.PinnedSnapshot;
import dev.convoy.index.RetainedMemory;
import dev.convoy.index.ShardIndex;
import dev.convoy.index.ShardSnapshot;
import dev.convoy.index.write.InMemoryShard;
import dev.convoy.model.Json;
import dev.convoy.model.MemoryBudget;
import dev.convoy.model.RecordBatch;
import dev.convoy.model.WriteItem;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** Copies of one history answer identically, down to the last bit of every score and sum. */
final class LayoutIndependenceTest {
  private static final List<String> QUERIES =
      List.of(
          "{'match_all':{}}",
          "{'term':{'tag':'t1'}}",
          "{'match':{'note':'w0 w3 w9'}}",
          "{'match_phrase':{'note':{'query':'w1 w2','slop':2}}}",
          "{'range':{'@timestamp':{'gte':'now-70s','lt':'now-20s'}}}",
          "{'bool':{'filter':[{'terms':{'tag':['t0','t2']}},{'range':{'@timestamp':{'gt':'now-1m'}}}]}}",
          "{'bool':{'should':[{'bool':{'must':{'match':{'note':'w1 w2'}},'must_not':{'range':{'count':{'gt':97}}}}},{'prefix':{'tag':'t1'}},{'exists':{'field':'note'}}]}}",
          "{'geo_bounding_box':{'location':{'top':30,'bottom':10,'left':0,'right':20}}}",
          "{'geo_distance':{'location':[20,20],'distance':'1500km'}}");
  private static final List<String> INDEXED_FILTERS =
      List.of(
          "{'term':{'count':-300000}}",
          "{'term':{'count':299000}}",
          "{'term':{'count':1}}",
          "{'terms':{'count':[-7000,0,5,120000]}}",
          "{'terms':{'count':[-9000,-8000,-7000,0,1000,5000,6000,7000,120000,299000]}}",
          "{'range':{'count':{'gte':-2000,'lt':9000}}}",
          "{'range':{'count':{'gt':-100000}}}",
          "{'terms':{'tag':['t0','t1']}}",
          "{'geo_bounding_box':{'location':{'top':90,'bottom':70,'left':170,'right':-175}}}",
          "{'geo_bounding_box':{'location':{'top':0,'bottom':-90,'left':-180,'right':0}}}");
  private static final List<String> SORTS =
      List.of(
          "'from':3",
          "'sort':{'@timestamp':'desc'}",
          "'sort':{'@timestamp':'desc'},'track_scores':true",
          "'sort':'@timestamp','collapse':{'field':'count'}",
          "'sort':['@timestamp',{'count':'desc'}],'search_after':['now-45s',0]",
          "'sort':{'count':'desc'}",
          "'sort':[{'tag':'desc'},'count']",
          "'sort':'tag','search_after':['t0']",
          "'sort':{'count':{'order':'asc','missing':'_first'}}",
          "'sort':'_doc','search_after':[40000]",
          "'sort':{'_shard_doc':'desc'}");
  private static final List<String> OUTPUTS =
      List.of(
          "'size':30",
          "'sort':{'@timestamp':'desc'},'size':25,'track_total_hits':40",
          "'sort':{'@timestamp':'desc'},'size':1",
          "'sort':[{'@timestamp':'desc'},'count'],'track_total_hits':false,'search_after':['now-30s',50]",
          "'sort':['tag',{'weight':'desc'}],'from':15,'track_scores':true",
          "'sort':{'@timestamp':{'order':'desc','mode':'sum'}},'size':2",
          "'aggs':{'t':{'terms':{'field':'weight','min_doc_count':0,'order':{'_count':'asc'}}}}",
          "'sort':'@timestamp','collapse':{'field':'count'}",
          """
          'size':0,'aggs':{'t':{'terms':{'field':'count','size':3,'shard_size':5},'aggs':{
          's':{'stats':{'field':'weight'}},'h':{'top_hits':{}}}},'sum':{'sum':{'field':'weight'}},
          'd':{'date_histogram':{'field':'@timestamp','fixed_interval':'10s'},'aggs':{
          'c':{'cardinality':{'field':'tag'}},'p':{'percentiles':{'field':'weight'}}}}}
          """);

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4})
  void tailSegmentsAndMergedSegmentAnswerIdentically(long seed, @TempDir Path directory)
      throws IOException {
    var random = new Random(seed);
    try (var tail = SearchableShard.open(directory.resolve("tail"));
        var flushed = SearchableShard.open(directory.resolve("flushed"));
        var merged = SearchableShard.open(directory.resolve("merged"))) {
      for (int batch = 1; batch <= 24; batch++) {
        // The first checkpoint has no deletions, and odd seeds allow sorted segments.
        boolean appends = batch <= 8;
        RecordBatch record =
            tail.writeItems(
                Stream.generate(() -> generateItem(random, appends, seed % 2 == 1))
                    .limit(60)
                    .toList());
        flushed.engine().apply(record);
        merged.engine().apply(record);
        if (random.nextInt(3) == 0) {
          flushed.engine().flush();
        }
        if (batch % 8 == 0) {
          merged.engine().forceMerge(1);
          assertEqualResults(tail, List.of(flushed, merged));
        }
      }
    }
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2})
  void pinnedSnapshotMovesToTheSegmentOfItsTailWithoutAChange(long seed, @TempDir Path directory)
      throws IOException {
    var random = new Random(seed);
    var budget = new MemoryBudget("pins", 1 << 20);
    try (var reference = SearchableShard.open(directory.resolve("reference"));
        var live = SearchableShard.open(directory.resolve("live"))) {
      Supplier<List<WriteItem>> batches =
          () ->
              Stream.generate(() -> generateItem(random, false, seed % 2 == 1)).limit(300).toList();
      reference.engine().apply(live.writeItems(batches.get()));
      live.engine().flush();
      reference.engine().apply(live.writeItems(batches.get()));
      try (ShardSnapshot original = live.engine().acquireSnapshot();
          PinnedSnapshot pin = original.pin(new RetainedMemory(budget))) {
        live.writeItems(batches.get());
        live.engine().forceMerge(1);

        assertThat(original.getRetiredBytes()).isGreaterThan(budget.getUsedBytes());
        try (ShardSnapshot moved = pin.tryAcquire()) {
          assertThat(moved.getRetiredBytes()).isZero();
          assertThat(moved.getEnd()).isEqualTo(original.getEnd());
        }
        var pinnedIndex =
            (ShardIndex)
                Proxy.newProxyInstance(
                    getClass().getClassLoader(),
                    new Class<?>[] {ShardIndex.class},
                    (_, _, _) -> pin.tryAcquire());
        assertEqualResults(reference, List.of(new SearchableShard(live.index(), pinnedIndex)));
      }
    }
    assertThat(budget.getUsedBytes()).isZero();
  }

  /**
   * Only segments have value indexes, block bounds and cached counts, so the tail's scan is the
   * reference.
   */
  @Test
  void segmentShortcutsAgreeWithAScan(@TempDir Path directory) throws IOException {
    var random = new Random(1);
    try (var tail = SearchableShard.open(directory.resolve("tail"));
        var flushed = SearchableShard.open(directory.resolve("flushed"))) {
      List<WriteItem> items =
          IntStream.range(0, 2 * MatchCountKey.PREFIX_ALIGNMENT + 999)
              .mapToObj(number -> generateSmallItem(random, number))
              .toList();
      flushed.engine().apply(tail.writeItems(items));
      flushed.engine().flush();
      for (int round = 0; round < 300; round++) {
        String body =
            "{'query':{'bool':{'filter':[%s,%s,{'range':{'@timestamp':{'gte':'now-%ds'}}}]}},%s,'size':%d,'track_total_hits':%d}"
                .formatted(
                    INDEXED_FILTERS.get(random.nextInt(INDEXED_FILTERS.size())),
                    random.nextBoolean() ? "{'term':{'tag':'t1'}}" : "{'match_all':{}}",
                    random.nextInt(50, 120),
                    SORTS.get(random.nextInt(SORTS.size())),
                    random.nextInt(4) == 0 ? 0 : 40,
                    (int) Math.pow(10, random.nextInt(1, 6)));
        assertThat(flushed.search(body)).as(body).hasToString(tail.search(body).toString());
      }
    }
  }

  private static WriteItem generateSmallItem(Random random, int number) {
    ObjectNode document = Json.MAPPER.createObjectNode().put("tag", "t" + random.nextInt(3));
    document.put(
        "@timestamp", SearchableShard.NOW_MILLIS - 100_000 + number - random.nextInt(3_000));
    document.put("location", random.nextInt(-90, 91) + "," + random.nextInt(-180, 181));
    random
        .longs(random.nextInt(3), -300, 300)
        .forEach(value -> document.withArrayProperty("count").add(value * 1_000));
    return InMemoryShard.createItem(WriteItem.Type.INDEX, null, document.toString());
  }

  private static void assertEqualResults(SearchableShard reference, List<SearchableShard> copies)
      throws IOException {
    for (String query : QUERIES) {
      for (String output : OUTPUTS) {
        String body = "{'query':" + query + "," + output + "}";
        JsonNode expected = reference.search(body);
        assertThat(expected.findValues("_id")).as(body).isNotEmpty();
        for (SearchableShard copy : copies) {
          assertThat(copy.search(body)).as(body).hasToString(expected.toString());
        }
      }
    }
  }

  private static WriteItem generateItem(Random random, boolean appends, boolean hasOneTimestamp) {
    String id = appends ? null : "d" + random.nextInt(500);
    if (!appends && random.nextInt(6) == 0) {
      return InMemoryShard.createItem(WriteItem.Type.DELETE, id, "");
    }
    ObjectNode document = Json.MAPPER.createObjectNode().put("count", random.nextInt(100));
    document.put("weight", random.nextGaussian() * Math.pow(10, random.nextInt(-20, 20)));
    document.put("location", random.nextInt(40) + "," + random.nextInt(40));
    document.put(
        "note",
        random
            .ints(random.nextInt(70), 0, 30)
            .mapToObj(word -> "w" + word)
            .collect(Collectors.joining(" ")));
    random
        .ints(random.nextInt(3), 0, 8)
        .forEach(tag -> document.withArrayProperty("tag").add("t" + tag));
    random
        .longs(hasOneTimestamp ? 1 : random.nextInt(3), 0, 100)
        .forEach(
            age ->
                document
                    .withArrayProperty("@timestamp")
                    .add(SearchableShard.NOW_MILLIS - age * 1_000));
    return InMemoryShard.createItem(WriteItem.Type.INDEX, id, document.toString());
  }
}
