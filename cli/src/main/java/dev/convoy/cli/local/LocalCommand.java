package dev.convoy.cli.local;

import static java.util.Objects.requireNonNullElse;

import dev.convoy.cli.emulator.LinkConditions;
import dev.convoy.model.Json;
import dev.convoy.model.Quantities;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The {@code convoy local} commands. */
@Command(name = "local", description = "Runs regions as processes on this machine.")
public final class LocalCommand {
  private static final Pattern BANDWIDTH = Pattern.compile("(\\d+(?:\\.\\d+)?) ?([kmg])bit");
  private static final String TARGET_HELP =
      "A node (home-0), a store (home-store), a zone (home-a) or a region with its store (home).";

  /** The option that every subcommand takes. */
  static final class DirectoryOption {
    @Option(names = "--dir", required = true, paramLabel = "D", description = "Cluster directory.")
    Path path = Path.of("");

    LocalCluster openCluster() {
      return LocalCluster.open(path);
    }
  }

  /** The process argument of a subcommand. */
  static final class Target {
    @Parameters(paramLabel = "TARGET", description = TARGET_HELP)
    String name = "";
  }

  /** The two ends of a link. */
  static final class Sides {
    @Parameters(index = "0", paramLabel = "A", description = TARGET_HELP)
    String first = "";

    @Parameters(index = "1", paramLabel = "B", description = "The other side, named like A.")
    String second = "";
  }

  @Command(name = "up", description = "Starts a cluster, or restarts it with its data.")
  void startCluster(
      @Mixin DirectoryOption directory,
      @Option(names = "--regions", paramLabel = "N", description = "1 to 3. Default: 3.")
          @Nullable Integer regionCount,
      @Option(names = "--nodes", paramLabel = "N", description = "Nodes per region. Default: 3.")
          @Nullable Integer nodesPerRegion,
      @Option(names = "--base-port", paramLabel = "PORT", description = "Default: 9200.")
          @Nullable Integer basePort) {
    ClusterLayout defaults =
        new ClusterDirectory(directory.path)
            .findManifest()
            .map(ClusterManifest::layout)
            .orElse(ClusterLayout.DEFAULT);
    var layout =
        new ClusterLayout(
            requireNonNullElse(regionCount, defaults.regionCount()),
            requireNonNullElse(nodesPerRegion, defaults.nodesPerRegion()),
            requireNonNullElse(basePort, defaults.basePort()));
    LocalCluster cluster = LocalCluster.create(directory.path, layout, List.of());
    boolean wasDown = cluster.readManifest().listMembers().stream().noneMatch(cluster::isRunning);
    try {
      cluster.up();
    } catch (RuntimeException e) {
      if (wasDown) {
        cluster.killAll();
      }
      throw e;
    }
    for (ClusterManifest.Node node : cluster.readManifest().listNodes()) {
      System.out.printf("%-8s zone %s  %s%n", node.name(), node.zone(), node.url());
    }
    System.out.println("Ready. cluster.json and the logs are in " + cluster.getDirectory());
  }

  @Command(name = "down", description = "Stops every process and keeps the data.")
  void stopCluster(@Mixin DirectoryOption directory) {
    directory.openCluster().down();
  }

  @Command(name = "kill", description = "Ends processes with SIGKILL.")
  void killTarget(@Mixin DirectoryOption directory, @Mixin Target target) {
    directory.openCluster().kill(target.name);
  }

  @Command(name = "start", description = "Starts processes that are not running.")
  void startTarget(@Mixin DirectoryOption directory, @Mixin Target target) {
    directory.openCluster().start(target.name);
  }

  @Command(name = "pause", description = "Suspends processes with SIGSTOP.")
  void pauseTarget(@Mixin DirectoryOption directory, @Mixin Target target) {
    directory.openCluster().pause(target.name);
  }

  @Command(name = "resume", description = "Continues paused processes.")
  void resumeTarget(@Mixin DirectoryOption directory, @Mixin Target target) {
    directory.openCluster().resume(target.name);
  }

  @Command(name = "partition", description = "Silently blocks the traffic between A and B.")
  void addPartition(
      @Mixin DirectoryOption directory,
      @Mixin Sides sides,
      @Option(names = "--one-way", description = "Block only what A sends to B.") boolean oneWay) {
    if (oneWay) {
      directory.openCluster().partitionOneWay(sides.first, sides.second);
    } else {
      directory.openCluster().partition(sides.first, sides.second);
    }
  }

  @Command(name = "heal", description = "Ends all partitions.")
  void healPartitions(@Mixin DirectoryOption directory) {
    directory.openCluster().heal();
  }

  @Command(
      name = "link",
      description = "Sets the conditions between A and B. Omitted ones return to their defaults.")
  void setLink(
      @Mixin DirectoryOption directory,
      @Mixin Sides sides,
      @Option(names = "--round-trip", paramLabel = "TIME", description = "For example 80ms.")
          @Nullable String roundTrip,
      @Option(names = "--bandwidth", paramLabel = "RATE", description = "For example 100mbit.")
          @Nullable String bandwidth,
      @Option(
              names = "--fail-rate",
              paramLabel = "SHARE",
              description = "Share of connections reset each second, from 0 to 1.")
          @Nullable Double failRate) {
    var conditions =
        new LinkConditions(
            roundTrip == null ? null : Quantities.parseDuration("--round-trip", roundTrip),
            bandwidth == null ? null : parseBitsPerSecond(bandwidth),
            failRate);
    directory.openCluster().setLink(sides.first, sides.second, conditions);
  }

  @Command(name = "traffic", description = "Prints the running byte counts as JSON.")
  void printTraffic(@Mixin DirectoryOption directory) {
    System.out.println(Json.MAPPER.writeValueAsString(directory.openCluster().getTraffic()));
  }

  private static long parseBitsPerSecond(String text) {
    Matcher matcher = BANDWIDTH.matcher(text.toLowerCase(Locale.ROOT));
    if (!matcher.matches()) {
      throw new IllegalArgumentException(
          "[--bandwidth] must be a rate such as 500kbit, 100mbit or 1gbit but was [" + text + "]");
    }
    int exponent = "kmg".indexOf(matcher.group(2)) + 1;
    return Math.round(Double.parseDouble(matcher.group(1)) * Math.pow(1000, exponent));
  }
}
