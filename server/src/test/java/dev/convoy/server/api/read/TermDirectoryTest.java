package dev.convoy.server.api.read;

import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.index.CompactionSpec;
import dev.convoy.index.ShardIndex;
import dev.convoy.index.ShardWriter;
import dev.convoy.index.directory.CopyCoverage;
import dev.convoy.index.directory.SummarySet;
import dev.convoy.index.directory.TermDirectory;
import dev.convoy.index.directory.TermMatches;
import dev.convoy.index.mapping.Mapping;
import dev.convoy.model.GeneratedId;
import dev.convoy.model.RecordBatch;
import dev.convoy.model.RequestId;
import dev.convoy.model.ShardId;
import dev.convoy.model.WriteItem;
import dev.convoy.model.merge.MergeWriter;
import dev.convoy.model.proto.IndexInfo;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import org.apache.lucene.store.FSDirectory;
import org.apache.lucene.util.IOUtils;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Node a has a term directory, and must answer like node b, which has equal copies and none. */
class TermDirectoryTest {
  /** Enough for the unique values of the oldest generations to become fingerprints. */
  private static final int GENERATION_COUNT = 30;

  private static final int EVENTS_PER_GENERATION = 40;

  /** Less than the postings of two generations, so that runs spill and merge. */
  private static final int BUFFER_BYTES = 8_000;

  private static final long INCARNATION = 1L << 50;
  private static final String NEWEST_FIRST = "'size':3,'sort':{'@timestamp':'desc'}";
  private static final List<String> QUERIES =
      List.of(
          "{'term':{'tag':'t3'}}",
          "{'term':{'tag':{'value':'absent'}}}",
          "{'term':{'tag':'unique-41'}}",
          "{'term':{'tag':7}}",
          "{'term':{'tag':{'value':'T3','case_insensitive':true}}}",
          "{'terms':{'tag':['t1','t2','t2','unique-82','unique-1190']}}",
          "{'match':{'tag':'t4'}}",
          "{'match':{'tag':''}}",
          "{'match':{'tag':{'query':'T4 t5','analyzer':'standard'}}}",
          "{'match_phrase':{'tag':{'query':'t4'}}}",
          "{'match':{'note':'B'}}",
          "{'term':{'value':500}}",
          "{'term':{'unmapped':'t3'}}",
          "{'term':{'_index':'events'}}",
          "{'term':{'_id':'id-404'}}",
          "{'ids':{'values':['id-44','id-800','absent','%s']}}"
              .formatted(new GeneratedId(new ShardId(3, 0), 1, 1, 2)),
          "{'constant_score':{'filter':{'term':{'tag':'t3'}}}}",
          "{'bool':{'filter':[{'term':{'tag':'t3'}},{'range':{'value':{'lt':700}}}]}}",
          "{'bool':{'must':{'term':{'tag':'t3'}},'must_not':{'term':{'tag':'t2'}}}}",
          "{'bool':{'must':{'term':{'tag':'t3'}},'should':{'term':{'tag':'t2'}}}}",
          "{'bool':{'must':{'term':{'tag':'t3'}},'should':{'term':{'tag':'t2'}},'minimum_should_match':1}}",
          "{'bool':{'must_not':{'term':{'tag':'t3'}}}}",
          "{'bool':{'filter':[{'term':{'tag':'absent'}},{'term':{'value':'no number'}}]}}");
  private static final List<String> OPTIONS =
      List.of(
          NEWEST_FIRST,
          NEWEST_FIRST + ",'track_total_hits':5",
          NEWEST_FIRST + ",'track_total_hits':false,'from':7",
          NEWEST_FIRST + ",'track_scores':true",
          NEWEST_FIRST + ",'search_after':[100600]",
          NEWEST_FIRST + ",'collapse':{'field':'tag'}",
          "'size':3,'sort':{'@timestamp':{'order':'desc','missing':'_first'}}",
          "'size':3,'sort':'@timestamp'",
          "'size':3",
          "'size':0",
          "'size':0,'aggs':{'sum':{'sum':{'field':'value'}}}",
          "'size':0,'aggs':{'tags':{'terms':{'field':'tag','min_doc_count':0}}}");

  private final SplittableRandom random = new SplittableRandom(1);
  private final Map<Long, CopyCoverage.Copy> copies = new HashMap<>();
  private @TempDir Path root;
  private ReadCluster cluster;
  private TermDirectory directory;
  private long nowNanos;

