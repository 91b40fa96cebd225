package dev.convoy.model;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.Stream;
import org.junit.jupiter.api.Assertions;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import tools.jackson.core.JacksonException;

final class JsonTest {
  static Stream<String> listMalformedInputs() {
    return Stream.of(
        "NaN",
        "-Infinity",
        "+1",
        "01",
        ".5",
        "1.",
        "/* a */",
        "# a",
        "{'a':1}",
        "{a:1}",
        "[1,]",
        "{\"a\":1",
        "[1}",
        "}",
        "{}{}",
        "\"\t\"",
        "\"\\x\"",
        "\u001e{}",
        "{\"a\":1,\"a\":2}",
        "[".repeat(999),
        "1".repeat(9_999));
  }

  @ParameterizedTest
  @MethodSource("listMalformedInputs")
  void errorNamesNoPartOfTheParser(String input) {
    JacksonException error =
        Assertions.assertThrows(
            JacksonException.class, () -> Json.MAPPER.readTree(input.getBytes(UTF_8)));
    assertThat(Json.describeError(error))
        .isNotBlank()
        .doesNotContain("`", "Feature", "Source", "ALLOW_", "Constraints");
  }
}
