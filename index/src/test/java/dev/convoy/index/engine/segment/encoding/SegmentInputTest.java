package dev.convoy.index.engine.segment.encoding;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.convoy.model.ByteWriter;
import dev.convoy.model.CorruptDataException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Arrays;
import java.util.SplittableRandom;
import org.apache.lucene.util.BitUtil;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SegmentInputTest {
  private final SplittableRandom random = new SplittableRandom(1);
  @TempDir Path directory;

  @ParameterizedTest
  @ValueSource(ints = {1, 1023, 1024, 1027, 65_536, 65_539, 140_000})
  void readsEveryOffsetAcrossBlocksAndPages(int bodyLength) throws IOException {
    byte[] body = writeFile(bodyLength);
    byte[] padded = Arrays.copyOf(body, bodyLength + Long.BYTES);
    try (var input = new SegmentInput(getPath())) {
      SegmentInput.Cursor cursor = input.openCursor();
      for (int offset = 0; offset < bodyLength; offset++) {
        long expected = (long) BitUtil.VH_LE_LONG.get(padded, offset);
        assertThat(input.getLong(offset)).isEqualTo(expected);
        assertThat(cursor.getLong(offset)).isEqualTo(expected);
        assertThat(cursor.getByte(offset)).isEqualTo(body[offset]);
      }
      for (int iteration = 0; iteration < 100; iteration++) {
        int from = random.nextInt(bodyLength + 1);
        int to = random.nextInt(from, bodyLength + 1);
        assertThat(input.copyRange(from, to)).isEqualTo(Arrays.copyOfRange(body, from, to));
      }
    }
  }

  @Test
  void blockThatChangesAfterItsPageWasVerifiedIsRefused() throws IOException {
    writeFile(10_000);
    try (var input = new SegmentInput(getPath())) {
      input.getLong(0);
      byte[] content = Files.readAllBytes(getPath());
      content[5000] ^= 1;
      Files.write(getPath(), content, StandardOpenOption.WRITE);

      assertThatThrownBy(() -> input.getLong(5000)).isInstanceOf(CorruptDataException.class);
      assertThatThrownBy(() -> input.copyRange(5000, 5001))
          .isInstanceOf(CorruptDataException.class);
      assertThatThrownBy(() -> input.copyRange(0, 10_000)).isInstanceOf(CorruptDataException.class);
    }
  }

  private Path getPath() {
    return directory.resolve("segment");
  }

  private byte[] writeFile(int bodyLength) throws IOException {
    byte[] body = new byte[bodyLength];
    random.nextBytes(body);
    try (var output = new SegmentOutput(getPath())) {
      output.writeBytes(body, 0, bodyLength);
      output.finishFile(new ByteWriter(16));
    }
    return body;
  }
}