  @BeforeEach
  void indexGenerations() throws IOException {
    cluster = new ReadCluster(root);
    for (long uuid = cluster.metadata.getState().indices().size() + 1L;
        uuid <= GENERATION_COUNT;
        uuid++) {
      cluster.rollOver(uuid);
    }
    openDirectory();
    for (long uuid = 1; uuid <= GENERATION_COUNT; uuid++) {
      long first = uuid * EVENTS_PER_GENERATION;
      long middle = first + EVENTS_PER_GENERATION / 2;
      writeItems(uuid, LongStream.range(first, middle).mapToObj(this::createEvent).toList());
      writeItems(
          uuid,
          LongStream.range(middle, first + EVENTS_PER_GENERATION)
              .mapToObj(this::createEvent)
              .toList());
      if (uuid % 7 == 0) {
        runMaintenance();
      }
    }
    runMaintenance();
  }

  @AfterEach
  void closeCluster() throws IOException {
    directory.close();
    cluster.close();
  }

  @Test
  void resultsAreEqualWhileCopiesChangeAndAreIndexedAgain() throws IOException {
    assertEqualResults();

    writeItems(
        2, List.of(createItem(WriteItem.Type.INDEX, "late", "{'@timestamp':105000,'tag':'t3'}")));
    writeItems(4, List.of(createItem(WriteItem.Type.INDEX, "undated", "{'tag':['t3','7','']}")));
    writeItems(10, List.of(createItem(WriteItem.Type.DELETE, "id-404", "")));
    writeItems(
        20,
        List.of(
            createItem(WriteItem.Type.INDEX, "id-800", "{'@timestamp':100800,'tag':'absent'}")));
    assertThat(directory.getCoverage().getUncoveredShards()).hasSize(4);
    assertEqualResults();

    runMaintenance();
    assertEqualResults();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"{'type':'alias','path':'tag'}", "{'type':'constant_keyword','value':'t3'}"})
  void fieldThatOnlyTheCatalogHasIsSearched(String definition) throws IOException {
    Mapping update =
        Mapping.parse("{'properties':{'unmapped':%s}}".formatted(definition).replace('\'', '"'));
    cluster.updateIndex(
        3,
        index ->
            index.setMappingJson(Mapping.parse(index.getMappingJson()).merge(update).toJson()));

    assertEqualResults();
  }

  @Test
  void generationThatMapsTheFieldAsTextIsSearched() throws IOException {
    long uuid = GENERATION_COUNT + 1;
    cluster.rollOver(uuid);
    cluster.updateIndex(
        uuid, index -> index.setMappingJson(index.getMappingJson().replace("keyword", "text")));
    cluster.rollOver(uuid + 1);
    reopenDirectory();
    writeItems(uuid, List.of(createItem(WriteItem.Type.INDEX, "text", "{'tag':'two words'}")));
    runMaintenance();

    assertThat(search("a", "{'match':{'tag':'Words'}}", "'size':3").listHitIds())
        .containsExactly("text");
    assertThat(copies.keySet())
        .filteredOn(other -> findMatches("Words").mayMatch(new ShardId(other, 0)))
        .containsExactly(uuid);
  }

  @Test
  void lookupAfterARestartOpensOnlyTheShardsOfItsHits() throws IOException {
    reopenDirectory();

    assertThat(listOpenedGenerations("{'term':{'tag':'absent'}}")).isSubsetOf(30L);
    assertThat(listOpenedGenerations("{'term':{'tag':'t3'}}")).isSubsetOf(28L, 29L, 30L);
    assertThat(listOpenedGenerations("{'term':{'tag':'unique-41'}}"))
        .contains(1L)
        .isSubsetOf(1L, 30L);
    assertThat(listOpenedGenerations("{'ids':{'values':['id-404']}}"))
        .contains(10L)
        .isSubsetOf(10L, 30L);
  }

  @Test
  void lookupExcludesNoShardThatChangesOrIsIndexedAfterIt() throws IOException {
    var shardId = new ShardId(5, 0);
    TermMatches matches = findMatches("new");
    assertThat(matches.mayMatch(shardId)).isFalse();

    writeItems(5, List.of(createItem(WriteItem.Type.INDEX, "new", "{'tag':'new'}")));
    assertThat(matches.mayMatch(shardId)).isTrue();

    runMaintenance();
    CopyCoverage coverage = directory.getCoverage();
    assertThat(
            new SummarySet(coverage, () -> List.of(coverage.findSummary(shardId)))
                .listMatches(matches, BitSet.valueOf(new long[] {1})))
        .containsExactly(new TermMatches.Match(coverage.findSummary(shardId), TermMatches.UNKNOWN));
    assertThat(matches.mayMatch(shardId)).isTrue();
  }

  @Test
  void idThatNoShardHasIsReadOnceForAllGenerations() throws IOException {
    assertThat(directory.mayHoldId(copies.get(10L), "id-987654")).isFalse();
    long readCount = directory.getPageReadCount();
    assertThat(directory.mayHoldId(copies.get(11L), "id-987654")).isFalse();
    assertThat(directory.getPageReadCount()).isEqualTo(readCount);
  }

  @Test
  void idCheckExcludesOnlyAbsentIds() throws IOException {
    assertThat(directory.mayHoldId(copies.get(10L), "id-404")).isTrue();
    assertThat(directory.mayHoldId(copies.get(11L), "id-404")).isFalse();
    assertThat(
            directory.mayHoldId(
                copies.get(11L), new GeneratedId(new ShardId(11, 0), 1, 1, 2).toString()))
        .isTrue();

    writeItems(11, List.of(createEvent(404)));

    assertThat(directory.mayHoldId(copies.get(11L), "id-404")).isTrue();
  }

  @Test
  void sealedCopiesStayCoveredAndCanBeIndexedAgain() throws IOException {
    for (long uuid : copies.keySet()) {
      ShardIndex index = cluster.getCopy("a", uuid).index;
      var reset =
          (ShardWriter.Prepared)
              index
                  .openWriter(1, INCARNATION)
                  .prepareMerge(
                      MergeWriter::putReset, cluster.metadata.getState().indices().get(uuid));
      applyRecord(uuid, reset.record());
      assertThat(directory.getCoverage().getUncoveredShards()).isEmpty();
      index.compact(new CompactionSpec(index.getAppliedEnd(), uuid % 2 == 0 ? "tag" : null));
    }
    reopenDirectory();
    assertThat(directory.getCoverage().getUncoveredShards()).isEmpty();

    directory.close();
    IOUtils.rm(root.resolve("terms"));
    openDirectory();
    runMaintenance();
    assertEqualResults();
    assertThat(listOpenedGenerations("{'term':{'tag':'t3'}}")).isSubsetOf(28L, 29L, 30L);
  }

  @Test
  void replacedCopyOfTheSameLengthIsNotCovered() throws IOException {
    directory.close();
    directory = new TermDirectory(root.resolve("terms"), BUFFER_BYTES, _ -> null);

    var shardId = new ShardId(5, 0);
    directory.getCoverage().createCopy(shardId, 2, cluster.getCopy("a", 5).index).register();

    assertThat(directory.getCoverage().getUncoveredShards()).containsExactly(shardId);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void damagedRunsChangeNoResultAndAreRebuilt(boolean isTruncated) throws IOException {
    for (String name : FSDirectory.listAll(root.resolve("terms"))) {
      Path run = root.resolve("terms").resolve(name);
      byte[] bytes = Files.readAllBytes(run);
      for (int offset = 0; offset < bytes.length / 2; offset += 100) {
        bytes[offset] ^= 1;
      }
      Files.write(run, isTruncated ? Arrays.copyOf(bytes, 9) : bytes);
    }
    reopenDirectory();
    assertEqualResults();

    runMaintenance();
    assertThat(listOpenedGenerations("{'term':{'tag':'t3'}}")).isSubsetOf(28L, 29L, 30L);
  }

  @Test
  void erasureIsPendingAcrossARestartUntilTheHashOfADeletedValueIsGone() throws IOException {
    var shardId = new ShardId(4, 0);
    assertThat(directory.advanceErasure(shardId)).isTrue();
    writeItems(4, List.of(createItem(WriteItem.Type.DELETE, "id-164", "")));
    reopenDirectory();
    assertThat(findMatches("unique-164").countCandidates()).isOne();

    assertThat(directory.advanceErasure(shardId)).isFalse();
    directory.runMaintenance(nowNanos);

    assertThat(directory.advanceErasure(shardId)).isTrue();
    assertThat(findMatches("unique-164").countCandidates()).isZero();
  }

  @Test
  void hashesOfRemovedCopiesLeaveTheFiles() throws IOException {
    copies.values().forEach(CopyCoverage.Copy::unregister);

    runMaintenance();

    assertThat(findMatches("t3").countCandidates()).isZero();
    assertThat(directory.getSizeBytes()).isLessThan(50);
    assertThat(FSDirectory.listAll(root.resolve("terms"))).hasSize(1);
  }

  private void assertEqualResults() {
    for (String query : QUERIES) {
      for (String options : OPTIONS) {
        ReadCluster.Response expected = search("b", query, options);
        ReadCluster.Response actual = search("a", query, options);
        assertThat(actual.formatError()).as(query + options).isEqualTo(expected.formatError());
        for (String member : List.of("hits", "aggregations")) {
          assertThat(actual.body().path(member))
              .as(query + options)
              .isEqualTo(expected.body().path(member));
        }
        if (query.equals(QUERIES.getFirst())) {
          assertThat(actual.status()).as(options).isEqualTo(200);
        }
      }
    }
  }

  private List<Long> listOpenedGenerations(String query) {
    Predicate<Long> pollSearched = uuid -> cluster.getCopy("a", uuid).index.pollSearched();
    var _ = copies.keySet().stream().filter(pollSearched).toList();
    assertThat(search("a", query, NEWEST_FIRST).status()).isEqualTo(200);
    return copies.keySet().stream().filter(pollSearched).toList();
  }

  private ReadCluster.Response search(String node, String query, String options) {
    return cluster.sendRequest(
        node,
        "POST /events/_search?preference=_local",
        "{'query':%s,%s}".formatted(query, options));
  }

  private TermMatches findMatches(String tag) {
    return directory.findMatches("tag", Set.of(tag), () -> {}, () -> {});
  }

  private void reopenDirectory() throws IOException {
    directory.close();
    openDirectory();
  }

  private void openDirectory() throws IOException {
    Map<Long, IndexInfo> indices = cluster.metadata.getState().indices();
    directory =
        new TermDirectory(
            root.resolve("terms"), BUFFER_BYTES, shardId -> indices.get(shardId.indexUuid()));
    for (long uuid : indices.keySet()) {
      copies.put(
          uuid,
          directory
              .getCoverage()
              .createCopy(new ShardId(uuid, 0), 1, cluster.getCopy("a", uuid).index));
      copies.get(uuid).register();
      // Searches reach idle copies through their set, and the others one by one.
      cluster.getCopy("a", uuid).setIdleGroup(uuid % 5 == 3 ? null : System::nanoTime);
    }
    cluster.termDirectories.put("a", directory);
  }

  /** The first pass sees each copy's end, and the second finds the copy idle. */
  private void runMaintenance() throws IOException {
    directory.runMaintenance(nowNanos);
    nowNanos += TimeUnit.HOURS.toNanos(1);
    directory.runMaintenance(nowNanos);
    assertThat(directory.getCoverage().getUncoveredShards()).isEmpty();
  }

  private void writeItems(long uuid, List<WriteItem> items) throws IOException {
    ShardIndex primary = cluster.getCopy("a", uuid).index;
    // Unlike a backing index, a plain one takes documents without a timestamp.
    IndexInfo index =
        cluster.metadata.getState().indices().get(uuid).toBuilder().clearStream().build();
    RecordBatch record =
        ((ShardWriter.Prepared) primary.openWriter(1, 1).prepare(new RequestId(1, 1), items, index))
            .record();
    applyRecord(uuid, record);
  }

  private void applyRecord(long uuid, RecordBatch record) throws IOException {
    ShardIndex primary = cluster.getCopy("a", uuid).index;
    copies.get(uuid).announceBatch(record);
    cluster.getCopy("a", uuid).setIdleGroup(uuid % 5 == 3 ? null : System::nanoTime);
    primary.apply(record);
    primary.flush();
    cluster.getCopy("b", uuid).index.apply(record);
  }

  /** Timestamps of neighboring generations overlap. Every third generation has several tags. */
  private WriteItem createEvent(long number) {
    String tags = number % 41 == 0 ? "'unique-" + number + "'" : "'t" + random.nextInt(12) + "'";
    if (number / EVENTS_PER_GENERATION % 3 == 0) {
      tags += ",'t" + random.nextInt(4) + "'";
    }
    return createItem(
        WriteItem.Type.CREATE,
        number % 4 == 0 ? "id-" + number : null,
        "{'@timestamp':%d,'value':%d,'tag':[%s],'note':'a b'}"
            .formatted(100_000 + number + random.nextInt(30), number, tags));
  }

  private static WriteItem createItem(WriteItem.Type type, String id, String source) {
    byte[] bytes = ReadCluster.toJson(source).getBytes(StandardCharsets.UTF_8);
    return new WriteItem(type, id, -1, -1, bytes, 0, bytes.length);
  }
}
