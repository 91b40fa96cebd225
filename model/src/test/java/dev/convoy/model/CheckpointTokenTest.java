package dev.convoy.model;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Map;
import org.junit.jupiter.api.Test;

class CheckpointTokenTest {
  private static final ShardId FIRST = new ShardId(-7, 0);
  private static final ShardId SECOND = new ShardId(42, 300);
  private static final CheckpointToken TOKEN =
      new CheckpointToken(1, Map.of(FIRST, 5L, SECOND, 1L << 40));

  @Test
  void parsesItsOwnUrlSafeText() {
    assertThat(TOKEN.toString()).matches("[\\w-]+");
    assertThat(CheckpointToken.parse(TOKEN.toString())).isEqualTo(TOKEN);
  }

  @Test
  void mergesSeveralTokensToTheHighestEnds() {
    var other = new CheckpointToken(1, Map.of(FIRST, 9L, SECOND, 1L));
    assertThat(CheckpointToken.parse(TOKEN + "," + other).committedEnds())
        .isEqualTo(Map.of(FIRST, 9L, SECOND, 1L << 40));
  }

  @Test
  void refusesEveryTruncationAndChangedCharacter() {
    String text = TOKEN.toString();
    // The last character may hold unused bits.
    for (int i = 0; i < text.length() - 1; i++) {
      String truncated = text.substring(0, i);
      String changed = truncated + (text.charAt(i) == 'A' ? 'B' : 'A') + text.substring(i + 1);
      assertThatThrownBy(() -> CheckpointToken.parse(truncated))
          .isInstanceOf(ConvoyException.class);
      assertThatThrownBy(() -> CheckpointToken.parse(changed)).isInstanceOf(ConvoyException.class);
    }
  }
}
