package dev.convoy.model;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Random;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;

class WildcardsTest {
  private final Random random = new Random(1);

  @Test
  void agreesWithARegularExpression() {
    for (int i = 0; i < 20_000; i++) {
      String pattern = createText("ab*");
      String name = createText("ab");
      assertThat(Wildcards.matches(pattern, name))
          .as("%s on %s", pattern, name)
          .isEqualTo(name.matches(pattern.replace("*", ".*")));
    }
  }

  private String createText(String alphabet) {
    return random
        .ints(random.nextInt(7), 0, alphabet.length())
        .mapToObj(i -> alphabet.substring(i, i + 1))
        .collect(Collectors.joining());
  }
}
