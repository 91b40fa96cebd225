package dev.convoy.server.snapshot;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.convoy.model.ClusterState;
import dev.convoy.model.ConvoyException;
import dev.convoy.model.Json;
import dev.convoy.model.proto.DetachedIndex;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RestoreOptionsTest {
  @ParameterizedTest
  @CsvSource({
    "(.+),$1-old,logs-old",
    "(.*),old-$1,old-logs",
    "^,old-,old-logs",
    "$,-old,logs-old",
    "o|s,_,l_g_",
    "x,y,logs"
  })
  void renameReplacesEveryMatch(String pattern, String replacement, String expected) {
    assertThat(parseRename(pattern, replacement).renameTarget("logs")).isEqualTo(expected);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "{'rename_pattern':'a'}|together",
        "{'rename_pattern':'(','rename_replacement':''}|rename_pattern",
        "{'rename_pattern':'l','rename_replacement':'$2'}|rename_replacement",
        "{'partial':1}|partial",
        "{'rename_pattern':'.+','rename_replacement':'one'}|several",
        "{'indices':'absent'}|no such index",
        "{'indices':[{}]}|indices",
        "{'include_global_state':'yes'}|include_global_state",
        "{'index_settings':{'a':1}}|index_settings"
      })
  void invalidBodyNamesItsCause(String body, String cause) {
    assertThatThrownBy(
            () ->
                RestoreOptions.parse(Json.MAPPER.readTree(body.replace('\'', '"')))
                    .selectTargets(createIndices("logs", "orders")))
        .isInstanceOf(ConvoyException.class)
        .hasMessageContaining(cause);
  }

  @Test
  void unavailableNameCanBeIgnored() {
    RestoreOptions options =
        RestoreOptions.parse(
            Json.MAPPER
                .createObjectNode()
                .put("indices", "logs,absent")
                .put("ignore_unavailable", true));
    assertThat(options.selectTargets(createIndices("logs", "orders"))).containsOnlyKeys("logs");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "*|.ds-ev-000001,.ds-ev-000002,orders",
        ".ds-ev-*|.ds-ev-000001,.ds-ev-000002",
        ".ds-ev-000001|.ds-ev-000001",
        "ev,-.ds-ev-000001|.ds-ev-000002",
        "alias-of-o*|orders",
        "*,-alias-of-ev|orders"
      })
  void indicesSelectWhatASearchWouldHaveRead(String expression, String expectedNames) {
    RestoreOptions options =
        RestoreOptions.parse(Json.MAPPER.createObjectNode().put("indices", expression));

    assertThat(
            options
                .selectTargets(createIndices(".ds-ev-000001", ".ds-ev-000002", "orders"))
                .values()
                .stream()
                .flatMap(List::stream)
                .map(source -> source.getIndex().getName()))
        .containsExactly(expectedNames.split(",", -1));
  }

  @Test
  void backtrackingIsBounded() {
    assertThatThrownBy(() -> parseRename("(.*a){20}b", "").renameTarget("a".repeat(200)))
        .hasMessageContaining("steps");
  }

  @Test
  void randomPatternsRenameOrFailCleanly() {
    var random = new SplittableRandom(1);
    String alphabet = "ab.*+?()[]{}|^$\\1,<>=!";
    Supplier<String> text =
        () ->
            random
                .ints(random.nextInt(8), 0, alphabet.length())
                .mapToObj(index -> alphabet.substring(index, index + 1))
                .collect(Collectors.joining());
    int renamedCount = 0;
    for (int attempt = 0; attempt < 20_000; attempt++) {
      try {
        renamedCount +=
            parseRename(text.get(), text.get()).renameTarget("abab").equals("abab") ? 0 : 1;
      } catch (ConvoyException refusal) {
        assertThat(refusal.getStatus()).isEqualTo(400);
      }
    }
    assertThat(renamedCount).isPositive();
  }

  private static RestoreOptions parseRename(String pattern, String replacement) {
    return RestoreOptions.parse(
        Json.MAPPER
            .createObjectNode()
            .put("rename_pattern", pattern)
            .put("rename_replacement", replacement));
  }

  /** Backing indices belong to the stream {@code ev}. Each target has the alias alias-of-NAME. */
  private static List<DetachedIndex> createIndices(String... names) {
    List<DetachedIndex> indices = new ArrayList<>();
    for (String name : names) {
      DetachedIndex.Builder detached = DetachedIndex.newBuilder();
      detached.getIndexBuilder().setUuid(indices.size() + 1L).setName(name);
      if (name.startsWith(".ds-")) {
        detached.getIndexBuilder().setStream("ev");
        detached.getStreamBuilder().setName("ev");
      }
      indices.add(
          detached
              .addAliases("alias-of-" + ClusterState.getAccessName(detached.getIndex()))
              .build());
    }
    return indices;
  }
}
