package dev.convoy.index.search;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.convoy.index.PinnedSnapshot;
import dev.convoy.index.RetainedMemory;
import dev.convoy.index.ShardIndex;
import dev.convoy.index.ShardSnapshot;
import dev.convoy.index.ShardWriter;
import dev.convoy.index.engine.EngineResources;
import dev.convoy.index.engine.ShardEngine;
import dev.convoy.index.write.InMemoryShard;
import dev.convoy.model.ErrorCode;
import dev.convoy.model.MemoryAccount;
import dev.convoy.model.MemoryBudget;
import dev.convoy.model.RequestId;
import dev.convoy.model.ShardId;
import dev.convoy.model.WriteItem;
import dev.convoy.model.proto.IndexInfo;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What engines hold on the heap is counted before it is allocated, and released afterwards. */
final class EngineMemoryTest {
  private final Random random = new Random(1);
  private final MemoryBudget dictionaries = new MemoryBudget("dictionaries", 3 << 20);
  private final EngineResources resources =
      new EngineResources(Long.MAX_VALUE, Long.MAX_VALUE, dictionaries);
  private final List<SearchableShard> shards = new ArrayList<>();
  @TempDir private Path directory;

  @AfterEach
  void closeShardsAndCheckBudget() throws IOException {
    for (SearchableShard shard : shards) {
      shard.close();
    }
    assertThat(dictionaries.getUsedBytes()).isZero();
  }

  @ParameterizedTest
  @ValueSource(strings = {"small arrays", "unique words", "large unique text"})
  void buildingTheColumnsAddsLittleToATailsEstimate(String shape) throws IOException {
    SearchableShard shard = openShard();
    switch (shape) {
      case "small arrays" ->
          writeSources(shard, 4000, () -> "{'count':[" + "1,".repeat(360) + "9000]}");
      case "unique words" -> writeSources(shard, 4000, () -> "{'note':'" + createWords(100) + "'}");
      default -> writeSources(shard, 3, () -> "{'note':'" + createWords(100_000) + "'}");
    }
    long estimatedBytes = shard.engine().getUnflushedBytes();
    shard.engine().acquireSnapshot().close();
    assertThat(shard.engine().getUnflushedBytes())
        .isGreaterThan(5 << 20)
        .isLessThan(estimatedBytes * 3 / 2);
  }

  @Test
  void dictionariesStopGrowingWithinTheirBudgetAndSourcesStayExact() throws IOException {
    for (int count = 0; count < 8; count++) {
      SearchableShard shard = openShard();
      ShardWriter writer = shard.engine().openWriter(1, 1);
      WriteItem item = null;
      for (int number = 1; number <= 100; number++) {
        item = createItem("{'note':'" + createWords(500).repeat(2) + "'}");
        shard
            .engine()
            .apply(
                ((ShardWriter.Prepared)
                        writer.prepare(new RequestId(1, number), List.of(item), shard.index()))
                    .record());
      }
      try (ShardSnapshot snapshot = shard.engine().acquireSnapshot()) {
        assertThat(snapshot.readDocument(99).source()).isEqualTo(item.buffer());
      }
    }
    assertThat(dictionaries.getUsedBytes()).isBetween(1L << 20, dictionaries.getLimitBytes());

    ShardIndex first = shards.getFirst().engine();
    first.releaseWriter();
    try (var others = new MemoryAccount(dictionaries)) {
      others.forceResize(dictionaries.getLimitBytes());
      assertThatThrownBy(() -> first.openWriter(1, 1))
          .hasFieldOrPropertyWithValue("code", ErrorCode.OVERLOADED);
    }
  }

  @Test
  void shardStaysLoadedWhileASearchHoldsItsSegments() throws IOException {
    SearchableShard shard = openShard();
    writeSources(shard, 1, () -> "{'count':1}");
    var engine = (ShardEngine) shard.engine();
    engine.flush();
    try (var _ = engine.acquireSnapshot()) {
      assertThat(List.of(engine.tryUnload(), engine.tryUnload())).containsOnly(false);
    }
    assertThat(engine.tryUnload()).isTrue();
  }

