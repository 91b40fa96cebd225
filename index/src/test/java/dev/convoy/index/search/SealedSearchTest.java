package dev.convoy.index.search;

import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.index.CompactionSpec;
import dev.convoy.index.ShardIndex;
import dev.convoy.index.ShardSnapshot;
import dev.convoy.index.ShardWriter;
import dev.convoy.index.engine.column.ColumnLeafReader;
import dev.convoy.index.engine.segment.SealedSegment;
import dev.convoy.index.engine.segment.encoding.ReadTrial;
import dev.convoy.index.write.InMemoryShard;
import dev.convoy.model.Json;
import dev.convoy.model.RecordBatch;
import dev.convoy.model.WriteItem;
import dev.convoy.model.merge.MergeWriter;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CancellationException;
import java.util.stream.IntStream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** Searches of a sealed shard equal those of an untouched copy, and lookups need few reads. */
final class SealedSearchTest {
  private static final int DOCUMENT_COUNT = 12_000;
  private static final int TAG_COUNT = 400;

  /** With this many terms, version 1 has the ordinals derived instead of stored. */
  private static final int WIDE_TAG_COUNT = 5_000;

  private static final long INCARNATION = 1L << 50;
  private static final String LOOKUP =
      "{'size':20,'query':{'bool':{'filter':{'term':{'tag':'t0'}}}},'sort':{'@timestamp':'desc'}}";
  private static final List<String> FILTERS =
      List.of(
          "{'match_all':{}}",
          "{'term':{'tag':'t7'}}",
          "{'geo_bounding_box':{'location':{'top':90,'bottom':-5,'left':-5,'right':100}}}",
          "{'geo_bounding_box':{'location':{'top':90,'bottom':-5,'left':85,'right':-170}}}",
          "{'prefix':{'tag':'t1'}}",
          "{'term':{'count':70000}}",
          "{'range':{'count':{'gte':-20000,'lt':90000}}}",
          "{'range':{'weight':{'gt':1.5}}}",
          "{'exists':{'field':'weight'}}",
          "{'match_phrase':{'note':'w1 w2'}}",
          "{'range':{'@timestamp':{'gte':'now-7s','lt':'now-6s'}}}",
          "{'geo_bounding_box':{'location':{'top':30,'bottom':20,'left':5,'right':20}}}",
          "{'geo_bounding_box':{'location':{'top':90,'bottom':70,'left':170,'right':-175}}}",
          "{'geo_distance':{'location':[179,-3],'distance':'900km'}}",
          "{'geo_distance':{'location':[0,88],'distance':'600km'}}",
          "{'geo_distance':{'location':[20,20],'distance':'1500km'}}");
  private static final List<String> OUTPUTS =
      List.of(
          "'size':30",
          "'size':100,'sort':{'@timestamp':'desc'}",
          "'sort':'@timestamp','collapse':{'field':'tag'}",
          "'sort':[{'weight':'desc'},'tag']",
          "'sort':[{'tag':'desc'},'count']",
          "'size':0,'aggs':{'t':{'terms':{'field':'tag'},'aggs':{'s':{'stats':{'field':'weight'}}}}}");

  @TempDir Path directory;

  @ParameterizedTest
  @CsvSource({
    ",false,true",
    "tag,false,true",
    "count,false,true",
    "weight,false,true",
    ",true,true",
    ",false,false",
    "tag,false,false",
    "count,false,false",
    "weight,false,false",
    ",true,false"
  })
  void sealedShardAnswersLikeAnUntouchedCopy(
      String sortField, boolean keepsAllColumns, boolean hasCapabilities) throws IOException {
    try (var untouched = SearchableShard.open(directory.resolve("untouched"));
        var sealed =
            SearchableShard.openWithCapabilities(directory.resolve("sealed"), hasCapabilities)) {
      sealed.engine().apply(writeDocuments(untouched, WIDE_TAG_COUNT));
      sealShard(sealed, sortField, keepsAllColumns);
      // The second compaction reads the derived columns of the first.
      untouched.engine().apply(createReset(untouched));
      sealed
          .engine()
          .apply(untouched.writeItems(List.of(generateItem(new Random(2), 0, 1)), INCARNATION));
      sealShard(sealed, sortField, keepsAllColumns);
      for (String filter : FILTERS) {
        for (String output : OUTPUTS) {
          String body = "{'track_total_hits':true,'query':" + filter + "," + output + "}";
          JsonNode expected = untouched.search(body);
          assertThat(expected.at("/hits/total/value").asInt()).as(body).isPositive();
          assertThat(sealed.search(body)).as(body).hasToString(expected.toString());
        }
      }
    }
  }

  /** Each attempt may read twice as many blocks as the last, so aborts hit every stage. */
  @ParameterizedTest
  @CsvSource({",false", "tag,true"})
  void abortedTrialsLeaveTheAnswersUnchanged(String sortField, boolean hasCapabilities)
      throws IOException {
    try (var untouched = SearchableShard.open(directory.resolve("untouched"));
        var sealed =
            SearchableShard.openWithCapabilities(directory.resolve("sealed"), hasCapabilities)) {
      sealed.engine().apply(writeDocuments(untouched, WIDE_TAG_COUNT));
      sealShard(sealed, sortField, false);
      int abortCount = 0;
      for (int index = 0; index < FILTERS.size(); index++) {
        String body =
            "{'query':" + FILTERS.get(index) + "," + OUTPUTS.get(index % OUTPUTS.size()) + "}";
        JsonNode actual = null;
        for (int maxReadCount = 0; maxReadCount < 64 && actual == null; ) {
          actual = new LimitedTrial(maxReadCount).trySearch(sealed, body);
          abortCount += actual == null ? 1 : 0;
          maxReadCount = 2 * maxReadCount + 1;
        }
        assertThat(actual == null ? sealed.search(body) : actual)
            .as(body)
            .hasToString(untouched.search(body).toString());
      }
      assertThat(abortCount).isGreaterThan(FILTERS.size());
    }
  }

