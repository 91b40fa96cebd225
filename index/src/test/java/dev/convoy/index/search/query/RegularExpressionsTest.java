package dev.convoy.index.search.query;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.convoy.model.ConvoyException;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.lucene.util.automaton.Automaton;
import org.apache.lucene.util.automaton.Operations;
import org.apache.lucene.util.automaton.RegExp;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class RegularExpressionsTest {
  private static final int WORK_LIMIT = Operations.DEFAULT_DETERMINIZE_WORK_LIMIT;

  static List<String> listExplodingPatterns() {
    String wideClass =
        IntStream.range(0, 900)
            .mapToObj(index -> Character.toString(0x4e00 + 2 * index))
            .collect(Collectors.joining("", "[", "]"));
    return List.of(
        "a" + "+".repeat(30),
        IntStream.range(0, 24)
            .mapToObj(index -> ".*" + (char) ('a' + index) + ".*")
            .collect(Collectors.joining("&")),
        wideClass + "{4900}",
        wideClass + "{0,400}",
        ".*" + wideClass + ".{14}",
        "~(.*" + wideClass + ".{14})",
        "(.?){3000}",
        "(a?){0,2000000000}",
        "#{2000000000,}",
        "a{0,200000}",
        "(".repeat(990));
  }

  @ParameterizedTest
  @MethodSource("listExplodingPatterns")
  void refusesAPatternBeforeItsAutomatonExplodes(String pattern) {
    assertThatThrownBy(() -> compile(pattern))
        .isInstanceOfSatisfying(
            ConvoyException.class, error -> assertThat(error.isInvalidRequest()).isTrue());
  }

  static List<String> listOrdinaryPatterns() {
    String words =
        IntStream.range(0, 150)
            .mapToObj(index -> Integer.toString(1_000_003 * (index + 7) % 60_000_000, 36))
            .collect(Collectors.joining("|"));
    return List.of(
        words,
        ".*(" + words + ").*",
        "[A-Za-z0-9._%+-]{1,64}\\@[A-Za-z0-9.-]{1,255}\\.[a-z]{2,63}",
        ".*(" + words.substring(0, 400) + ").*&~(.*(" + words.substring(400, 800) + ").*)",
        ".*(" + generateWords('а', 32, 80, 8) + ").*",
        ".*(" + generateWords('一', 5_000, 60, 3) + ").*",
        "\\w{1,4000}",
        "a{0,9999}",
        ".{9999}",
        ".*a.{10}",
        ".*a.*&.*b.*&.*c.*&.*d.*&.*e.*&~(.*f.*)",
        "[a-z]{1,255}&.{8,64}",
        "(".repeat(490) + "a" + ")".repeat(490));
  }

  @ParameterizedTest
  @MethodSource("listOrdinaryPatterns")
  void acceptsALargeOrdinaryPattern(String pattern) {
    assertThat(compile(pattern).isDeterministic()).isTrue();
  }

  @Test
  void acceptsACaseInsensitiveListOfWords() {
    for (String pattern :
        List.of(
            ".*(" + generateWords('а', 32, 40, 8) + ").*",
            ".*error.*|.*timeout.*|.*refused.*|.*broken.*|.*delayed.*|.*missing.*|.*damaged.*")) {
      Automaton automaton =
          RegularExpressions.compileQueryPattern(pattern, RegExp.ALL, RegExp.CASE_INSENSITIVE);
      assertThat(automaton.isDeterministic()).isTrue();
    }
  }

  private static String generateWords(
      char firstLetter, int letterCount, int wordCount, int length) {
    var random = new Random(1);
    return IntStream.range(0, wordCount)
        .mapToObj(_ -> random.ints(length, firstLetter, firstLetter + letterCount).toArray())
        .map(letters -> new String(letters, 0, length))
        .collect(Collectors.joining("|"));
  }

  @Test
  @SuppressWarnings("deprecation") // Elasticsearch's syntax has the complement operator.
  void acceptsTheSameLanguageAsLucene() {
    var random = new Random(1);
    for (int round = 0; round < 2_000; round++) {
      String pattern = generatePattern(random, 3);
      Automaton expected =
          new RegExp(pattern, RegExp.ALL | RegExp.DEPRECATED_COMPLEMENT).toAutomaton();
      Automaton actual = compile(pattern);
      assertThat(Operations.isEmpty(Operations.minus(expected, actual, WORK_LIMIT)))
          .as(pattern)
          .isTrue();
      assertThat(Operations.isEmpty(Operations.minus(actual, expected, WORK_LIMIT)))
          .as(pattern)
          .isTrue();
    }
  }

  private static String generatePattern(Random random, int depth) {
    if (depth == 0) {
      List<String> leaves = List.of("a", "b", "ab", ".", "[ab]", "[^a]", "()", "#", "@", "<1-12>");
      return leaves.get(random.nextInt(leaves.size()));
    }
    List<String> forms =
        List.of("X|Y", "XY", "X&Y", "X?", "X*", "X+", "X{2,}", "X{0,2}", "X{1,3}", "X{2}", "~X");
    return forms
        .get(random.nextInt(forms.size()))
        .replace("X", "(" + generatePattern(random, depth - 1) + ")")
        .replace("Y", "(" + generatePattern(random, random.nextInt(depth)) + ")");
  }

  private static Automaton compile(String pattern) {
    return RegularExpressions.compileQueryPattern(pattern, RegExp.ALL, 0);
  }
}