  @Test
  void pinsAreRefusedBeyondTheirBudget() throws IOException {
    var budget = new MemoryBudget("pins", 100_000);
    var memory = new RetainedMemory(budget);
    SearchableShard shard = openShard();
    List<PinnedSnapshot> pins = new ArrayList<>();
    assertThatThrownBy(
            () -> {
              while (pins.size() < 100) {
                writeSources(shard, 1, () -> "{'count':1}");
                pins.add(pinShard(shard, memory));
              }
            })
        .hasFieldOrPropertyWithValue("code", ErrorCode.OVERLOADED);
    assertThat(pins).hasSizeGreaterThan(10);
    assertThat(budget.getUsedBytes()).isLessThanOrEqualTo(100_000 / 16 * 15);
    pins.forEach(PinnedSnapshot::close);
    assertThat(budget.getUsedBytes()).isZero();
  }

  @ParameterizedTest
  @CsvSource({"10, true", "5000, false"})
  void pinKeepsADiscardedTailOnlyIfItFitsTheBudget(int documentCount, boolean isKept)
      throws IOException {
    var budget = new MemoryBudget("pins", 100_000);
    SearchableShard shard = openShard();
    writeSources(shard, documentCount, () -> "{'count':1}");
    try (PinnedSnapshot pin = pinShard(shard, new RetainedMemory(budget))) {
      shard.close();
      try (ShardSnapshot snapshot = pin.tryAcquire()) {
        assertThat(snapshot != null).isEqualTo(isKept);
      }
    }
    assertThat(budget.getUsedBytes()).isZero();
  }

  @Test
  void pinSurvivesTheFlushOfATailWithoutDocuments() throws IOException {
    SearchableShard shard = openShard();
    writeSources(shard, 2, () -> "{'count':1}");
    String id = shard.search("{}").findValue("_id").asString();
    shard.engine().flush();
    shard.writeItems(List.of(new WriteItem(WriteItem.Type.DELETE, id, -1, -1, new byte[0], 0, 0)));
    try (PinnedSnapshot pin =
        pinShard(shard, new RetainedMemory(new MemoryBudget("pins", 1 << 20)))) {
      shard.engine().flush();
      try (ShardSnapshot snapshot = pin.tryAcquire()) {
        assertThat(snapshot.getReader().numDocs()).isOne();
      }
    }
  }

  private SearchableShard openShard() throws IOException {
    int uuid = shards.size() + 1;
    String mapping = "{'properties':{'note':{'type':'text'},'count':{'type':'long'}}}";
    IndexInfo index =
        IndexInfo.newBuilder()
            .setUuid(uuid)
            .setName("index")
            .setMappingVersion(1)
            .setMappingJson(InMemoryShard.toJson(mapping))
            .build();
    shards.add(
        new SearchableShard(
            index,
            ShardEngine.open(directory.resolve("shard-" + uuid), new ShardId(uuid, 0), resources)));
    return shards.getLast();
  }

  private static PinnedSnapshot pinShard(SearchableShard shard, RetainedMemory memory)
      throws IOException {
    try (ShardSnapshot snapshot = shard.engine().acquireSnapshot()) {
      return snapshot.pin(memory);
    }
  }

  private static void writeSources(SearchableShard shard, int count, Supplier<String> sources)
      throws IOException {
    shard.writeItems(
        Stream.generate(sources).limit(count).map(EngineMemoryTest::createItem).toList());
  }

  private static WriteItem createItem(String source) {
    byte[] bytes = InMemoryShard.toJson(source).getBytes(UTF_8);
    return new WriteItem(WriteItem.Type.INDEX, null, -1, -1, bytes, 0, bytes.length);
  }

  private String createWords(int count) {
    return random
        .ints(count, 0, 1 << 25)
        .mapToObj(word -> Integer.toString(word, Character.MAX_RADIX) + " ")
        .collect(Collectors.joining());
  }
}
