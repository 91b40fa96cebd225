package dev.convoy.cli.bench;

import dev.convoy.cli.bench.workload.Schema;
import dev.convoy.cli.bench.workload.Workload;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that define the load, whichever system receives it. */
final class LoadOptions {
  private static final int EVENTS_PER_SEARCH = 12;

  /** By Zipf, this many events per stream reach all of 400 streams in 99% of the runs. */
  private static final int SMALL_GENERATION_EVENTS = 60;

  @Option(names = "--streams", description = "Data streams, chosen by Zipf.")
  int streamCount = 400;

  @Option(names = "--rate", description = "Offered events per second.")
  int eventsPerSecond = 30_000;

  @Option(names = "--search-rate", description = "Offered searches per second. Default: rate / 12.")
  @Nullable Integer searchesPerSecond;

  @Option(names = "--seconds", description = "Length of the measured run.")
  int measuredSeconds = 60;

  @Option(names = "--warmup-seconds", description = "Unmeasured load before the measured run.")
  int warmupSeconds = 40;

  @Option(
      names = "--steady-state",
      description = "Measure one whole generation on warm JVMs, from its first write to its seal.")
  boolean measuresSteadyState;

  @Option(names = "--search-seconds", description = "Length of the final search-only phase.")
  int searchOnlySeconds = 10;

  @Option(
      names = "--search-type",
      split = ",",
      description = "Search types that each get a search-only phase of their own.")
  List<String> searchTypeNames = List.of();

  @Option(
      names = "--cold-restart",
      description = "Restart all nodes and evict their files before the search-only phase.")
  boolean restartsCold;

  @Option(names = "--seed", description = "Seed of the events and searches.")
  long seed = 1;

  @Option(names = "--bulk-size", description = "Events per bulk request.")
  int bulkSize = 1000;

  @Option(names = "--preload", description = "Events in the older generations, in total.")
  int preloadCount = 1_000_000;

  @Option(names = "--generations", description = "Preloaded hourly generations of each stream.")
  int generationCount = 1;

  @Option(
      names = "--preload-write-index",
      description = "Keep writing to the last preloaded generation, for a large hot shard.")
  boolean preloadsWriteIndex;

  @Option(
      names = "--seal-every",
      description = "Seal the preload after this many generations, except its last. 0 seals none.")
  int sealInterval;

  @Option(names = "--no-rollover", description = "Omit the rollover during the measured run.")
  boolean omitsRollover;

  @Option(
      names = "--rollover-after-seconds",
      description = "Time of the rollover in the measured run. Default: half of --seconds.")
  @Nullable Integer rolloverDelaySeconds;

  @Option(
      names = "--allow-incomplete",
      description = "Accept responses marked incomplete, for a run with a region failover.")
  boolean allowsIncomplete;

  @Option(
      names = "--balance-writes",
      description = "Send bulks to the nodes of any region that pass /_failover/writable.")
  boolean balancesWrites;

  @Option(
      names = "--kill-node",
      description = "Kill one follower node after a quarter of the measured run.")
  boolean killsNode;

  @Option(
      names = "--restart-after-seconds",
      description = "Restart the killed node under load. Default: after the measured run.")
  @Nullable Integer restartDelaySeconds;

  @Option(
      names = "--pause-follower",
      description = "Pause the last region during the preload, and resume it after the warm-up.")
  boolean pausesFollower;

  @Option(names = "--client-ids", description = "Give each event a random UUID as its _id.")
  boolean hasClientIds;

  @Option(names = "--event-bytes", description = "Extend events to this size with a text field.")
  int minEventBytes;

  @Option(names = "--schema", description = "freight, history or logs.")
  String schemaName = "freight";

  @Option(names = "--stream-prefix", description = "Streams are PREFIX-NNN. Default: the schema.")
  @Nullable String streamPrefix;

  @Option(names = "--index-setting", description = "An index setting of the template.")
  Map<String, String> indexSettings = new LinkedHashMap<>();

  @Option(
      names = "--start-at",
      description = "ISO 8601 start of the warm-up, to align several drivers.")
  @Nullable Instant startTime;

  @Option(
      names = "--start-file",
      description = "After the preload, wait until this file exists, to align several drivers.")
  @Nullable Path startFile;

  @Option(
      names = "--state-file",
      description = "Record the writes here. If it exists, continue on the streams of that run.")
  @Nullable Path stateFile;

