package dev.convoy.index.document;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.Random;
import org.junit.jupiter.api.Test;

class DigitsTest {
  @Test
  void wordwiseScansAgreeWithTheText() {
    var random = new Random(1);
    for (int trial = 0; trial < 50_000; trial++) {
      byte[] bytes = new byte[random.nextInt(1, 30)];
      for (int index = 0; index < bytes.length; index++) {
        bytes[index] = (byte) (random.nextInt(12) == 0 ? random.nextInt() : random.nextInt(48, 58));
      }
      int start = random.nextInt(bytes.length);
      int end = random.nextInt(start, Math.min(bytes.length, start + Digits.MAX_DECIMAL_COUNT) + 1);
      String text = new String(bytes, start, end - start, ISO_8859_1);
      byte[] zeroed = text.replaceAll("[0-9]", "0").getBytes(ISO_8859_1);

      assertThat(Digits.parseDecimal(bytes, start, end - start))
          .isEqualTo(text.matches("[0-9]*") ? Long.parseLong("0" + text) : -1);
      assertThat(Digits.skipDigits(bytes, start, end))
          .isEqualTo(end - text.replaceFirst("^[0-9]*", "").length());
      assertThat(Digits.hashWithoutDigits(bytes, start, end))
          .isEqualTo(Digits.hashWithoutDigits(zeroed, 0, zeroed.length));
      assertThat(ByteSearch.isAscii(bytes, start, end))
          .isEqualTo(text.chars().allMatch(character -> character < 128));
    }
  }
}
