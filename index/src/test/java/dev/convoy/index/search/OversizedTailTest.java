package dev.convoy.index.search;

import static dev.convoy.index.write.InMemoryShard.createItem;
import static dev.convoy.index.write.InMemoryShard.toJson;
import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.index.ShardSnapshot;
import dev.convoy.index.engine.EngineResources;
import dev.convoy.index.engine.ShardEngine;
import dev.convoy.index.engine.column.Column;
import dev.convoy.index.search.common.ColumnValues;
import dev.convoy.index.search.common.IdleCores;
import dev.convoy.index.search.common.SearchBudget;
import dev.convoy.index.search.common.SearchCache;
import dev.convoy.index.search.common.SearchResources;
import dev.convoy.model.Json;
import dev.convoy.model.MemoryBudget;
import dev.convoy.model.ShardId;
import dev.convoy.model.WriteItem;
import dev.convoy.model.proto.IndexInfo;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.lucene.index.LeafReader;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A logged document whose multi-fields do not fit the heap together. */
final class OversizedTailTest {
  private static final int MULTI_FIELD_COUNT = 90;
  private static final List<String> TYPES = List.of("long", "keyword", "text");
  private static final IndexInfo INDEX =
      IndexInfo.newBuilder()
          .setUuid(1)
          .setName("wide")
          .setMappingVersion(1)
          .setMappingJson(
              toJson(
                  IntStream.range(0, MULTI_FIELD_COUNT)
                      .mapToObj(n -> "'m%d':{'type':'%s'}".formatted(n, TYPES.get(n % 3)))
                      .collect(
                          Collectors.joining(
                              ",",
                              "{'properties':{'point':{'type':'geo_point'},'absent':{'type':'long'},'value':{'type':'long','fields':{",
                              "}}}}"))))
          .build();
  private static final List<String> SEARCHES =
      List.of(
          "{'_source':false,'query':{'term':{'value.m0':7919}}}",
          "{'_source':false,'query':{'bool':{'should':[{'match':{'value.m89':'7919'}},{'term':{'value.m1':'5'}}]}}}",
          "{'_source':false,'query':{'ids':{'values':'small'}},'sort':'value.m45'}",
          "{'size':0,'aggs':{'s':{'sum':{'field':'value.m87'}},'a':{'max':{'field':'absent'}}}}",
          "{'_source':false,'query':{'exists':{'field':'point'}}}");

  @TempDir private Path directory;

  @Test
  void isSearchedAndFlushedAFewColumnsAtATime() throws IOException {
    try (SearchableShard expected = openShard("unlimited", Long.MAX_VALUE);
        SearchableShard actual = openShard("limited", 0)) {
      String values =
          IntStream.range(0, 10_000).mapToObj(n -> "" + n * 7919).collect(Collectors.joining(","));
      actual
          .engine()
          .apply(
              expected.writeItems(
                  List.of(
                      createItem(WriteItem.Type.INDEX, "small", "{'value':5,'point':[1,2]}"),
                      createItem(WriteItem.Type.INDEX, "wide", "{'value':[" + values + "]}"))));

      try (ShardSnapshot snapshot = actual.engine().acquireSnapshot()) {
        LeafReader leaf = snapshot.getReader().leaves().getFirst().reader();
        Column first = ColumnValues.findColumn(leaf, "value");
        assertThat(ColumnValues.findColumn(leaf, "value.m9")).isNotNull();
        assertThat(ColumnValues.findColumn(leaf, "value")).as("built again").isNotSameAs(first);

        try (ShardSnapshot whole = expected.engine().acquireSnapshot()) {
          assertThat(measureSearchBytes(snapshot) - measureSearchBytes(whole))
              .as("the charge for 30 columns of 10,000 numbers")
              .isGreaterThan(30L * 10_000 * Long.BYTES);
        }
      }
      assertEqualAnswers(actual, expected);
      actual.engine().flush();
      assertEqualAnswers(actual, expected);
    }
  }

  @Test
  void smallDocumentWithManyMultiFieldsCountsInTheTailsEstimate() throws IOException {
    try (SearchableShard shard = openShard("unlimited", Long.MAX_VALUE)) {
      shard.writeItems(List.of(createItem(WriteItem.Type.INDEX, null, "{}")));
      for (int count = 0; count < 3; count++) {
        long before = shard.engine().getUnflushedBytes();
        shard.writeItems(
            List.of(
                createItem(WriteItem.Type.INDEX, null, "{'value':[" + "1,".repeat(300) + "2]}")));
        assertThat(shard.engine().getUnflushedBytes() - before)
            .isGreaterThan(300L * MULTI_FIELD_COUNT * 5);
      }
    }
  }

  /** Returns the most heap that a search reserves while it sums every numeric multi-field. */
  private static long measureSearchBytes(ShardSnapshot snapshot) throws IOException {
    String body =
        IntStream.range(0, MULTI_FIELD_COUNT / 3)
            .mapToObj(n -> "'s%d':{'sum':{'field':'value.m%d'}}".formatted(n, 3 * n))
            .collect(Collectors.joining(",", "{'size':0,'aggs':{", "}}"));
    var memory = new MemoryBudget("searches", Long.MAX_VALUE);
    var peakBytes = new AtomicLong();
    var resources =
        new SearchResources(
            memory,
            new SearchCache(0),
            IdleCores.NONE,
            () -> peakBytes.accumulateAndGet(memory.getUsedBytes(), Math::max));
    try (var budget =
        new SearchBudget(
            resources, System.nanoTime() + Duration.ofHours(1).toNanos(), () -> false)) {
      new SearchExecution(SearchRequest.parse(Json.MAPPER.readTree(toJson(body)), 0, null), budget)
          .searchShard(INDEX, snapshot);
    }
    return peakBytes.get();
  }

  private static void assertEqualAnswers(SearchableShard actual, SearchableShard expected)
      throws IOException {
    for (String search : SEARCHES) {
      assertThat(actual.search(search)).as(search).isEqualTo(expected.search(search));
      assertThat(actual.search(search).findValue("total").path("value").asInt()).isPositive();
    }
  }

  private SearchableShard openShard(String name, long segmentWriterBytes) throws IOException {
    var resources = new EngineResources(Long.MAX_VALUE, segmentWriterBytes);
    return new SearchableShard(
        INDEX, ShardEngine.open(directory.resolve(name), new ShardId(1, 0), resources));
  }
}