  @Option(names = "--jfr", description = "Directory for each node's profile of the measured run.")
  @Nullable Path recordingDirectory;

  void validate() {
    requireRange("--streams", streamCount, 1, 100_000);
    requireRange("--rate", eventsPerSecond, 1, 10_000_000);
    requireRange("--search-rate", getSearchesPerSecond(), 0, 1_000_000);
    requireRange("--seconds", measuredSeconds, 1, 86_400);
    requireRange("--warmup-seconds", warmupSeconds, 0, 86_400);
    requireRange("--search-seconds", searchOnlySeconds, 0, 86_400);
    requireRange("--bulk-size", bulkSize, 1, 20_000);
    requireRange("--preload", preloadCount, 0, Integer.MAX_VALUE);
    requireRange("--generations", generationCount, 0, 1000);
    requireRange("--seal-every", sealInterval, 0, 1000);
    searchTypeNames.forEach(Schema.forName(schemaName)::getSearchType);
    requireRange("--event-bytes", minEventBytes, 0, 65_536);
    if (pausesFollower && generationCount == 0) {
      throw new IllegalArgumentException("--pause-follower requires --generations 1 or more");
    }
    if (measuresSteadyState && (pausesFollower || preloadsWriteIndex || restartsCold)) {
      throw new IllegalArgumentException(
          "--steady-state does not allow --pause-follower, --preload-write-index or --cold-restart");
    }
    if (stateFile != null && pausesFollower) {
      throw new IllegalArgumentException("--state-file does not allow --pause-follower");
    }
    requireRange("--rollover-after-seconds", getRolloverDelaySeconds(), 0, measuredSeconds);
    if (restartDelaySeconds != null) {
      requireRange("--restart-after-seconds", restartDelaySeconds, 0, measuredSeconds * 3 / 4);
      if (!killsNode) {
        throw new IllegalArgumentException("--restart-after-seconds requires --kill-node");
      }
    }
  }

  int getSearchesPerSecond() {
    return Objects.requireNonNullElse(
        searchesPerSecond, Math.ceilDiv(eventsPerSecond, EVENTS_PER_SEARCH));
  }

  int getRolloverDelaySeconds() {
    return Objects.requireNonNullElse(rolloverDelaySeconds, measuredSeconds / 2);
  }

  int getBulksPerGeneration() {
    return generationCount == 0 ? 0 : Math.ceilDiv(preloadCount, generationCount * bulkSize);
  }

  int getSmallGenerationBulkCount() {
    return measuresSteadyState ? Math.ceilDiv(streamCount * SMALL_GENERATION_EVENTS, bulkSize) : 0;
  }

  /** Returns an upper bound of the bulks of the warm-up and the measured run. */
  int getLiveBulkCount() {
    return Math.toIntExact(
        (long) eventsPerSecond * (warmupSeconds + measuredSeconds) / bulkSize + 2);
  }

  int getMaxBulkCount() {
    return Math.toIntExact(
        (long) generationCount * getBulksPerGeneration()
            + getLiveBulkCount()
            + getSmallGenerationBulkCount());
  }

  /** Returns the options that determine the events, apart from their timestamps. */
  String formatEventOptions() {
    return ("--schema %s --seed %d --stream-prefix %s --streams %d --bulk-size %d --preload %d"
            + " --generations %d --event-bytes %d --client-ids=%b")
        .formatted(
            schemaName,
            seed,
            getStreamPrefix(),
            streamCount,
            bulkSize,
            preloadCount,
            generationCount,
            minEventBytes,
            hasClientIds);
  }

  private String getStreamPrefix() {
    return Objects.requireNonNullElse(streamPrefix, schemaName);
  }

  Workload createWorkload(@Nullable RunState resumedState) {
    return new Workload(
        new Workload.Parameters(
            Schema.forName(schemaName),
            seed,
            getStreamPrefix(),
            streamCount,
            resumedState == null ? System.currentTimeMillis() : resumedState.startMillis(),
            resumedState == null ? eventsPerSecond : resumedState.eventsPerSecond(),
            (long) generationCount * getBulksPerGeneration() * bulkSize,
            Duration.ofHours(generationCount).toMillis(),
            hasClientIds,
            minEventBytes));
  }

  static void requireRange(String option, int value, int min, int max) {
    if (value < min || value > max) {
      throw new IllegalArgumentException(
          "%s must be between %d and %d, got %d".formatted(option, min, max, value));
    }
  }
}
