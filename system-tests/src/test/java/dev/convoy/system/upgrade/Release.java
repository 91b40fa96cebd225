package dev.convoy.system.upgrade;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.convoy.model.format.FeatureLevel;
import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;

/** A released commit, whose jars are built on first use. */
public enum Release {
  FIRST("e5a97df", FeatureLevel.INITIAL),
  SECOND("034bf420", FeatureLevel.BRANCHES),
  THIRD("43a9ebe2", FeatureLevel.SAFETY_RULES),
  LAST("9377aa91", FeatureLevel.CAPABILITIES);

  private static final int MISSING_COMMIT_STATUS = 3;

  private final String commit;
  private final FeatureLevel featureLevel;

  Release(String commit, FeatureLevel featureLevel) {
    this.commit = commit;
    this.featureLevel = featureLevel;
  }

  /** Returns the highest level that the release supports. */
  public FeatureLevel getFeatureLevel() {
    return featureLevel;
  }

  public String buildClassPath() {
    Path directory = buildDirectory();
    return directory + "/cli/target/*" + File.pathSeparator + directory + "/cli/target/lib/*";
  }

  /** Returns the root of the built sources. Skips the test if the Git history lacks them. */
  public synchronized Path buildDirectory() {
    Path directory = Path.of("target", "releases", commit).toAbsolutePath();
    try {
      Process build =
          new ProcessBuilder("../bin/build-release", commit, directory.toString())
              .redirectErrorStream(true)
              .start();
      String output = new String(build.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
      int status = build.onExit().join().exitValue();
      assumeTrue(status != MISSING_COMMIT_STATUS, "the Git history lacks commit " + commit);
      assertThat(status).as(output).isZero();
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
    return directory;
  }
}
