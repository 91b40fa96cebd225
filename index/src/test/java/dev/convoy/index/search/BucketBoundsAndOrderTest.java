package dev.convoy.index.search;

import static dev.convoy.index.search.SearchExecutionTest.createItem;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

final class BucketBoundsAndOrderTest {
  private SearchableShard shard;

  @BeforeEach
  void openShard(@TempDir Path directory) throws IOException {
    shard = SearchableShard.open(directory);
  }

  @AfterEach
  void closeShard() throws IOException {
    shard.close();
  }

  @ParameterizedTest
  @ValueSource(longs = {1L << 53, 1773476100000000001L, -1773476100000000001L, Long.MAX_VALUE - 1})
  void rangeBucketsSplitLongsExactly(long bound) throws IOException {
    for (long offset : new long[] {-100, -1, 0, 1}) {
      shard.writeItems(List.of(createItem("d" + offset, "{'count':" + (bound + offset) + "}")));
    }
    JsonNode response =
        shard.search(
            "{'aggs':{'r':{'range':{'field':'count','ranges':[{'to':%d},{'from':'%d'}]}}}}"
                .formatted(bound, bound));
    assertThat(response.findValuesAsString("doc_count")).containsExactly("2", "2");
  }

  @ParameterizedTest
  @CsvSource({
    "p[95.0],a c b",
    "p.95,a c b",
    "p.5.0,c b a",
    "median,a c b",
    "s[min],c b a",
    "small>low,c b a",
    "small>total[value],a c b",
    "large>total,a b c",
    "small[doc_count],a b c"
  })
  void termsAreOrderedByAnyMetricPath(String path, String expectedKeys) throws IOException {
    shard.writeItems(
        List.of(
            createItem("1", "{'tag':'a','count':[10,90]}"),
            createItem("2", "{'tag':'b','count':20}"),
            createItem("3", "{'tag':'c','count':40}"),
            createItem("4", "{'tag':'c','count':70,'note':'other'}")));
    assertThat(searchOrderedKeys(path)).containsExactly(expectedKeys.split(" ", -1));
  }

  @ParameterizedTest
  @ValueSource(strings = {"p", "p[50]", "p[max]", "s", "s[max", "s>min", "small>absent"})
  void pathWithoutAMetricIsRefused(String path) {
    assertThatThrownBy(() -> searchOrderedKeys(path)).hasFieldOrPropertyWithValue("status", 400);
  }

  private List<String> searchOrderedKeys(String path) throws IOException {
    return shard
        .search(
            """
            {'aggs':{'t':{'terms':{'field':'tag','order':{'%s':'desc'}},'aggs':{
              'p':{'percentiles':{'field':'count','percents':[5,95]}},
              'median':{'percentiles':{'field':'count','percents':[50]}},
              's':{'stats':{'field':'count'}},
              'large':{'filter':{'range':{'count':{'gt':80}}},'aggs':{'total':{'sum':{'field':'count'}}}},
              'small':{'filter':{'range':{'count':{'lt':50}}},
                'aggs':{'low':{'min':{'field':'count'}},'total':{'sum':{'field':'count'}}}}}}}}
            """
                .formatted(path))
        .findValuesAsString("key");
  }
}
