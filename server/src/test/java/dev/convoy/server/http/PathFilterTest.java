package dev.convoy.server.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import org.junit.jupiter.api.Test;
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
    assertThat(reformatJson(DOCUMENT, expression, false)).isEqualTo(expected);
  }

  @Test
  void keepsTheTextOfNumbers() {
    assertThat(reformatJson("{\"a\":[1e9999999999,1.10,-0],\"b\":{}}", "", true))
        .isEqualTo("{\n  \"a\" : [ 1e9999999999, 1.10, -0 ],\n  \"b\" : { }\n}\n");
  }

  private static String reformatJson(String json, String expression, boolean isPretty) {
    var output = new ByteArrayOutputStream();
    var reformatter =
        new JsonReformatter(
            RestResponse.ofJson(200, json.getBytes(UTF_8)),
            PathFilter.parse(expression),
            isPretty,
            output);
    while (reformatter.copyTokens(1, 1)) {}
    return output.toString(UTF_8);
  }
}
