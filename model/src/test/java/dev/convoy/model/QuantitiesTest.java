package dev.convoy.model;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class QuantitiesTest {
  @ParameterizedTest
  @CsvSource({"0,PT0S", "500ms,PT0.5S", "1.5s,PT1.5S", "2m,PT2M", "12H,PT12H", "30d,P30D"})
  void parsesDurations(String text, Duration expected) {
    assertThat(Quantities.parseDuration("timeout", text)).isEqualTo(expected);
  }

  @ParameterizedTest
  @CsvSource({"7b,7", "512kb,524288", "1.5 GB,1610612736"})
  void parsesByteSizes(String text, long expected) {
    assertThat(Quantities.parseByteSize("size", text)).isEqualTo(expected);
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "5", "-1s", "1w", "1M", "1.5 M ", "1,5s", "999999999999d"})
  void namesTheParameterOfABadDuration(String text) {
    assertThatThrownBy(() -> Quantities.parseDuration("timeout", text))
        .hasMessageContainingAll("[timeout]", "[" + text + "]");
  }
}
