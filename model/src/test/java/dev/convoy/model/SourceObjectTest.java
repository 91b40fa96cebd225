package dev.convoy.model;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.core.JacksonException;

class SourceObjectTest {
  @ParameterizedTest
  @ValueSource(
      strings = {
        "1.10",
        "-0",
        "1e9999999999",
        "0.12345678901234567890123",
        "true",
        "null",
        "\"\\u00e9\\ud800é\"",
        "[1.0, {\"a\": 2.50}]",
        "\"\""
      })
  void untouchedValuesKeepTheirBytes(String value) {
    SourceObject source =
        parse("{\"a\" : %1$s , \"b\":{\"c\":%1$s},\"d\":1,\"e\":%1$s}".formatted(value));

    assertThat(source.mergeFrom(parse("{\"d\":2,\"b\":{\"f\":%s}}".formatted(value)))).isTrue();

    assertThat(source.toBytes())
        .asString(UTF_8)
        .isEqualTo(
            "{\"a\":%1$s,\"b\":{\"c\":%1$s,\"f\":%1$s},\"d\":2,\"e\":%1$s}".formatted(value));
  }

  @Test
  void onlyWhitespaceAndEscapesAreNoChange() {
    SourceObject source = parse("{\"a\":[1.10,\"é\"],\"b\":{\"c\":1}}");

    assertThat(source.mergeFrom(parse("{\"b\":{},\"a\":[ 1.10, \"\\u00e9\" ]}"))).isFalse();
    assertThat(source.mergeFrom(parse("{\"a\":[1.1,\"é\"]}"))).isTrue();
    assertThat(source.mergeFrom(parse("{\"b\":{\"c\":\"1\"}}"))).isTrue();
  }

  @Test
  void putValueReplacesAParentThatIsNoObject() {
    SourceObject source = parse("{\"a\":1}");
    assertThat(source.findValue(List.of("a", "b"))).isNull();

    source.putValue(List.of("a", "b"), "{\"c\":2.0}".getBytes(UTF_8));

    assertThat(source.findValue(List.of("a", "b", "c"))).asString(UTF_8).isEqualTo("2.0");
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "[]", "1", "{} {}", "{\"a\":1,\"a\":2}", "{\"a\":", "{\0}\0"})
  void anythingButOneObjectIsRefused(String json) {
    assertThatThrownBy(() -> parse(json)).isInstanceOf(JacksonException.class);
  }

  /** Parses a range in the middle of a buffer. */
  private static SourceObject parse(String json) {
    byte[] buffer = ("12" + json + "34").getBytes(UTF_8);
    return SourceObject.parse(buffer, 2, buffer.length - 4);
  }
}
