package dev.convoy.model;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PackedIdTest {
  private static final String UUID_TEXT = "0f8fad5b-d9cb-469f-a165-70867728950e";

  @ParameterizedTest
  @CsvSource({
    UUID_TEXT + ", 17",
    "0F8FAD5B-D9CB-469F-A165-70867728950E, 28",
    "da39a3ee5e6b4b0d3255bfef95601890afd80709, 21",
    "W0tpsmIBdwcYyG50zb_-, 16",
    "0042, 3",
    "042, 4",
    "YQ==, 5",
    "größe, 8"
  })
  void packsCommonSpellings(String id, int expectedLength) {
    assertThat(verifyRoundTrip(id)).isEqualTo(expectedLength);
  }

  @Test
  void preservesNearMissesOfEverySpelling() {
    var random = new SplittableRandom(1);
    for (int round = 0; round < 50_000; round++) {
      var id = new StringBuilder(random.nextBoolean() ? UUID_TEXT : UUID_TEXT.replace("-", ""));
      id.setCharAt(random.nextInt(id.length()), (char) random.nextInt(0x180));
      id.setLength(id.length() - random.nextInt(2) * random.nextInt(id.length()));
      verifyRoundTrip(id.toString());
    }
  }

  /** Returns the packed length. */
  private static int verifyRoundTrip(String id) {
    var output = new ByteWriter(0);
    PackedId.writeTo(output, id);
    PackedId.writeTo(output, id);
    var input = new ByteReader(output.toByteArray());
    PackedId.skip(input);
    assertThat(PackedId.readFrom(input)).isEqualTo(id);
    assertThat(input.remaining()).isZero();
    return output.length() / 2;
  }
}
