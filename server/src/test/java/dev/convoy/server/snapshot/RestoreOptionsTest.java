package dev.convoy.server.snapshot;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.convoy.model.ConvoyException;
import dev.convoy.model.Json;
import java.util.Set;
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
                    .selectTargets(Set.of("logs", "orders")))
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
    assertThat(options.selectTargets(Set.of("logs", "orders"))).containsOnlyKeys("logs");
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
}
