package dev.convoy.server.fuzz;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.index.CompactionSpec;
import dev.convoy.index.ShardSnapshot;
import dev.convoy.index.ShardWriter;
import dev.convoy.index.engine.ShardEngine;
import dev.convoy.index.search.PartialResult;
import dev.convoy.index.search.SearchExecution;
import dev.convoy.index.search.SearchRequest;
import dev.convoy.index.search.common.JsonOutput;
import dev.convoy.index.search.common.SearchBudget;
import dev.convoy.index.search.common.SearchResources;
import dev.convoy.model.Json;
import dev.convoy.model.RecordBatch;
import dev.convoy.model.RequestId;
import dev.convoy.model.ShardId;
import dev.convoy.model.WriteItem;
import dev.convoy.model.WriteResult;
import dev.convoy.model.merge.MergeWriter;
import dev.convoy.model.proto.IndexInfo;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;

/** A shard with a document for each field type and each encoding of values. */
record FuzzedShard(ShardEngine engine, RecordBatch records) implements AutoCloseable {
  static final ShardId SHARD_ID = new ShardId(1, 0);
  static final IndexInfo INDEX =
      IndexInfo.newBuilder()
          .setUuid(1)
          .setName("events")
          .setMappingVersion(1)
          .setMappingJson(
              """
      {"dynamic":"false","properties":{"@timestamp":{"type":"date"},"n":{"type":"long"},
       "at":{"type":"date","format":"yyyy-MM-dd||epoch_second"},"open":{"type":"boolean"},
       "tag":{"type":"keyword","null_value":"none","ignore_above":9},"ip":{"type":"ip"},
       "text":{"type":"text","fields":{"stem":{"type":"text","analyzer":"english"}}},
       "count":{"type":"integer","ignore_malformed":true},"weight":{"type":"double"},
       "point":{"type":"geo_point","ignore_malformed":true}}}
      """)
          .build();

  static byte[] createSource(int number) {
    return """
        {"@timestamp":"2027-01-04T12:00:0%1$d.000Z","n":%1$d,"at":"2024-06-1%1$d","open":true,\
        "tag":["a%1$d",null],"ip":"10.0.0.%1$d","count":[1,"4"],"weight":1.%1$d,"point":[1,%1$d],\
        "text":"the seal of the pallet at the dock of the depot is \\u00e9 %1$d","extra":{"x":1e3}}\
        """
        .formatted(number)
        .getBytes(UTF_8);
  }

  static WriteItem createItem(String id, byte[] source) {
    return new WriteItem(
        WriteItem.Type.INDEX, id, WriteItem.UNCONDITIONAL, 0, source, 0, source.length);
  }

  static FuzzedShard create(Path directory) throws IOException {
    ShardEngine engine = ShardEngine.open(directory, SHARD_ID);
    List<WriteItem> items =
        IntStream.range(0, 10)
            .mapToObj(number -> createItem(number % 3 == 0 ? "id" : null, createSource(number)))
            .toList();
    var prepared =
        (ShardWriter.Prepared) engine.openWriter(1, 1).prepare(new RequestId(1, 1), items, INDEX);
    assertThat(prepared.results()).allMatch(WriteResult.Success.class::isInstance);
    engine.apply(prepared.record());
    return new FuzzedShard(engine, prepared.record());
  }

  /** Adds enough short documents for value orders, indexed postings and shared bitmaps. */
  void addManyDocuments() throws IOException {
    var random = new Random(1);
    List<WriteItem> items =
        IntStream.range(0, 24_000)
            .mapToObj(
                number ->
                    """
                    {"@timestamp":%d,"tag":"a%d","n":%d,"text":"w%d w%d w%d"%s}"""
                        .formatted(
                            1_800_000_000_000L + number,
                            number % 2,
                            random.nextInt(9),
                            random.nextInt(3),
                            random.nextInt(3),
                            random.nextInt(3),
                            number % 3 > 0
                                ? ""
                                : ",\"weight\":%d.5,\"open\":true,\"point\":[%d,%d]"
                                    .formatted(number, number % 90, number % 7)))
            .map(source -> createItem(null, source.getBytes(UTF_8)))
            .toList();
    var prepared =
        (ShardWriter.Prepared) engine.openWriter(1, 1).prepare(new RequestId(1, 2), items, INDEX);
    engine.apply(prepared.record());
  }

  void sealDocuments() throws IOException {
    var reset =
        (ShardWriter.Prepared)
            engine.openWriter(1, 1L << 50).prepareMerge(MergeWriter::putReset, INDEX);
    engine.apply(reset.record());
    engine.compact(new CompactionSpec(engine.getAppliedEnd(), "tag"));
  }

  /** Runs a search and renders its response. */
  static String runSearch(ShardEngine engine, byte[] body) throws IOException {
    return runSearch(engine, INDEX, body, SearchResources.createUnlimited(), () -> false);
  }

  static String runSearch(
      ShardEngine engine,
      IndexInfo index,
      byte[] body,
      SearchResources resources,
      BooleanSupplier cancellation)
      throws IOException {
    var request = SearchRequest.parse(Json.MAPPER.readTree(body), 0, null);
    try (ShardSnapshot snapshot = engine.acquireSnapshot();
        var budget =
            new SearchBudget(
                resources, System.nanoTime() + TimeUnit.HOURS.toNanos(1), cancellation)) {
      var execution = new SearchExecution(request, budget);
      execution.searchShard(index, snapshot);
      PartialResult result = execution.finish();
      var output = new JsonOutput(1);
      output.getGenerator().writeStartObject();
      result.renderHits(output, request, false);
      result.renderAggregations(output, request, budget, true);
      return new String(output.finish().toByteArray(), UTF_8);
    }
  }

  @Override
  public void close() {
    engine.close();
  }
}
