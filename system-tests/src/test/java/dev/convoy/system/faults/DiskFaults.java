package dev.convoy.system.faults;

import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.storage.BirthMarker;
import dev.convoy.system.fixture.TestCluster;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.function.IntUnaryOperator;
import java.util.stream.Stream;
import org.apache.lucene.util.IOUtils;

/** Damages the files of a test cluster. */
public final class DiskFaults {
  private DiskFaults() {}

  /**
   * Kills a region's only node and deletes its positions from the store, so that a restore passes
   * for a restart. A slow run can have stored a position since its snapshot.
   */
  static void killAndDeleteRestoreEvidence(TestCluster cluster, String region) throws IOException {
    cluster.getControl().kill(region + "-0");
    try (Stream<Path> paths = Files.walk(cluster.getStoreDirectory(region))) {
      IOUtils.deleteFilesIfExist(
          paths.filter(path -> path.toString().contains("/boot-position-")).toList());
    }
  }

  public static void copyDirectory(Path source, Path destination) throws IOException {
    try (Stream<Path> paths = Files.walk(source)) {
      for (Path path : paths.toList()) {
        Files.copy(path, destination.resolve(source.relativize(path)));
      }
    }
  }

  /**
   * Imitates the restore of a volume snapshot, and deletes {@code snapshot}. It overwrites files in
   * place, so a node cannot detect a copy by their birth times.
   */
  public static void restoreSnapshot(Path snapshot, Path directory) throws IOException {
    try (Stream<Path> paths = Files.walk(directory)) {
      for (Path path : paths.toList().reversed()) {
        // Overwriting a file with hard links would also change its other paths.
        if (Files.notExists(snapshot.resolve(directory.relativize(path)))
            || (Files.isRegularFile(path) && (int) Files.getAttribute(path, "unix:nlink") > 1)) {
          Files.delete(path);
        }
      }
    }
    try (Stream<Path> paths = Files.walk(snapshot)) {
      for (Path source : paths.toList()) {
        Path target = directory.resolve(snapshot.relativize(source));
        if (source.endsWith(BirthMarker.FILE_NAME)
            && (Files.notExists(target) || Files.mismatch(source, target) >= 0)) {
          // The snapshot's birth time cannot be recreated on another disk. A disk without the
          // marker passes for an original too.
          Files.deleteIfExists(target);
        } else if (Files.isDirectory(source)) {
          Files.createDirectories(target);
        } else {
          try (var output = Files.newOutputStream(target)) {
            Files.copy(source, output);
          }
        }
      }
    }
    IOUtils.rm(snapshot);
  }

  static List<Path> listFiles(Path directory) throws IOException {
    try (Stream<Path> paths = Files.walk(directory)) {
      return paths.filter(Files::isRegularFile).toList();
    }
  }

  /** Inverts one byte in the middle of each file whose relative path matches {@code glob}. */
  static void corruptFiles(Path directory, String glob) throws IOException {
    corruptFiles(directory, glob, length -> length / 2);
  }

  /** {@code selectOffset} maps the length of a file's data to the offset of the inverted byte. */
  static void corruptFiles(Path directory, String glob, IntUnaryOperator selectOffset)
      throws IOException {
    var matcher = directory.getFileSystem().getPathMatcher("glob:" + glob);
    int corruptedCount = 0;
    for (Path file : listFiles(directory)) {
      if (matcher.matches(directory.relativize(file)) && corruptFile(file, selectOffset)) {
        corruptedCount++;
      }
    }
    assertThat(corruptedCount).as("files matching %s in %s", glob, directory).isPositive();
  }

  /**
   * Makes the process's writes past {@code limit} bytes of any file fail, as on a full disk. Unlike
   * a small file system, this needs no privileges.
   */
  static void setFileSizeLimit(long pid, String limit) throws IOException, InterruptedException {
    runCommand("prlimit", "--pid", Long.toString(pid), "--fsize=" + limit + ":");
  }

  static void runCommand(String... command) throws IOException, InterruptedException {
    assertThat(new ProcessBuilder(command).start().waitFor())
        .as("exit status of %s", List.of(command))
        .isZero();
  }

  private static boolean corruptFile(Path file, IntUnaryOperator selectOffset) throws IOException {
    byte[] content = Files.readAllBytes(file);
    // Preallocated files end in zeros that hold no data.
    int length = content.length;
    while (length > 0 && content[length - 1] == 0) {
      length--;
    }
    if (length == 0) {
      return false;
    }
    int offset = selectOffset.applyAsInt(length);
    // In place, so that a process that has mapped the file sees the change.
    try (FileChannel channel = FileChannel.open(file, StandardOpenOption.WRITE)) {
      channel.write(ByteBuffer.wrap(new byte[] {(byte) ~content[offset]}), offset);
    }
    return true;
  }
}