  /**
   * In the order of the tag: one term block and one row block. In time order: the field's header, a
   * term block, a postings block, the rows of 20 hits, and the row that ends the search.
   */
  @ParameterizedTest
  @CsvSource({"tag,2", ",24"})
  void firstLookupReadsOnlyTheBlocksOfItsHits(String sortField, long maxReadCount)
      throws IOException {
    try (var shard = SearchableShard.open(directory)) {
      writeDocuments(shard, TAG_COUNT);
      sealShard(shard, sortField, false);
    }
    try (var shard = SearchableShard.open(directory);
        ShardSnapshot snapshot = shard.engine().acquireSnapshot()) {
      var reader = (ColumnLeafReader) snapshot.getReader().leaves().getFirst().reader();
      var segment = (SealedSegment) reader.getColumns();
      long openReadCount = segment.getReadCount();

      assertThat(shard.search(LOOKUP).findValues("_source")).hasSize(20);
      assertThat(openReadCount).isBetween(1L, 2L);
      assertThat(segment.getReadCount() - openReadCount).isBetween(2L, maxReadCount);
    }
  }

  static void sealShard(SearchableShard shard, String sortField, boolean keepsAllColumns)
      throws IOException {
    ShardIndex engine = shard.engine();
    engine.apply(createReset(shard));
    engine.compact(new CompactionSpec(engine.getAppliedEnd(), sortField, keepsAllColumns));
  }

  private static RecordBatch createReset(SearchableShard shard) throws IOException {
    ShardWriter writer = shard.engine().openWriter(1, INCARNATION);
    return ((ShardWriter.Prepared) writer.prepareMerge(MergeWriter::putReset, shard.index()))
        .record();
  }

  private static RecordBatch writeDocuments(SearchableShard shard, int tagCount)
      throws IOException {
    var random = new Random(1);
    return shard.writeItems(
        IntStream.range(0, DOCUMENT_COUNT)
            .mapToObj(number -> generateItem(random, number, tagCount))
            .toList());
  }

  /** The optional fields have one value each, and are dense enough for a bitmap. */
  private static WriteItem generateItem(Random random, int number, int tagCount) {
    ObjectNode document = Json.MAPPER.createObjectNode();
    if (number % 9 != 8) {
      document.put("tag", "t" + number * 2777 % tagCount);
    }
    document.put(
        "@timestamp", SearchableShard.NOW_MILLIS - DOCUMENT_COUNT + number - random.nextInt(100));
    if (random.nextBoolean()) {
      document.put("count", random.nextLong(-300, 300) * 10_000);
      document.put("note", "w" + random.nextInt(5) + " w" + random.nextInt(5));
    }
    if (random.nextBoolean()) {
      document.put("weight", random.nextGaussian());
      document.put("location", random.nextInt(-90, 91) + "," + random.nextInt(-180, 181));
    }
    return InMemoryShard.createItem(WriteItem.Type.INDEX, null, document.toString());
  }

  private static final class LimitedTrial extends ReadTrial {
    private int remainingReadCount;

    LimitedTrial(int maxReadCount) {
      remainingReadCount = maxReadCount;
    }

    /** Returns null if the search was aborted. */
    JsonNode trySearch(SearchableShard shard, String body) {
      try {
        return runAsCurrent(
            () -> {
              try {
                return shard.search(body);
              } catch (IOException exception) {
                throw new UncheckedIOException(exception);
              }
            });
      } catch (CancellationException _) {
        return null;
      }
    }

    @Override
    public void checkDeadline() {
      if (remainingReadCount-- == 0) {
        abortTrial();
      }
    }

    @Override
    public void abortTrial() {
      throw new CancellationException();
    }
  }

  /**
   * The search ends once each group has a hit, so it must not overlook one with only an old event.
   */
  @ParameterizedTest
  @ValueSource(strings = {"'rare'", "null"})
  void collapseInASortedFileFindsAGroupBehindTheOthers(String rareTag, @TempDir Path shardDirectory)
      throws IOException {
    int documentCount = 20_000;
    int rareNumber = documentCount - 500;
    try (SearchableShard shard = SearchableShard.open(shardDirectory)) {
      shard.writeItems(
          IntStream.range(0, documentCount)
              .mapToObj(
                  number ->
                      InMemoryShard.createItem(
                          WriteItem.Type.INDEX,
                          Integer.toString(number),
                          "{'@timestamp':%d,'tag':%s}"
                              .formatted(
                                  SearchableShard.NOW_MILLIS + number,
                                  number == rareNumber ? rareTag : number % 2)))
              .toList());
      sealShard(shard, "tag", false);

      JsonNode response =
          shard.search(
              "{'sort':{'@timestamp':'desc'},'collapse':{'field':'tag'},'track_total_hits':false}");

      assertThat(response.at("/hits/hits").findValuesAsString("_id"))
          .containsExactly("19999", "19998", Integer.toString(rareNumber));
    }
  }
}
