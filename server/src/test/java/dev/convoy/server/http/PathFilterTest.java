package dev.convoy.server.http;

import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.model.Json;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PathFilterTest {
  private static final String DOCUMENT =
      """
      {"took":1,"none":[],"items":[{"create":{"status":201}},{"index":{"status":400,"a.b":2}}]}""";

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          took,none           | {"took":1,"none":[]}
          missing             | {}
          items.*.a.b         | {"items":[{"index":{"a.b":2}}]}
          items.cr*           | {"items":[{"create":{"status":201}}]}
          **.status           | {"items":[{"create":{"status":201}},{"index":{"status":400}}]}
          -items              | {"took":1,"none":[]}
          items.**,-**.status | {"items":[{"index":{"a.b":2}}]}
          """)
  void keepsTheSelectedPaths(String expression, String expected) {
    assertThat(PathFilter.apply(expression, Json.MAPPER.readTree(DOCUMENT))).hasToString(expected);
  }
}
