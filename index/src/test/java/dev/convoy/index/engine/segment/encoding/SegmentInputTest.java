package dev.convoy.index.engine.segment.encoding;

import static dev.convoy.index.engine.segment.encoding.SegmentOutput.PAGE_BYTES;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.convoy.model.ByteWriter;
import dev.convoy.model.CorruptDataException;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Arrays;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.apache.lucene.util.BitUtil;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@ParameterizedClass
@ValueSource(booleans = {false, true})
class SegmentInputTest {
  @Parameter boolean hasBlockChecksums;
  private final SplittableRandom random = new SplittableRandom(1);
  @TempDir Path directory;

  @AfterEach
  void restorePool() {
    PagePool.configurePool(64 << 20);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 1023, 1024, 1027, 65_536, 65_539, 140_000, 262_000})
  void readsEveryOffsetAcrossBlocksAndPages(int bodyLength) throws IOException {
    for (int frameCount : new int[] {0, 1, 8}) {
      PagePool.configurePool((long) frameCount * PAGE_BYTES);
      checkEveryOffset(bodyLength);
    }
  }

  private void checkEveryOffset(int bodyLength) throws IOException {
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
    PagePool.configurePool(0);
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

  @Test
  void anyFlippedBitOfTheBodyFailsOneReadAndTheScrub() throws IOException {
    PagePool.configurePool(0);
    writeFile(3_000);
    byte[] intact = Files.readAllBytes(getPath());
    for (int offset = 2_990; offset < (hasBlockChecksums ? 3_012 : 3_000); offset++) {
      byte[] damaged = intact.clone();
      damaged[offset] ^= 4;
      Files.write(getPath(), damaged);
      try (var input = new SegmentInput(getPath())) {
        assertThatThrownBy(() -> input.copyRange(0, 3_000))
            .isInstanceOf(CorruptDataException.class);
        assertThatThrownBy(() -> input.readAllBytes(_ -> {}))
            .isInstanceOf(CorruptDataException.class);
      }
    }
  }

  @Test
  void scrubPassesOnEveryByteOfALargeFile() throws IOException {
    writeFile(2_200_000);
    var content = new ByteArrayOutputStream();
    try (var input = new SegmentInput(getPath())) {
      input.readAllBytes(content::writeBytes);
    }
    assertThat(Arrays.mismatch(content.toByteArray(), Files.readAllBytes(getPath()))).isEqualTo(-1);
  }

  @Test
  void pooledPageOutlastsDamageUntilItIsEvicted() throws IOException {
    PagePool.configurePool(PAGE_BYTES);
    byte[] body = writeFile(2 * PAGE_BYTES);
    try (var input = new SegmentInput(getPath())) {
      input.getLong(0);
      byte[] content = Files.readAllBytes(getPath());
      content[5000] ^= 1;
      Files.write(getPath(), content, StandardOpenOption.WRITE);
      assertThat(input.copyRange(0, PAGE_BYTES)).isEqualTo(Arrays.copyOf(body, PAGE_BYTES));

      // One scan of another page evicts nothing, and a second one does.
      input.copyRange(PAGE_BYTES, 2 * PAGE_BYTES);
      assertThat(input.copyRange(0, PAGE_BYTES)).isEqualTo(Arrays.copyOf(body, PAGE_BYTES));
      input.copyRange(PAGE_BYTES, 2 * PAGE_BYTES);
      assertThatThrownBy(() -> input.getLong(5000)).isInstanceOf(CorruptDataException.class);
    }
  }

  @Test
  void closingReleasesAndOverwritesFrames() {
    PagePool.configurePool(4 * PAGE_BYTES);
    var table = new PagePool.PageTable(2, this);
    assertThat(table.tryLoadPage(1, frame -> frame.fill((byte) 7))).isTrue();
    assertThatThrownBy(() -> table.tryLoadPage(0, _ -> Objects.checkIndex(0, 0)))
        .isInstanceOf(IndexOutOfBoundsException.class);
    long entry = table.findEntry(1);
    assertThat(PagePool.getByte(entry, 9)).isEqualTo((byte) 7);
    assertThat(PagePool.getUsedBytes()).isEqualTo(PAGE_BYTES);

    table.close();
    assertThat(table.isCurrent(1, entry)).isFalse();
    assertThat(PagePool.getByte(entry, 9)).isZero();
    table.tryLoadPage(0, _ -> {});
    assertThat(PagePool.getUsedBytes()).isZero();
  }

  @Test
  void concurrentReadersNeverSeeAReusedFrame() throws IOException {
    PagePool.configurePool(2 * PAGE_BYTES);
    byte[] body = writeFile(5 * PAGE_BYTES);
    try (var input = new SegmentInput(getPath())) {
      IntStream.range(0, 8).parallel().forEach(seed -> readRandomRanges(input, body, seed));
      assertThat(PagePool.getUsedBytes()).isLessThanOrEqualTo(2 * PAGE_BYTES);
    }
  }

  private static void readRandomRanges(SegmentInput input, byte[] body, int seed) {
    var random = new SplittableRandom(seed);
    for (int iteration = 0; iteration < 2000; iteration++) {
      int from = random.nextInt(body.length - PAGE_BYTES);
      int to = from + PAGE_BYTES;
      assertThat(Arrays.mismatch(input.copyRange(from, to), 0, PAGE_BYTES, body, from, to))
          .isEqualTo(-1);
      int mismatchCount = 0;
      for (int offset = from; offset < to - Long.BYTES; offset += 61) {
        mismatchCount +=
            input.getLong(offset) == (long) BitUtil.VH_LE_LONG.get(body, offset) ? 0 : 1;
      }
      assertThat(mismatchCount).isZero();
    }
  }

  private Path getPath() {
    return directory.resolve("segment");
  }

  private byte[] writeFile(int bodyLength) throws IOException {
    byte[] body = new byte[bodyLength];
    random.nextBytes(body);
    try (var output = new SegmentOutput(getPath(), hasBlockChecksums)) {
      output.writeBytes(body, 0, bodyLength);
      output.finishFile(new ByteWriter(16));
    }
    return body;
  }
}
