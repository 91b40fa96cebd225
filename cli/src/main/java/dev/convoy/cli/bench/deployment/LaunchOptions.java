package dev.convoy.cli.bench.deployment;

import java.nio.file.Path;
import java.util.List;

/**
 * How to start the regions on this machine.
 *
 * @param parentDirectory the run's files go in a new subdirectory of this
 * @param retainsFiles whether that subdirectory is kept after the run
 * @param isSecured whether TLS and authentication are on
 */
public record LaunchOptions(
    Path parentDirectory,
    int regionCount,
    int nodesPerRegion,
    List<String> nodeJvmOptions,
    boolean retainsFiles,
    boolean isSecured) {
  public static final List<String> REGION_NAMES = List.of("home", "east", "west");

  public int getCopiesPerRegion() {
    return Math.min(3, nodesPerRegion);
  }
}
