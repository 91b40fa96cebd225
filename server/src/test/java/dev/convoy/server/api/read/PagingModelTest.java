package dev.convoy.server.api.read;

import static dev.convoy.server.api.read.ReadCluster.DATA_NODES;
import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.index.CompactionSpec;
import dev.convoy.index.ShardIndex;
import dev.convoy.index.ShardWriter;
import dev.convoy.model.RequestId;
import dev.convoy.model.WriteItem;
import dev.convoy.model.WriteResult;
import dev.convoy.model.merge.MergeWriter;
import dev.convoy.model.proto.IndexInfo;
import dev.convoy.server.api.read.ReadCluster.Response;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

/**
 * Interleaves scrolls, points in time and plain searches with writes, mapping changes, rollovers,
 * flushes, merges and sealing. Every page must hold what a map of the documents held at its start.
 */
final class PagingModelTest {
  private static final int STEP_COUNT = 120;
  private static final int MAX_GENERATION_COUNT = 3;
  private static final long BASE_MILLIS = 1_799_020_800_000L;

  /** Only this copy is written, so that all views share its segments. */
  private static final String PREFERENCE = "preference=_only_nodes:a";

  private static final long INCARNATION = 1L << 50;

  /** A segment of this size lists its few deletions, and shares the list between views. */
  private static final int LARGE_WRITE_COUNT = 700;

  private static final List<String> WEIGHT_TYPES = List.of("integer", "long", "float", "double");

  private final Map<String, Document> documents = new TreeMap<>();
  private final Map<Long, String> weightTypes = new HashMap<>();
  private final List<Reader> readers = new ArrayList<>();
  @AutoClose private ReadCluster cluster;
  private Random random;
  private long generationCount;
  private int writeCount;

  /** {@code value} is unique. {@code weight} is null if the document has none. */
  private record Document(String id, long generation, int value, Double weight) {}

