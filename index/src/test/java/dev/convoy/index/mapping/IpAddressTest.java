package dev.convoy.index.mapping;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.convoy.model.ConvoyException;
import java.util.Random;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class IpAddressTest {
  @ParameterizedTest
  @CsvSource({
    "10.0.0.1/32, 10.0.0.1, 10.0.0.1",
    "10.1.2.3/15, 10.0.0.0, 10.1.255.255",
    "::ffff:10.0.0.1/120, 10.0.0.0, 10.0.0.255",
    "2001:DB8:0:0:1:0:0:1/127, 2001:db8:0:0:1::, 2001:db8::1:0:0:1",
    "::/0, ::, ffff:ffff:ffff:ffff:ffff:ffff:ffff:ffff"
  })
  void parsesAndFormatsTheEndsOfABlock(String block, String first, String last) {
    assertThat(IpAddress.parseBlock(block)).map(IpAddress::toString).containsExactly(first, last);
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "7", "10.1", "10.0.0.01", "256.0.0.1", "localhost", "1::2::3"})
  void refusesAnythingButALiteral(String text) {
    assertThatThrownBy(() -> IpAddress.parse(text)).hasMessageContaining("not an IP");
  }

  @Test
  void randomTextIsRefusedOrSurvivesARoundTrip() {
    var random = new Random(1);
    String[] parts = {"0", "1", "ffff", "255", ":", ":", "::", ".", "%"};
    int parsedCount = 0;
    for (int i = 0; i < 50_000; i++) {
      String text =
          random
              .ints(random.nextInt(12), 0, parts.length)
              .mapToObj(n -> parts[n])
              .collect(Collectors.joining());
      try {
        IpAddress address = IpAddress.parse(text);
        assertThat(IpAddress.parse(address.toString())).isEqualTo(address);
        parsedCount++;
      } catch (ConvoyException refusal) {
        assertThat(refusal.getReason()).contains("'" + text + "'");
      }
    }
    assertThat(parsedCount).isGreaterThan(1_000);
  }
}
