package dev.convoy.index.mapping;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Instant;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class DateFormatTest {
  /** The last column is what the first release indexed. An empty column stands for a rejection. */
  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      quoteCharacter = '`',
      textBlock =
          """
          YYYY-MM-dd;          2024-12-30;          2024-12-30T00:00:00Z; 1970-12-30T00:00:00Z
          YYYY-MM-DD;          2024-06-15;          2024-06-15T00:00:00Z; 1970-06-01T00:00:00Z
          yyyy-mm-dd;          2024-06-15;          2024-06-15T00:00:00Z; 2024-01-15T00:00:00Z
          yyyy-MM-dd hh:mm:ss; 2024-06-15 09:30:00; 2024-06-15T09:30:00Z; 2024-06-15T00:00:00Z
          yyyy-MM-dd hh:mm a;  2024-06-15 09:30 PM; 2024-06-15T21:30:00Z; 2024-06-15T21:30:00Z
          'Year 'yyyy' hh';    Year 2024 hh;        2024-01-01T00:00:00Z; 2024-01-01T00:00:00Z
          YYYY-ww;             2026-53;             2026-12-28T00:00:00Z; 1970-01-01T00:00:00Z
          YYYY-ww-e;           2024-24-1;           2024-06-10T00:00:00Z; 2024-06-09T00:00:00Z
          HHhh;                2109;                1970-01-01T21:00:00Z; 1970-01-01T21:00:00Z
          yyyy-Q;              2024-3;              2024-07-01T00:00:00Z; 2024-01-01T00:00:00Z
          YYYY-ww;             2027-53;             ;                     1970-01-01T00:00:00Z
          yyyy-ww;             2024-24;             ;                     2024-01-01T00:00:00Z
          yyyy-MM-dd mm:ss;    2024-06-15 30:00;    ;                     2024-06-15T00:00:00Z
          yyyy-MM-dd a;        2024-06-15 PM;       ;                     2024-06-15T00:00:00Z
          """)
  void dropsNoParsedFieldExceptAtTheInitialLevel(
      String pattern, String text, Instant expected, Instant expectedInitially) {
    DateFormat format = DateFormat.of(pattern);
    assertThat(Instant.ofEpochMilli(format.parseInitialMillis(text))).isEqualTo(expectedInitially);
    if (expected == null) {
      assertThatThrownBy(() -> format.parseMillis(text)).hasMessageContaining(pattern);
    } else {
      assertThat(Instant.ofEpochMilli(format.parseMillis(text))).isEqualTo(expected);
      assertThat(format.formatMillis(expected.toEpochMilli())).isEqualTo(text);
    }
  }

  @ParameterizedTest
  @CsvSource({"date,2024-6-5", "date_hour_minute_second_millis,2024-06-05T09:30:00.1"})
  void initialLevelAcceptsNoAddedSpelling(String pattern, String text) {
    assertThat(DateFormat.of(pattern).canParse(text)).isTrue();
    assertThatThrownBy(() -> DateFormat.of(pattern).parseInitialMillis(text))
        .hasMessageContaining(text);
  }
}
