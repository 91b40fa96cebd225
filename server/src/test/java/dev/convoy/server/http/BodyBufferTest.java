package dev.convoy.server.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.convoy.model.ConvoyException;
import dev.convoy.model.MemoryAccount;
import dev.convoy.model.MemoryBudget;
import io.netty.buffer.Unpooled;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.zip.DeflaterOutputStream;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class BodyBufferTest {
  private static final byte[] EVENT = "{\"index\":{}}\n{}\n".getBytes(UTF_8);
  private static final byte[] LINE_FEED = {'\n'};

  /** The lengths put the end of the stream on both sides of the decoders' buffer boundaries. */
  @ParameterizedTest
  @ValueSource(strings = {"gzip", "deflate"})
  void refusesDataAfterTheCompressedStream(String encoding) throws IOException {
    var random = new Random(1);
    byte[] member = compress(encoding, EVENT);
    for (int length = 32_720; length < 32_790; length++) {
      byte[] content = new byte[length];
      random.nextBytes(content);
      byte[] compressed = compress(encoding, content);
      assertThat(decompress(encoding, compressed)).isEqualTo(content);
      assertThat(decompress(encoding, compressed, LINE_FEED, new byte[3])).isEqualTo(content);
      for (byte[] suffix :
          List.of(
              new byte[] {'x'}, EVENT, Arrays.copyOf(member, 5), concatenate(LINE_FEED, member))) {
        assertThatThrownBy(() -> decompress(encoding, compressed, suffix))
            .isInstanceOf(ConvoyException.class)
            .hasMessageContaining(
                "other data follows the compressed stream at offset " + compressed.length);
      }
      if (encoding.equals("gzip")) {
        assertThat(decompress(encoding, compressed, member)).isEqualTo(concatenate(content, EVENT));
      }
    }
  }

  @Test
  void readsPastAnyNumberOfEmptyGzipMembers() throws IOException {
    byte[][] members = new byte[26_000][];
    Arrays.fill(members, compress("gzip", new byte[0]));
    members[members.length - 2] = compress("gzip", EVENT);
    assertThat(decompress("gzip", members)).isEqualTo(EVENT);
  }

  @Test
  void refusesASecondDeflateStream() throws IOException {
    byte[] compressed = compress("deflate", EVENT);
    assertThatThrownBy(() -> decompress("deflate", compressed, compressed))
        .hasMessageContaining("other data follows");
  }

  private static byte[] decompress(String encoding, byte[]... parts) {
    var budget = new MemoryBudget("bodies", 1 << 20);
    var body = new BodyBuffer(budget, new MemoryAccount(budget), 1 << 20, 0);
    body.append(Unpooled.wrappedBuffer(parts));
    body.decompress(encoding);
    return body.toByteArray();
  }

  private static byte[] compress(String encoding, byte[] content) throws IOException {
    var bytes = new ByteArrayOutputStream();
    try (OutputStream output =
        encoding.equals("gzip") ? new GZIPOutputStream(bytes) : new DeflaterOutputStream(bytes)) {
      output.write(content);
    }
    return bytes.toByteArray();
  }

  private static byte[] concatenate(byte[] first, byte[] second) {
    byte[] result = Arrays.copyOf(first, first.length + second.length);
    System.arraycopy(second, 0, result, first.length, second.length);
    return result;
  }
}