  private record Search(String properties, List<Document> hits) {}

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6})
  void pagesEqualTheModel(long seed, @TempDir Path directory) throws IOException {
    random = new Random(seed);
    cluster = new ReadCluster(directory);
    cluster.activateLatestLevel();
    rollOver();
    for (int step = 0; step < STEP_COUNT; step++) {
      runStep(1 + random.nextLong(generationCount));
    }
    while (!readers.isEmpty()) {
      readers.removeIf(reader -> !reader.checkNextPage());
    }
  }

  private void runStep(long generation) throws IOException {
    switch (random.nextInt(20)) {
      case 0, 1, 2 -> createDocuments(generation, 1 + random.nextInt(4));
      case 3, 4 -> changeDocuments(generation);
      case 5, 6 -> getEngine(generation).flush();
      case 7 -> getEngine(generation).forceMerge(1);
      case 8 -> changeGenerations(generation);
      case 9 -> {
        if (weightTypes.putIfAbsent(generation, choose(WEIGHT_TYPES)) == null) {
          cluster.addField(generation, "weight", weightTypes.get(generation));
        }
      }
      case 10, 11 -> readers.add(new Reader());
      case 12, 13 -> {
        Search search = generateSearch();
        // A count reads a segment's list of deletions, which later searches then use.
        for (int size : new int[] {0, search.hits.size()}) {
          Response response =
              send(
                  "POST /events/_search?" + PREFERENCE, "'size':" + size + "," + search.properties);
          assertHits(response, search, search.hits.subList(0, size));
        }
      }
      default -> {
        if (!readers.isEmpty()) {
          Reader reader = choose(readers);
          if (!reader.checkNextPage()) {
            readers.remove(reader);
          }
        }
      }
    }
  }

  private void changeGenerations(long generation) throws IOException {
    if (generationCount < MAX_GENERATION_COUNT && random.nextBoolean()) {
      rollOver();
      return;
    }
    applyRecord(
        generation,
        openWriter(generation).prepareMerge(MergeWriter::putReset, getIndex(generation)));
    ShardIndex engine = getEngine(generation);
    engine.compact(new CompactionSpec(engine.getAppliedEnd(), random.nextBoolean() ? "tag" : null));
  }

  /** Pins the new memory tail while it has no deletions. */
  private void rollOver() throws IOException {
    cluster.rollOver(++generationCount);
    createDocuments(generationCount, LARGE_WRITE_COUNT);
    readers.add(new Reader());
  }

  private void createDocuments(long generation, int count) throws IOException {
    List<WriteItem> items = new ArrayList<>();
    for (int i = 0; i < count; i++) {
      items.add(putDocument("d" + writeCount, generation));
    }
    writeItems(generation, items);
  }

  private void changeDocuments(long generation) throws IOException {
    List<WriteItem> items = new ArrayList<>();
    for (int remaining = 1 + random.nextInt(3); remaining > 0; remaining--) {
      String id =
          choose(
                  documents.values().stream()
                      .filter(other -> other.generation == generation)
                      .toList())
              .id;
      documents.remove(id);
      items.add(
          random.nextBoolean()
              ? putDocument(id, generation)
              : createItem(WriteItem.Type.DELETE, id, ""));
    }
    writeItems(generation, items);
  }

  private WriteItem putDocument(String id, long generation) {
    String type = weightTypes.get(generation);
    Double weight = null;
    if (type != null && random.nextInt(4) > 0) {
      weight =
          switch (type) {
            case "float" -> (double) (random.nextInt(-30, 30) / 10f);
            case "double" -> random.nextInt(-30, 30) / 10.0;
            default -> (double) random.nextInt(-3, 3);
          };
    }
    int value = writeCount++;
    documents.put(id, new Document(id, generation, value, weight));
    return createItem(
        WriteItem.Type.INDEX,
        id,
        "{'@timestamp':%d,'value':%d,'tag':'t%d'%s}"
            .formatted(
                BASE_MILLIS + value,
                value,
                value % 2,
                weight == null ? "" : ",'weight':" + weight));
  }

  private Search generateSearch() {
    boolean isFiltered = random.nextBoolean();
    boolean isMissingFirst = random.nextBoolean();
    String sort = "{'@timestamp':'desc'}";
    Comparator<Document> order = Comparator.comparingInt(Document::value).reversed();
    if (random.nextInt(3) > 0) {
      sort =
          "[{'weight':{'missing':'%s'%s}},'value']"
              .formatted(
                  isMissingFirst ? "_first" : "_last",
                  weightTypes.isEmpty() ? ",'unmapped_type':'keyword'" : "");
      Comparator<Double> weights = Comparator.naturalOrder();
      order =
          Comparator.comparing(
                  Document::weight,
                  isMissingFirst ? Comparator.nullsFirst(weights) : Comparator.nullsLast(weights))
              .thenComparingInt(Document::value);
    }
    return new Search(
        "'track_total_hits':true,'_source':'value','sort':%s,'query':%s"
            .formatted(sort, isFiltered ? "{'term':{'tag':'t0'}}" : "{'match_all':{}}"),
        documents.values().stream()
            .filter(document -> !isFiltered || document.value % 2 == 0)
            .sorted(order)
            .toList());
  }

  private static void assertHits(Response response, Search search, List<Document> expected) {
    assertThat(response.listHitIds())
        .as(search.properties)
        .isEqualTo(expected.stream().map(Document::id).toList());
    assertThat(
            response.body().at("/hits/hits").findValues("value").stream()
                .map(JsonNode::asInt)
                .toList())
        .isEqualTo(expected.stream().map(Document::value).toList());
    assertThat(response.body().at("/hits/total/value").asInt()).isEqualTo(search.hits.size());
  }

  private void writeItems(long generation, List<WriteItem> items) throws IOException {
    applyRecord(
        generation,
        openWriter(generation).prepare(new RequestId(1, 1), items, getIndex(generation)));
  }

  private void applyRecord(long generation, Object prepared) {
    assertThat(((ShardWriter.Prepared) prepared).results())
        .allMatch(WriteResult.Success.class::isInstance);
    getEngine(generation).apply(((ShardWriter.Prepared) prepared).record());
  }

  private ShardIndex getEngine(long generation) {
    return cluster.getCopy("a", generation).index;
  }

  private ShardWriter openWriter(long generation) throws IOException {
    return getEngine(generation).openWriter(1, INCARNATION);
  }

  /** Unlike a backing index, a plain one lets a write change a document's timestamp. */
  private IndexInfo getIndex(long generation) {
    return cluster.metadata.getState().indices().get(generation).toBuilder().clearStream().build();
  }

  private static WriteItem createItem(WriteItem.Type type, String id, String source) {
    byte[] bytes = ReadCluster.toJson(source).getBytes(StandardCharsets.UTF_8);
    return new WriteItem(type, id, -1, -1, bytes, 0, bytes.length);
  }

  private Response send(String requestLine, String properties) {
    return cluster.sendRequest(choose(DATA_NODES), requestLine, "{" + properties + "}");
  }

  private <T> T choose(List<T> choices) {
    return choices.get(random.nextInt(choices.size()));
  }

  /** A scroll or a point in time. Any node coordinates each page. */
  private final class Reader {
    private final Search search = generateSearch();
    private final int pageSize = 1 + search.hits.size() / random.nextInt(2, 12);
    private final String properties = "'size':" + pageSize + "," + search.properties;
    private final boolean isScroll = random.nextBoolean();
    private String pit = "";
    private Response page;
    private int readCount;

    Reader() {
      if (isScroll) {
        acceptPage(send("POST /events/_search?scroll=1h&" + PREFERENCE, properties));
      } else {
        Response opened = send("POST /events/_pit?keep_alive=1h&" + PREFERENCE, "");
        pit = "'pit':{'id':" + opened.body().get("id") + "},";
      }
    }

    /** Returns false after the last page. */
    boolean checkNextPage() {
      if (isScroll) {
        String request = "'scroll_id':" + page.body().get("_scroll_id");
        // The response to the first id cannot be repeated.
        if (readCount > pageSize && random.nextInt(3) == 0) {
          var _ = send("POST /_search/scroll", request);
        }
        acceptPage(send("POST /_search/scroll", request));
      } else {
        String after =
            page == null ? "" : ",'search_after':" + page.body().findValues("sort").getLast();
        assertHits(send("POST /_search", pit + "'size':0," + search.properties), search, List.of());
        acceptPage(send("POST /_search", pit + properties + after));
      }
      return !page.listHitIds().isEmpty();
    }

    private void acceptPage(Response response) {
      int end = Math.min(readCount + pageSize, search.hits.size());
      assertHits(response, search, search.hits.subList(readCount, end));
      page = response;
      readCount = end;
    }
  }
}
