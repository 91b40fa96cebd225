package dev.convoy.index.search;

import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.index.PinnedSnapshot;
import dev.convoy.index.RetainedMemory;
import dev.convoy.index.ShardIndex;
import dev.convoy.index.ShardSnapshot;
import dev.convoy.index.mapping.Mapping;
import dev.convoy.index.search.query.SnapshotSearcher;
import dev.convoy.index.write.InMemoryShard;
import dev.convoy.model.MemoryBudget;
import dev.convoy.model.WriteItem;
import dev.convoy.model.proto.IndexInfo;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

/** A pinned view and the current one share the segment that their memory tail is flushed to. */
final class PinnedViewTest {
  private static final int DOCUMENT_COUNT = 2_000;
  private static final String SEARCH = "{'size':5000,'query':{'match':{'note':'seal'}}}";

  @AutoClose private SearchableShard shard;
  @AutoClose private PinnedSnapshot pin;

  @BeforeEach
  void pinMemoryTail(@TempDir Path directory) throws IOException {
    shard = SearchableShard.open(directory);
    writeRange(WriteItem.Type.INDEX, 0, DOCUMENT_COUNT);
    try (ShardSnapshot snapshot = shard.engine().acquireSnapshot()) {
      pin = snapshot.pin(new RetainedMemory(new MemoryBudget("pins", 1 << 30)));
    }
  }

  @ParameterizedTest
  @CsvSource({"10,10,true", "10,10,false", "5,10,true", "10,5,false"})
  void viewsKeepTheirOwnDeletions(int createdCount, int deletedCount, boolean readsPinFirst)
      throws IOException {
    JsonNode expectedPinned = searchPin(SEARCH);
    writeRange(WriteItem.Type.INDEX, DOCUMENT_COUNT, DOCUMENT_COUNT + createdCount);
    writeRange(WriteItem.Type.DELETE, 0, deletedCount);
    JsonNode expectedCurrent = shard.search(SEARCH);
    shard.engine().flush();

    if (readsPinFirst) {
      assertThat(searchPin(SEARCH).equals(expectedPinned)).isTrue();
    }
    assertThat(shard.search(SEARCH).equals(expectedCurrent)).isTrue();
    assertThat(searchPin(SEARCH).equals(expectedPinned)).isTrue();
  }

  @ParameterizedTest
  @ValueSource(strings = {"long", "keyword", "text", "geo_point"})
  void pinIgnoresTheColumnsOfLaterFields(String type) throws IOException {
    List<String> bodies =
        List.of(
            "{'sort':{'later':{'unmapped_type':'keyword'}}}",
            "{'sort':{'later':{'unmapped_type':'long'}}}",
            "{'aggs':{'a':{'terms':{'field':'later'}}}}",
            "{'aggs':{'a':{'terms':{'field':'later','missing':'x','min_doc_count':0}}}}",
            "{'aggs':{'a':{'cardinality':{'field':'later'}}}}");
    List<JsonNode> expected = bodies.stream().map(body -> searchPin(body)).toList();
    writeLaterField(type, type.equals("geo_point") ? "'1,1'" : "7");
    shard.engine().flush();

    assertThat(bodies.stream().map(body -> searchPin(body))).isEqualTo(expected);
  }

  @Test
  void hiddenColumnChangesNoScoreOfTheCurrentView() throws IOException {
    SearchableShard current = writeLaterField("text", "'one two three'");
    String body = "{'query':{'match':{'later':'two'}}}";
    JsonNode expected = current.search(body);
    shard.engine().flush();
    try (ShardSnapshot snapshot = pin.tryAcquire()) {
      var searcher =
          new SnapshotSearcher(snapshot, shard.index(), List.of(), SearchableShard.createBudget());
      var _ = searcher.collectionStatistics("later");
    }

    assertThat(current.search(body)).isEqualTo(expected);
  }

  private SearchableShard writeLaterField(String type, String value) throws IOException {
    String update = InMemoryShard.toJson("{'properties':{'later':{'type':'%s'}}}".formatted(type));
    IndexInfo index =
        shard.index().toBuilder()
            .setMappingVersion(2)
            .setMappingJson(
                Mapping.parse(shard.index().getMappingJson()).merge(Mapping.parse(update)).toJson())
            .build();
    var current = new SearchableShard(index, shard.engine());
    current.writeItems(
        List.of(InMemoryShard.createItem(WriteItem.Type.INDEX, "new", "{'later':" + value + "}")));
    return current;
  }

  private JsonNode searchPin(String body) {
    var engine =
        (ShardIndex)
            Proxy.newProxyInstance(
                ShardIndex.class.getClassLoader(),
                new Class<?>[] {ShardIndex.class},
                (_, _, _) -> pin.tryAcquire());
    try {
      return new SearchableShard(shard.index(), engine).search(body);
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  private void writeRange(WriteItem.Type type, int from, int to) throws IOException {
    String source = type == WriteItem.Type.DELETE ? "" : "{'note':'seal'}";
    shard.writeItems(
        IntStream.range(from, to)
            .mapToObj(number -> InMemoryShard.createItem(type, Integer.toString(number), source))
            .toList());
  }
}
