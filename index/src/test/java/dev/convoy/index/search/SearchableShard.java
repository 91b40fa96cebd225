package dev.convoy.index.search;

import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.index.ShardIndex;
import dev.convoy.index.ShardSnapshot;
import dev.convoy.index.ShardWriter;
import dev.convoy.index.engine.EngineResources;
import dev.convoy.index.engine.ShardEngine;
import dev.convoy.index.search.common.JsonOutput;
import dev.convoy.index.search.common.SearchBudget;
import dev.convoy.index.search.common.SearchResources;
import dev.convoy.index.write.InMemoryShard;
import dev.convoy.index.write.WriteLimits;
import dev.convoy.model.ByteReader;
import dev.convoy.model.ByteWriter;
import dev.convoy.model.Json;
import dev.convoy.model.MemoryBudget;
import dev.convoy.model.RecordBatch;
import dev.convoy.model.RequestId;
import dev.convoy.model.ShardId;
import dev.convoy.model.WriteItem;
import dev.convoy.model.WriteResult;
import dev.convoy.model.proto.IndexInfo;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.apache.lucene.util.IOUtils;
import tools.jackson.databind.JsonNode;

/** A shard engine that tests write to and search with single-quoted JSON. */
record SearchableShard(IndexInfo index, ShardIndex engine) implements AutoCloseable {
  private static final SearchResources RESOURCES = SearchResources.createUnlimited();
  static final long NOW_MILLIS = Instant.parse("2027-01-04T12:00:00Z").toEpochMilli();

  static final IndexInfo INDEX =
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
    return open(directory, INDEX);
  }

  static SearchableShard openWithCapabilities(Path directory, boolean areActive)
      throws IOException {
    var resources =
        new EngineResources(
            Long.MAX_VALUE,
            Long.MAX_VALUE,
            new MemoryBudget("dictionaries", Long.MAX_VALUE),
            new WriteLimits(),
            _ -> areActive);
    return new SearchableShard(
        INDEX, ShardEngine.open(directory, new ShardId(INDEX.getUuid(), 0), resources));
  }

  static SearchableShard openWithMapping(Path directory, String mapping) throws IOException {
    return open(directory, INDEX.toBuilder().setMappingJson(InMemoryShard.toJson(mapping)).build());
  }

  static SearchableShard open(Path directory, IndexInfo index) throws IOException {
    return new SearchableShard(index, ShardEngine.open(directory, new ShardId(index.getUuid(), 0)));
  }

  RecordBatch writeItems(List<WriteItem> items) throws IOException {
    return writeItems(items, 1);
  }

  RecordBatch writeItems(List<WriteItem> items, long incarnation) throws IOException {
    var prepared =
        (ShardWriter.Prepared)
            engine.openWriter(1, incarnation).prepare(new RequestId(1, 1), items, index);
    assertThat(prepared.results()).allMatch(WriteResult.Success.class::isInstance);
    engine.apply(prepared.record());
    return prepared.record();
  }

  JsonNode search(String body) throws IOException {
    return searchNodes(List.of(List.of(this)), body);
  }

  /** Returns the hits and aggregations. Each node's request and result pass the wire format. */
  static JsonNode searchNodes(Collection<List<SearchableShard>> nodes, String body)
      throws IOException {
    SearchRequest request =
        resolveRequest(
            nodes,
            SearchRequest.parse(
                Json.MAPPER.readTree(InMemoryShard.toJson(body)), NOW_MILLIS, null));
    try (SearchBudget budget = createBudget()) {
      PartialResult result = mergeNodes(nodes, request, budget);
      if (!InnerHits.areRequested(request)) {
        return renderResult(request, result, budget);
      }
      SearchRequest groups = resolveRequest(nodes, InnerHits.createSearch(request, result.hits()));
      var output = new JsonOutput(1);
      output.getGenerator().writeStartObject();
      result.renderHits(
          output,
          request,
          false,
          InnerHits.openRenderer(groups, mergeNodes(nodes, groups, budget), budget, output));
      output.getGenerator().writeEndObject();
      return Json.MAPPER.readTree(output.finish().toByteArray());
    }
  }

  private static SearchRequest resolveRequest(
      Collection<List<SearchableShard>> nodes, SearchRequest request) {
    return FieldResolver.resolveFields(
        request,
        nodes.stream()
            .flatMap(List::stream)
            .map(SearchableShard::index)
            .sorted(Comparator.comparing(IndexInfo::getName))
            .toList());
  }

  private static PartialResult mergeNodes(
      Collection<List<SearchableShard>> nodes, SearchRequest request, SearchBudget budget)
      throws IOException {
    List<PartialResult> results = new ArrayList<>();
    for (List<SearchableShard> shards : nodes) {
      results.add(searchNode(shards, request, budget));
    }
    return PartialResult.merge(request, results);
  }

  static JsonNode renderResult(SearchRequest request, PartialResult result, SearchBudget budget) {
    var output = new JsonOutput(1);
    output.getGenerator().writeStartObject();
    result.renderHits(output, request, false);
    result.renderAggregations(output, request, budget, false);
    output.getGenerator().writeEndObject();
    return Json.MAPPER.readTree(output.finish().toByteArray());
  }

  static SearchBudget createBudget() {
    return new SearchBudget(RESOURCES, System.nanoTime() + TimeUnit.HOURS.toNanos(1), () -> false);
  }

  @Override
  public void close() throws IOException {
    engine.close();
  }

  private static PartialResult searchNode(
      List<SearchableShard> shards, SearchRequest request, SearchBudget budget) throws IOException {
    var wire = new ByteWriter(1);
    request.writeTo(wire);
    var execution =
        new SearchExecution(SearchRequest.readFrom(new ByteReader(wire.toByteArray())), budget);
    List<ShardSnapshot> snapshots = new ArrayList<>();
    try {
      for (SearchableShard shard : shards) {
        snapshots.add(shard.engine.acquireSnapshot());
        execution.searchShard(shard.index, snapshots.getLast());
        if (snapshots.size() % 2 == 1) {
          execution.releaseSnapshots();
        }
      }
      wire.truncate(0);
      execution.finish().writeTo(wire);
      return PartialResult.readFrom(new ByteReader(wire.toByteArray()));
    } finally {
      IOUtils.close(snapshots);
    }
  }
}
