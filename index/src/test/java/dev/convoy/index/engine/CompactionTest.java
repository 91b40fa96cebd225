package dev.convoy.index.engine;

import static dev.convoy.index.engine.LuceneOracle.assertMatchesModel;
import static dev.convoy.index.engine.RandomLog.INDEX;
import static dev.convoy.index.engine.RandomLog.SHARD_ID;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.convoy.index.CommitFiles;
import dev.convoy.index.CompactionSpec;
import dev.convoy.index.ShardSnapshot;
import dev.convoy.index.ShardWriter;
import dev.convoy.index.engine.segment.SegmentName;
import dev.convoy.index.write.WriteLimits;
import dev.convoy.model.CompactionStatus;
import dev.convoy.model.CorruptDataException;
import dev.convoy.model.GeneratedId;
import dev.convoy.model.MemoryBudget;
import dev.convoy.model.RecordBatch;
import dev.convoy.model.RequestId;
import dev.convoy.model.WriteItem;
import dev.convoy.model.merge.IdPage;
import dev.convoy.model.merge.MergeWriter;
import dev.convoy.model.merge.RecordSnapshot;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class CompactionTest {
  /** Gives even a small prefix several files. */
  private static final EngineResources SMALL_FILES =
      new EngineResources(
          Long.MAX_VALUE,
          Long.MAX_VALUE,
          new MemoryBudget("dictionaries", Long.MAX_VALUE),
          new WriteLimits(),
          _ -> true,
          200);

  @TempDir Path directory;

  @ParameterizedTest
  @CsvSource({"0,", "1, key", "2, tag", "3,"})
  void searchesMatchIndexWriterAcrossResetsAndCompactions(long seed, String sortField)
      throws IOException {
    try (var log = new RandomLog(directory, seed)) {
      ShardEngine engine = log.getPrimary();
      for (int round = 0; round < 2; round++) {
        log.appendOperations(400);
        long first = log.appendReset();
        log.appendOperations(200);
        long second = log.appendReset();
        log.appendOperations(100);
        assertMatchesModel(engine, log);
        engine.forceMerge(1);
        log.appendOperations(50);
        var documents = Map.copyOf(log.getLiveDocuments());
        try (ShardSnapshot before = engine.acquireSnapshot()) {
          for (long end : List.of(first, second)) {
            engine.compact(new CompactionSpec(end, sortField));
            log.appendOperations(50);
            assertMatchesModel(engine, log);
          }
          assertMatchesModel(before, documents, log.getUsedIds());
        }
      }
    }
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void compactedInstalledAndUntouchedCopiesHaveTheSameRecords(long seed) throws IOException {
    var random = new SplittableRandom(seed);
    var ids = new ArrayList<String>();
    try (var untouched = openCopy("untouched")) {
      for (int round = 0; round < 8; round++) {
        try (var compacted = openCopy("compacted");
            var installed = openCopy("installed")) {
          List<ShardEngine> copies = List.of(compacted, installed, untouched);
          long incarnation = (1L << 50) + round;
          ShardWriter writer = compacted.openWriter(1, incarnation);
          // Some rounds change no earlier id, so their compaction keeps files.
          List<String> targets = round % 3 == 2 ? new ArrayList<>() : ids;
          var records = new ArrayList<>(prepareWrites(writer, incarnation, targets, random, 300));
          records.add(
              ((ShardWriter.Prepared) writer.prepareMerge(MergeWriter::putReset, INDEX)).record());
          long end = writer.getPreparedEnd();
          records.addAll(
              prepareWrites(writer, incarnation, targets, random, round % 3 == 0 ? 150 : 0));
          copies.forEach(copy -> copy.apply(RecordBatch.concatenate(records)));

          compacted.compact(new CompactionSpec(end, null));
          installed.installCompacted(listSealedFiles(compacted));
          for (ShardEngine copy : List.of(compacted, installed)) {
            assertThat(copy.readHistory(records.getFirst().firstSeqNo(), 0)).isNull();
            assertThat(copy.hasPrefix(end, untouched.readPage(end, 0).digestBefore())).isTrue();
            assertThat(describeRecords(copy)).isEqualTo(describeRecords(untouched));
            assertThat(copy.getLineage().toBytes()).isEqualTo(untouched.getLineage().toBytes());
            assertThat(copy.getCompactionStatus().liveCount())
                .isEqualTo(untouched.getStatistics().documentCount());
            copy.flush();
          }
        }
      }
    }
    try (var compacted = openCopy("compacted")) {
      assertThat(listSealedFiles(compacted)).hasSizeGreaterThan(1);
    }
  }

  @Test
  void compactionOfDeletedDocumentsKeepsTheirTombstones() throws IOException {
    try (var engine = openCopy("copy")) {
      ShardWriter writer = engine.openWriter(1, 1L << 50);
      var random = new SplittableRandom(1);
      var ids = new ArrayList<String>();
      prepareWrites(writer, 1L << 50, ids, random, 2000).forEach(engine::apply);
      for (String id : ids) {
        engine.apply(prepareWrite(writer, WriteItem.Type.DELETE, id, "").record());
      }
      long garbageEnd = engine.getAppliedEnd();
      engine.flush();
      engine.apply(
          ((ShardWriter.Prepared) writer.prepareMerge(MergeWriter::putReset, INDEX)).record());
      long end = engine.getAppliedEnd();
      try (var _ = engine.acquireCommit()) {
        engine.compact(new CompactionSpec(end, null));
        assertThat(engine.hasCompactedSources()).isTrue();
      }
      assertThat(engine.hasCompactedSources()).isFalse();
      assertThat(engine.getCompactionStatus())
          .isEqualTo(new CompactionStatus(end, end, 0, 0, garbageEnd, ids.size(), 0));
      assertThat(describeRecords(engine)).hasSize(ids.size());
    }
  }

  @Test
  void statusCountsNoopUpdatesAndDeletesOfMissingDocuments() throws IOException {
    try (var engine = openCopy("copy")) {
      ShardWriter writer = engine.openWriter(1, 1L << 50);
      engine.apply(prepareWrite(writer, WriteItem.Type.INDEX, "a", "{\"tag\":\"x\"}").record());
      engine.apply(
          prepareWrite(writer, WriteItem.Type.UPDATE, "a", "{\"doc\":{\"tag\":\"x\"}}").record());
      engine.flush();
      engine.apply(prepareWrite(writer, WriteItem.Type.DELETE, "b", "").record());

      assertThat(engine.getCompactionStatus().emptyOperationCount()).isEqualTo(2);
    }
  }

  @Test
  void crashAfterAnyFileOfACompactionLeavesTheOldOrTheNewCommit() throws IOException {
    try (var log = new RandomLog(openCopy("copy"), 2)) {
      log.appendOperations(300);
      log.getPrimary().compact(new CompactionSpec(log.appendReset(), null));
      long previousEnd = log.getPrimary().getHistoryStart();
      log.appendOperations(300);
      long end = log.appendReset();
      log.getPrimary().flush();
      try (CommitFiles old = log.getPrimary().acquireCommit()) {
        log.getPrimary().compact(new CompactionSpec(end, null));
        List<Path> sealed = listSealedFiles(log.getPrimary());
        for (int count : List.of(1, sealed.size() - 1, sealed.size())) {
          Path crashed =
              linkFiles(
                  Stream.concat(old.listFiles().stream(), sealed.stream().limit(count)).toList());
          try (var engine = ShardEngine.open(crashed, SHARD_ID)) {
            boolean isFinished = count == sealed.size();
            assertThat(engine.getHistoryStart()).isEqualTo(isFinished ? end : previousEnd);
            assertThat(crashed.toFile().list())
                .hasSameSizeAs(isFinished ? sealed : old.listFiles());
            assertMatchesModel(engine, log);
          }
        }
        Path incomplete = linkFiles(sealed.subList(0, sealed.size() - 1));
        assertThatThrownBy(() -> ShardEngine.open(incomplete, SHARD_ID))
            .isInstanceOf(CorruptDataException.class);
        assertThat(incomplete.toFile().list()).hasSize(sealed.size() - 1);
      }
    }
  }

  @Test
  void refusesTheSealedFilesOfAnotherHistory() throws IOException {
    try (var first = new RandomLog(openCopy("first"), 0);
        var second = new RandomLog(openCopy("second"), 0)) {
      first.appendDocument("a");
      second.appendDocument("b");
      second.appendReset();
      first.getPrimary().compact(new CompactionSpec(first.appendReset(), null));
      assertThatThrownBy(
              () -> second.getPrimary().installCompacted(listSealedFiles(first.getPrimary())))
          .hasMessageContaining("another history");
      assertMatchesModel(second.getPrimary(), second);
    }
  }

  private ShardEngine openCopy(String name) throws IOException {
    return ShardEngine.open(directory.resolve(name), SHARD_ID, SMALL_FILES);
  }

  private Path linkFiles(List<Path> files) throws IOException {
    Path target = Files.createTempDirectory(directory, "crashed");
    for (Path file : files) {
      Files.createLink(target.resolve(file.getFileName()), file);
    }
    return target;
  }

  private static List<Path> listSealedFiles(ShardEngine engine) throws IOException {
    try (CommitFiles commit = engine.acquireCommit()) {
      return commit.listFiles().stream()
          .filter(file -> SegmentName.parse(file.getFileName().toString()).isSealed())
          .toList();
    }
  }

  /** Describes the record and the document of every id that the copy lists. */
  private static Map<String, List<Object>> describeRecords(ShardEngine engine) throws IOException {
    var records = new TreeMap<String, List<Object>>();
    try (RecordSnapshot snapshot = engine.acquireRecords()) {
      for (long seqNo = 0; seqNo < engine.getAppliedEnd(); ) {
        IdPage page = snapshot.listIds(seqNo, 100);
        for (String id : page.idsBySeqNo().values()) {
          ShardSnapshot.StoredDocument document = engine.findDocument(id);
          records.put(
              id,
              document == null
                  ? List.of(snapshot.findRecord(id))
                  : List.of(
                      snapshot.findRecord(id),
                      document.id(),
                      document.seqNo(),
                      document.primaryTerm(),
                      document.version(),
                      new String(document.source(), UTF_8)));
        }
        seqNo = page.end();
      }
    }
    return records;
  }

  private static List<RecordBatch> prepareWrites(
      ShardWriter writer, long incarnation, List<String> ids, SplittableRandom random, int count)
      throws IOException {
    var records = new ArrayList<RecordBatch>();
    while (records.size() < count) {
      String source =
          "{ \"@timestamp\":%d,\"tag\": \"t%d\"}"
              .formatted(1_800_000_000_000L + random.nextInt(1000), random.nextLong());
      boolean isNew = ids.isEmpty() || random.nextInt(3) == 0;
      boolean isGenerated = isNew && random.nextBoolean();
      if (isNew) {
        ids.add(
            isGenerated
                ? new GeneratedId(SHARD_ID, 1, incarnation, writer.getPreparedEnd()).toString()
                : "id-" + random.nextLong());
      }
      String id = isNew ? ids.getLast() : ids.get(random.nextInt(1 + random.nextInt(ids.size())));
      String update =
          "{\"doc\":{\"%s\":%d},\"doc_as_upsert\":true}"
              .formatted(random.nextBoolean() ? "number" : "rare", random.nextInt(2));
      ShardWriter.Prepared prepared =
          switch (isNew ? 0 : random.nextInt(6)) {
            case 0 -> prepareWrite(writer, WriteItem.Type.INDEX, isGenerated ? null : id, source);
            case 1 -> prepareWrite(writer, WriteItem.Type.DELETE, id, "");
            case 2 ->
                (ShardWriter.Prepared)
                    writer.prepareMerge(merge -> merge.putRecord(merge.findRecord(id)), INDEX);
            default -> prepareWrite(writer, WriteItem.Type.UPDATE, id, update);
          };
      records.add(prepared.record());
    }
    return records;
  }

  private static ShardWriter.Prepared prepareWrite(
      ShardWriter writer, WriteItem.Type type, String id, String source) throws IOException {
    byte[] bytes = source.getBytes(UTF_8);
    var item = new WriteItem(type, id, WriteItem.UNCONDITIONAL, 0, bytes, 0, bytes.length);
    return (ShardWriter.Prepared) writer.prepare(new RequestId(1, 1), List.of(item), INDEX);
  }
}
