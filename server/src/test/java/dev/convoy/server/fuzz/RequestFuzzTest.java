package dev.convoy.server.fuzz;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.convoy.index.ShardSnapshot;
import dev.convoy.index.ShardWriter;
import dev.convoy.index.engine.ShardEngine;
import dev.convoy.index.mapping.Mapping;
import dev.convoy.index.search.common.IdleCores;
import dev.convoy.index.search.common.SearchBudget;
import dev.convoy.index.search.common.SearchCache;
import dev.convoy.index.search.common.SearchResources;
import dev.convoy.model.ConvoyException;
import dev.convoy.model.ErrorCode;
import dev.convoy.model.Json;
import dev.convoy.model.MemoryBudget;
import dev.convoy.model.RequestId;
import dev.convoy.model.WriteItem;
import dev.convoy.model.WriteResult;
import dev.convoy.model.proto.IndexInfo;
import java.io.IOException;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.TimeUnit;
import org.assertj.core.api.SoftAssertions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.core.exc.StreamReadException;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/** Fuzzes what clients send: bulks, sources, mappings and searches. */
@Timeout(value = 60, unit = TimeUnit.MINUTES, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
final class RequestFuzzTest {
  private static final Path RECORDED_SEARCHES =
      Path.of("../system-tests/src/test/resources/recorded/search-options.txt");
  private static final long SEARCH_HEAP_BYTES = 192 << 20;
  private static final JsonNode SUBSTITUTES =
      Json.MAPPER.readTree(
          """
      [null, true, 0, -1, 0.5, -0.0, 1e-300, 1e308, 1e999, 2147483647, 9223372036854775807,
       -9223372036854775808, 99999999999999999999, "", " ", "*", ".", "NaN", "-Infinity", "now/y",
       "now+999999999y", "9999999999d", "1nanos", "\\ud800", "ppyyyy", "[", "_id", "_index",
       "_seq_no", "_score", "_doc", "_source", "@timestamp", "at", "tag", "text", "ip", "open",
       "count", "weight", "point", "keyword", "date", "geo_point", "object", [], [[]], [null], {}]
      """);

  private final Fuzzer byteFuzzer = new Fuzzer(RequestFuzzTest::isBadRequest, Fuzzer::mutateBinary);
  private final Fuzzer treeFuzzer =
      new Fuzzer(RequestFuzzTest::isBadRequest, RequestFuzzTest::mutateTree);

  @TempDir private Path directory;

  @Test
  void bulksFailCleanly() throws ReflectiveOperationException {
    Method parser =
        Class.forName("dev.convoy.server.api.write.BulkParser")
            .getDeclaredMethod("parse", byte[].class, String.class, int.class);
    parser.setAccessible(true);
    String bulk =
        """
        {"create":{"_index":"a"}}
        {"n":1}
        {"delete":{"_id":"7"}}
        {"update":{"_id":"\\u00e9","if_seq_no":"3","if_primary_term":1,"routing":null}}
        {"doc":{}}
        """;
    byteFuzzer.runDecoder(
        List.of(bulk.getBytes(UTF_8), "\r\n".getBytes(UTF_8)),
        20_000,
        body -> {
          try {
            parser.invoke(null, body, "events", 1_000);
          } catch (InvocationTargetException thrown) {
            throw thrown.getCause();
          }
        });
    byteFuzzer.assertNoFaults();
  }

  @Test
  void acceptedSourceIsIndexedAndReturnedUnchanged() {
    for (Fuzzer fuzzer : List.of(byteFuzzer, treeFuzzer)) {
      fuzzer.runDecoder(List.of(FuzzedShard.createSource(1)), 2_000, this::writeAndReadSource);
      fuzzer.assertNoFaults();
    }
  }

  @Test
  void acceptedMappingLoadsAgain() {
    treeFuzzer.runDecoder(
        List.of(FuzzedShard.INDEX.getMappingJson().getBytes(UTF_8)),
        3_000,
        json -> {
          String canonical = Mapping.fromTree(Json.MAPPER.readTree(json)).toJson();
          assertThatCode(() -> Mapping.parse(canonical)).doesNotThrowAnyException();
        });
    treeFuzzer.assertNoFaults();
  }

  @Test
  void searchesFailCleanly() throws IOException {
    List<byte[]> seeds =
        Files.readAllLines(RECORDED_SEARCHES).stream()
            .filter(line -> line.startsWith("POST"))
            .map(line -> line.split(" ", 3)[2].getBytes(UTF_8))
            .toList();
    try (var shard = FuzzedShard.create(directory)) {
      treeFuzzer.runDecoder(seeds, 5_000, body -> FuzzedShard.runSearch(shard.engine(), body));
      shard.engine().flush();
      treeFuzzer.runDecoder(seeds, 5_000, body -> FuzzedShard.runSearch(shard.engine(), body));
    }
    treeFuzzer.assertNoFaults();
  }

  @Test
  void everySearchOfEveryFieldTypeFailsCleanly() throws IOException {
    IndexInfo index = createTypedIndex(2);
    List<String> fieldNames = new ArrayList<>(List.of("flattened.a.b", "nested", "absent"));
    Mapping.parse(index.getMappingJson())
        .listVisibleFields()
        .forEach(field -> fieldNames.add(field.name()));
    List<byte[]> seeds = new ArrayList<>();
    for (LimitTemplate search : LimitTemplate.listSearches()) {
      fieldNames.forEach(name -> seeds.add(search.expandText(name, 2).getBytes(UTF_8)));
    }
    var fuzzer =
        new Fuzzer(
            RequestFuzzTest::isRefusal,
            (random, seed) -> random.nextBoolean() ? seed : mutateTree(random, seed));
    try (var engine = ShardEngine.open(directory, FuzzedShard.SHARD_ID)) {
      writeTypedDocuments(engine, index, 2);
      // A template that is invalid at every size would test nothing.
      for (LimitTemplate search : LimitTemplate.listSearches()) {
        byte[] body = search.expandText(search.field(), 2).getBytes(UTF_8);
        FuzzedShard.runSearch(engine, index, body, SearchResources.createUnlimited(), () -> false);
      }
      fuzzer.runDecoder(
          seeds,
          2_000,
          body -> runMeteredSearch(engine, index, body, StepMeter.cancelAfterChecks(40)));
      engine.flush();
      fuzzer.runDecoder(
          seeds,
          2_000,
          body -> runMeteredSearch(engine, index, body, StepMeter.cancelAfterChecks(40)));
    }
    fuzzer.assertNoFaults();
  }

  @Test
  void searchesAtTheLimitsKeepToTheirBudget() throws IOException {
    IndexInfo index = createTypedIndex(Integer.MAX_VALUE);
    var softly = new SoftAssertions();
    try (var engine = ShardEngine.open(directory, FuzzedShard.SHARD_ID)) {
      writeTypedDocuments(engine, index, Integer.MAX_VALUE);
      engine.flush();
      for (LimitTemplate search : LimitTemplate.listSearches()) {
        byte[] body = search.expandToLimit().getBytes(UTF_8);
        Throwable error =
            catchThrowable(
                () -> runMeteredSearch(engine, index, body, StepMeter.cancelAfterCpuMillis(100)));
        if (error != null && !isRefusal(error)) {
          softly.fail(search.kind() + ": " + error, error);
        }
      }
    }
    softly.assertAll();
  }

  @Test
  void documentsThatExpandAreRefusedEarly() throws IOException {
    IndexInfo index = createTypedIndex(2);
    try (var engine = ShardEngine.open(directory, FuzzedShard.SHARD_ID)) {
      ShardWriter writer = engine.openWriter(1, 1);
      for (LimitTemplate document : LimitTemplate.listOfKind("oversized")) {
        WriteItem item = FuzzedShard.createItem(null, document.expandToLimit().getBytes(UTF_8));
        var meter = StepMeter.cancelAfterChecks(0);
        var prepared =
            (ShardWriter.Prepared) writer.prepare(new RequestId(1, 1), List.of(item), index);
        meter.endStep();
        assertThat(prepared.results()).singleElement().isInstanceOf(WriteResult.Failure.class);
      }
    }
  }

  private static IndexInfo createTypedIndex(int maxCount) throws IOException {
    String json = LimitTemplate.listOfKind("mapping").getFirst().expandText("", maxCount);
    return FuzzedShard.INDEX.toBuilder().setMappingJson(json).build();
  }

  private static void writeTypedDocuments(ShardEngine engine, IndexInfo index, int maxCount)
      throws IOException {
    List<WriteItem> items =
        LimitTemplate.listOfKind("document").stream()
            .map(
                document ->
                    FuzzedShard.createItem(null, document.expandText("", maxCount).getBytes(UTF_8)))
            .toList();
    var prepared =
        (ShardWriter.Prepared) engine.openWriter(1, 1).prepare(new RequestId(1, 1), items, index);
    assertThat(prepared.results()).allMatch(WriteResult.Success.class::isInstance);
    engine.apply(prepared.record());
  }

  private static void runMeteredSearch(
      ShardEngine engine, IndexInfo index, byte[] body, StepMeter meter) throws IOException {
    var heap = new MemoryBudget("searches", SEARCH_HEAP_BYTES);
    var resources = new SearchResources(heap, new SearchCache(0), IdleCores.NONE, () -> {});
    try {
      FuzzedShard.runSearch(engine, index, body, resources, meter);
    } finally {
      meter.endStep();
      assertThat(heap.getUsedBytes()).isZero();
    }
  }

  private static boolean isRefusal(Throwable error) {
    return isBadRequest(error) || isExhaustion(error);
  }

  private static boolean isExhaustion(Throwable error) {
    return error instanceof ConvoyException failure
        && (SearchBudget.isExhaustion(failure) || failure.hasCode(ErrorCode.SEARCH_CANCELLED));
  }

  /** The first item teaches the writer a layout, so that the second can take the fast path. */
  private void writeAndReadSource(byte[] source) throws IOException {
    try (var engine = ShardEngine.open(directory, FuzzedShard.SHARD_ID)) {
      List<WriteItem> items =
          List.of(
              FuzzedShard.createItem(null, FuzzedShard.createSource(0)),
              FuzzedShard.createItem(null, source));
      if (engine.openWriter(1, 1).prepare(new RequestId(1, 1), items, FuzzedShard.INDEX)
          instanceof ShardWriter.Prepared prepared) {
        if (prepared.results().getLast() instanceof WriteResult.Failure failure) {
          throw failure.error();
        }
        engine.apply(prepared.record());
        try (ShardSnapshot snapshot = engine.acquireSnapshot()) {
          assertThat(snapshot.getReader().numDocs()).isEqualTo(2);
          assertThat(snapshot.readDocument(1).source()).isEqualTo(source);
        }
      }
    }
  }

  private static boolean isBadRequest(Throwable error) {
    return error instanceof StreamReadException
        || (error instanceof ConvoyException rejection && rejection.getStatus() == 400);
  }

  /** Replaces one value or property name, or removes a property. */
  private static byte[] mutateTree(Random random, byte[] json) {
    JsonNode root = Json.MAPPER.readTree(json);
    List<JsonNode> containers = new ArrayList<>(List.of(root));
    for (int index = 0; index < containers.size(); index++) {
      containers.addAll(
          containers.get(index).valueStream().filter(child -> !child.isEmpty()).toList());
    }
    JsonNode container = containers.get(random.nextInt(containers.size()));
    JsonNode substitute = SUBSTITUTES.get(random.nextInt(SUBSTITUTES.size()));
    if (container instanceof ArrayNode array) {
      array.set(random.nextInt(array.size()), substitute);
    } else if (container instanceof ObjectNode object && !object.isEmpty()) {
      String name = List.copyOf(object.propertyNames()).get(random.nextInt(object.size()));
      JsonNode removed = object.remove(name);
      switch (random.nextInt(6)) {
        case 0 -> {}
        case 1 -> object.set(substitute.asString(name), removed);
        default -> object.set(name, substitute);
      }
    }
    return Json.MAPPER.writeValueAsBytes(root);
  }
}
