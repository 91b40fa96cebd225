package dev.convoy.index.search;

import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.index.ShardSnapshot;
import dev.convoy.index.engine.column.ColumnLeafReader;
import dev.convoy.index.engine.column.ColumnSet;
import dev.convoy.index.write.InMemoryShard;
import dev.convoy.model.WriteItem;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.apache.lucene.search.FieldExistsQuery;
import org.apache.lucene.search.IndexSearcher;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Searches a segment that is large enough for its few deleted documents to be listed. */
final class SparseDeletionTest {
  private static final int DOCUMENT_COUNT = 40_000;
  private static final List<String> QUERIES =
      List.of(
          "{'match_all':{}}",
          "{'term':{'tag':'t0'}}",
          "{'match':{'note':'seal'}}",
          "{'range':{'@timestamp':{'gte':1001000,'lt':1035000}}}",
          "{'bool':{'filter':[{'term':{'tag':'t1'}},{'range':{'@timestamp':{'lt':1035000}}}]}}");

  @AutoClose private SearchableShard flushed;
  @AutoClose private SearchableShard unflushed;

  @BeforeEach
  void writeDocuments(@TempDir Path directory) throws IOException {
    flushed = SearchableShard.open(directory.resolve("flushed"));
    unflushed = SearchableShard.open(directory.resolve("unflushed"));
    var random = new SplittableRandom(1);
    List<WriteItem> items = new ArrayList<>();
    for (int number = 0; number < DOCUMENT_COUNT; number++) {
      long timestamp = 1_000_000L + number - random.nextInt(number % 100 == 0 ? 30_000 : 50);
      items.add(
          createItem(
              WriteItem.Type.INDEX,
              number,
              "{'@timestamp':%d,'tag':'t%d','note':'dock%s'}"
                  .formatted(timestamp, number % 2, " seal".repeat(number % 3))));
    }
    unflushed.engine().apply(flushed.writeItems(items));
    flushed.engine().flush();
  }

  @Test
  void countsAndScoresEqualThoseOfATailAfterEachDeletion() throws IOException {
    for (int number : new int[] {32_768, 0, 32_767, DOCUMENT_COUNT - 1, 20_000, 501}) {
      unflushed
          .engine()
          .apply(flushed.writeItems(List.of(createItem(WriteItem.Type.DELETE, number, ""))));
      for (String query : QUERIES) {
        for (String options : List.of("'size':0", "'size':3", "'sort':{'@timestamp':'desc'}")) {
          String body = "{'track_total_hits':true,'query':%s,%s}".formatted(query, options);
          assertThat(flushed.search(body)).as(body).isEqualTo(unflushed.search(body));
        }
      }
    }
    try (ShardSnapshot snapshot = flushed.engine().acquireSnapshot()) {
      assertThat(getFirstLeaf(snapshot).getLiveDocs().listDeletedDocuments(DOCUMENT_COUNT))
          .hasSize(6);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {39_999, 7_700, 13})
  void idsQueryFindsEarlyAndLateDocuments(int stride) throws IOException {
    List<String> ids =
        IntStream.iterate(0, number -> number < DOCUMENT_COUNT, number -> number + stride)
            .mapToObj(Integer::toString)
            .toList();
    assertThat(
            flushed
                .search("{'size':5000,'query':{'ids':{'values':%s}}}".formatted(ids))
                .findValuesAsString("_id"))
        .containsExactlyInAnyOrderElementsOf(ids);
  }

  @Test
  void existsQueryOpensOnlyItsColumn() throws IOException {
    try (ShardSnapshot snapshot = flushed.engine().acquireSnapshot()) {
      ColumnSet columns = getFirstLeaf(snapshot).getColumns();
      Set<Object> openedFields = new HashSet<>();
      var recordingColumns =
          (ColumnSet)
              Proxy.newProxyInstance(
                  ColumnSet.class.getClassLoader(),
                  new Class<?>[] {ColumnSet.class},
                  (_, method, arguments) -> {
                    if (method.getName().equals("findColumn")) {
                      openedFields.add(arguments[0]);
                    }
                    return method.invoke(columns, arguments);
                  });
      var searcher = new IndexSearcher(new ColumnLeafReader(recordingColumns, null, 0));
      assertThat(searcher.count(new FieldExistsQuery("tag"))).isEqualTo(DOCUMENT_COUNT);
      assertThat(openedFields).containsExactly("tag");
    }
  }

  private static ColumnLeafReader getFirstLeaf(ShardSnapshot snapshot) {
    return (ColumnLeafReader) snapshot.getReader().leaves().getFirst().reader();
  }

  private static WriteItem createItem(WriteItem.Type type, int number, String source) {
    byte[] bytes = InMemoryShard.toJson(source).getBytes(StandardCharsets.UTF_8);
    return new WriteItem(type, Integer.toString(number), -1, -1, bytes, 0, bytes.length);
  }
}
