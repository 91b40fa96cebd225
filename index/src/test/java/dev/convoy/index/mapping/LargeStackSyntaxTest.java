package dev.convoy.index.mapping;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class LargeStackSyntaxTest {
  @Test
  void storedFormatOfAnyDepthParsesAndPrints() {
    DateFormat format = DateFormat.of("uuuu-MM-dd" + "[".repeat(100_000) + " HH");

    assertThat(format.parseMillis("1970-01-01 01")).isEqualTo(3_600_000);
    assertThat(format.parseInitialMillis("1970-01-01 01")).isEqualTo(3_600_000);
    assertThat(format.formatMillis(3_600_000)).isEqualTo("1970-01-01 01");
    assertThat(format.canParse("1970-01-01 x")).isFalse();
  }
}
