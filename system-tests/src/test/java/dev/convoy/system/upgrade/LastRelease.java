package dev.convoy.system.upgrade;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;

/** The jars of the last release, built on first use. */
final class LastRelease {
  private static final int MISSING_COMMIT_STATUS = 3;

  private LastRelease() {}

  static synchronized String buildClassPath() {
    Path directory = Path.of("target", "last-release").toAbsolutePath();
    try {
      Process build =
          new ProcessBuilder("../bin/build-last-release", directory.toString())
              .redirectErrorStream(true)
              .start();
      String output = new String(build.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
      int status = build.onExit().join().exitValue();
      assumeTrue(status != MISSING_COMMIT_STATUS, "the Git history lacks the last release");
      assertThat(status).as(output).isZero();
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
    return directory + "/cli/target/*" + File.pathSeparator + directory + "/cli/target/lib/*";
  }
}
