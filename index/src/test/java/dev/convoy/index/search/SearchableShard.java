package dev.convoy.index.search;

import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.index.ShardIndex;
import dev.convoy.index.ShardSnapshot;
import dev.convoy.index.ShardWriter;
import dev.convoy.index.engine.ShardEngine;
import dev.convoy.index.search.common.JsonOutput;
import dev.convoy.index.search.common.SearchBudget;
import dev.convoy.index.write.InMemoryShard;
import dev.convoy.model.ByteReader;
import dev.convoy.model.ByteWriter;
import dev.convoy.model.Json;
import dev.convoy.model.RecordBatch;
import dev.convoy.model.RequestId;
import dev.convoy.model.ShardId;
import dev.convoy.model.WriteItem;
import dev.convoy.model.WriteResult;
import dev.convoy.model.proto.IndexInfo;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.TimeUnit;
import tools.jackson.databind.JsonNode;

/** A shard engine that tests write to and search with single-quoted JSON. */
record SearchableShard(ShardIndex engine) implements AutoCloseable {
  static final long NOW_MILLIS = Instant.parse("2027-01-04T12:00:00Z").toEpochMilli();

  private static final IndexInfo INDEX =
      IndexInfo.newBuilder()
          .setUuid(1)
          .setName("events")
          .setMappingVersion(1)
          .setMappingJson(
              InMemoryShard.toJson(
                  """
                  {'properties':{'@timestamp':{'type':'date'},'tag':{'type':'keyword'},
                  'note':{'type':'text'},'weight':{'type':'double'},'count':{'type':'long'},
                  'location':{'type':'geo_point'}}}
                  """))
          .build();

  static SearchableShard open(Path directory) throws IOException {
    return new SearchableShard(ShardEngine.open(directory, new ShardId(1, 0)));
  }

  RecordBatch writeItems(List<WriteItem> items) throws IOException {
    var prepared =
        (ShardWriter.Prepared) engine.openWriter(1, 1).prepare(new RequestId(1, 1), items, INDEX);
    assertThat(prepared.results()).allMatch(WriteResult.Success.class::isInstance);
    engine.apply(prepared.record());
    return prepared.record();
  }

  /** Returns the hits and aggregations, after a round trip through the wire format. */
  JsonNode search(String body) throws IOException {
    var request =
        SearchRequest.parse(Json.MAPPER.readTree(InMemoryShard.toJson(body)), NOW_MILLIS, null);
    try (ShardSnapshot snapshot = engine.acquireSnapshot();
        var budget = new SearchBudget(System.nanoTime() + TimeUnit.HOURS.toNanos(1))) {
      var execution = new SearchExecution(request, budget);
      execution.searchShard(INDEX, snapshot);
      var wire = new ByteWriter(1);
      execution.finish().writeTo(wire);
      PartialResult result = PartialResult.readFrom(new ByteReader(wire.toByteArray()));
      var output = new JsonOutput(1);
      output.getGenerator().writeStartObject();
      result.renderHits(output, request, false);
      result.renderAggregations(output, request, budget, false);
      output.getGenerator().writeEndObject();
      return Json.MAPPER.readTree(output.finish().toByteArray());
    }
  }

  @Override
  public void close() throws IOException {
    engine.close();
  }
}
