package dev.convoy.index.engine.segment.encoding;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;

import java.io.IOException;
import java.lang.management.BufferPoolMXBean;
import java.lang.management.ManagementFactory;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class MappedFileTest {
  private static final int FILE_BYTES = 1 << 20;
  private static final int READER_COUNT = 3;

  /** An unmapping during a read would end the JVM. */
  @Test
  void closeDuringReadsUnmapsTheFileAfterTheLastOne(@TempDir Path directory) throws Exception {
    Path path = Files.write(directory.resolve("file"), new byte[FILE_BYTES]);
    long initialBytes = getMappedBytes();
    List<MappedFile> reachableFiles = new ArrayList<>();
    try (ExecutorService threads = Executors.newFixedThreadPool(READER_COUNT)) {
      for (int round = 0; round < 100; round++) {
        MappedFile file = mapFile(path);
        reachableFiles.add(file);
        var started = new CountDownLatch(READER_COUNT);
        List<Future<?>> readers = new ArrayList<>();
        for (int reader = 0; reader < READER_COUNT; reader++) {
          readers.add(threads.submit(() -> readUntilClosed(file, started)));
        }
        started.await();
        file.close();
        for (Future<?> reader : readers) {
          reader.get();
        }
      }
    }

    assertThat(getMappedBytes()).isLessThanOrEqualTo(initialBytes);
    for (MappedFile file : reachableFiles) {
      assertThatIllegalStateException().isThrownBy(() -> file.getInt(0));
    }
  }

  private static void readUntilClosed(MappedFile file, CountDownLatch started) {
    byte[] target = new byte[FILE_BYTES];
    started.countDown();
    assertThatIllegalStateException()
        .isThrownBy(
            () -> {
              while (true) {
                file.copyBytes(0, target, 0, FILE_BYTES);
              }
            });
  }

  private static MappedFile mapFile(Path path) throws IOException {
    try (FileChannel channel = FileChannel.open(path)) {
      return new MappedFile(channel, FILE_BYTES);
    }
  }

  private static long getMappedBytes() {
    return ManagementFactory.getPlatformMXBeans(BufferPoolMXBean.class).stream()
        .filter(pool -> pool.getName().equals("mapped"))
        .mapToLong(BufferPoolMXBean::getTotalCapacity)
        .sum();
  }
}
