package dev.convoy.system.faults;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;

/** Damages the files of a test cluster. */
public final class DiskFaults {
  private DiskFaults() {}

  public static void copyDirectory(Path source, Path destination) throws IOException {
    try (Stream<Path> paths = Files.walk(source)) {
      for (Path path : paths.toList()) {
        Files.copy(path, destination.resolve(source.relativize(path)));
      }
    }
  }

  static List<Path> listFiles(Path directory) throws IOException {
    try (Stream<Path> paths = Files.walk(directory)) {
      return paths.filter(Files::isRegularFile).toList();
    }
  }

  /** Inverts one byte in the middle of each file whose relative path matches {@code glob}. */
  static void corruptFiles(Path directory, String glob) throws IOException {
    var matcher = directory.getFileSystem().getPathMatcher("glob:" + glob);
    int corruptedCount = 0;
    for (Path file : listFiles(directory)) {
      if (matcher.matches(directory.relativize(file)) && corruptFile(file)) {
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
    Process process =
        new ProcessBuilder("prlimit", "--pid", Long.toString(pid), "--fsize=" + limit + ":")
            .start();
    assertThat(process.waitFor()).as("exit status of prlimit").isZero();
  }

  private static boolean corruptFile(Path file) throws IOException {
    byte[] content = Files.readAllBytes(file);
    // Preallocated files end in zeros that hold no data.
    int length = content.length;
    while (length > 0 && content[length - 1] == 0) {
      length--;
    }
    if (length == 0) {
      return false;
    }
    content[length / 2] ^= (byte) 0xff;
    Files.write(file, content);
    return true;
  }
}
