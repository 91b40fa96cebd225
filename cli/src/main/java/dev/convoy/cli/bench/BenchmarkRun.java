package dev.convoy.cli.bench;

import static java.util.concurrent.TimeUnit.SECONDS;

import dev.convoy.cli.bench.deployment.Deployment;
import dev.convoy.cli.bench.deployment.Deployment.NetworkBytes;
import dev.convoy.cli.bench.deployment.Deployment.ProcessClass;
import dev.convoy.cli.bench.deployment.ResourceProbes;
import dev.convoy.cli.bench.load.FailureCounter;
import dev.convoy.cli.bench.load.LatencyRecorder;
import dev.convoy.cli.bench.load.LoadClient;
import dev.convoy.cli.bench.load.NodeSelector;
import dev.convoy.cli.bench.load.RequestScheduler;
import dev.convoy.cli.bench.load.RequestScheduler.Schedule;
import dev.convoy.cli.bench.load.SearchClient;
import dev.convoy.cli.bench.load.SearchLoad;
import dev.convoy.cli.bench.load.Topology;
import dev.convoy.cli.bench.load.VisibilityProbes;
import dev.convoy.cli.bench.load.WriteLoad;
import dev.convoy.cli.bench.oracle.Observation;
import dev.convoy.cli.bench.oracle.Oracle;
import dev.convoy.cli.bench.oracle.SearchAnswer;
import dev.convoy.cli.bench.workload.Workload;
import dev.convoy.model.Json;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.node.ObjectNode;

/** One run on one deployment. docs/benchmark.md describes the phases and the reported figures. */
final class BenchmarkRun {
  static final long PROGRESS_INTERVAL_NANOS = SECONDS.toNanos(5);
  private static final String KILLED_NODE = "east-1";

  private final LoadOptions options;
  private final Deployment deployment;
  private final int copiesPerRegion;
  private final Workload workload;
  private final ResourceProbes resources;
  private final StreamAdministration streams;
  private final VisibilityProbes probes;
  private final WriteLoad writes;
  private final SearchLoad searches;
  private final @Nullable PausedFollower pausedFollower;
  private final NodeSelector selector = new NodeSelector(System::nanoTime);
  private final ObjectNode report = Json.MAPPER.createObjectNode();

  private record Rollover(long failureCount, double durationMillis) {}

  /** Separate clients keep searches from queuing behind bulks in the driver. */
  BenchmarkRun(
      LoadOptions options,
      Deployment deployment,
      int copiesPerRegion,
      LoadClient writeClient,
      LoadClient readClient) {
    this.options = options;
    this.deployment = deployment;
    this.copiesPerRegion = copiesPerRegion;
    workload = options.createWorkload();
    Topology topology = deployment.getTopology();
    var searchClient = new SearchClient(readClient, topology, workload, selector);
    resources = new ResourceProbes(deployment);
    streams = new StreamAdministration(writeClient, topology, workload);
    probes = new VisibilityProbes(searchClient);
    writes =
        new WriteLoad(
            writeClient, topology, workload, options.bulkSize, options.getMaxBulkCount(), probes);
    searches = new SearchLoad(searchClient, writes);
    pausedFollower = options.pausesFollower ? new PausedFollower(streams, writes) : null;
  }

  ObjectNode runPhases() throws IOException {
    report
        .put("schema", options.schemaName)
        .put("streams", options.streamCount)
        .put("seed", options.seed)
        .put("offered_events_per_second", options.eventsPerSecond);
    preloadStreams();
    Usage measured = runMixedLoad();
    reportUsage(measured);
    System.err.println("Waiting for every region to count the acknowledged events");
    var oracle = new Oracle(workload, writes.getGeneratedEventCount());
    long wrongCountCount = streams.waitUntilCountsMatch(oracle, writes);
    // A region that still lags may answer with the staleness that it reports.
    if (wrongCountCount == 0) {
      searches.markConverged();
    }
    if (pausedFollower != null) {
      report.put("compared_copies", pausedFollower.compareDigests());
      wrongCountCount += pausedFollower.getWrongAnswerCount();
    }
    if (options.searchOnlySeconds > 0) {
      runSearchOnlyLoad(measured);
    }
    measureDisk();
    System.err.println("Checking " + searches.getAnswerCount() + " search responses");
    var wrongAnswers = new FailureCounter("wrong answer");
    oracle.checkObservations(
        searches.getObservations(),
        options.allowsIncomplete,
        message -> wrongAnswers.recordFailures(1, message));
    return report
        .put("acknowledged_events", writes.getAcknowledgedEventCount())
        .put("failed_events", writes.getFailedItemCount())
        .put("failed_searches", searches.getFailureCount())
        .put("search_retries", selector.getRetryCount())
        .put("checked_searches", searches.getAnswerCount())
        .put("checked_hits", searches.getHitCount())
        .put("incomplete_answers", countAnswers(SearchAnswer::isIncomplete))
        .put(
            "unbounded_staleness_answers",
            countAnswers(answer -> answer.stalenessMillis() == SearchAnswer.UNBOUNDED_STALENESS))
        .put("wrong_counts", wrongCountCount)
        .put("wrong_answers", wrongAnswers.getCount() + wrongCountCount);
  }

  private long countAnswers(Predicate<SearchAnswer> condition) {
    return searches.getObservations().stream().map(Observation::answer).filter(condition).count();
  }

  private void preloadStreams() {
    System.err.println("Creating " + options.streamCount + " streams");
    var settings = new TreeMap<>(deployment.getIndexSettings());
    settings.putAll(options.indexSettings);
    streams.createStreams(settings);
    System.err.println("Preloading " + workload.getParameters().preloadCount() + " events");
    StreamAdministration activeStreams = streams;
    for (int generation = 0; generation < options.generationCount; generation++) {
      int bulkCount = options.getBulksPerGeneration();
      if (pausedFollower != null && generation == 0) {
        // The follower keeps a prefix of this generation, and has nothing of the later ones.
        int prefixBulkCount = bulkCount / 4;
        preloadBulks(prefixBulkCount);
        waitUntilPreloadIsCounted(streams);
        searches.markConverged();
        activeStreams = pausedFollower.pauseFollowing();
        bulkCount -= prefixBulkCount;
      }
      preloadBulks(bulkCount);
      boolean isWriteIndex =
          options.preloadsWriteIndex && generation == options.generationCount - 1;
      if (!isWriteIndex && streams.rollOverStreams() > 0) {
        throw new IllegalStateException("a rollover failed during the preload");
      }
      streams.waitUntilGreen();
    }
    waitUntilPreloadIsCounted(activeStreams);
    writes.getLatency().finishInterval(false);
    if (pausedFollower == null) {
      searches.markConverged();
    } else {
      // After a pause of real length, every shard has a stored commit that the follower lacks.
      activeStreams.flushStreams();
    }
  }

  private void preloadBulks(int bulkCount) {
    RequestScheduler.runClosedLoop(
        _ -> writes.prepareBulk(), bulkCount, Math.clamp(12_000 / options.bulkSize, 4, 256));
  }

  private void waitUntilPreloadIsCounted(StreamAdministration countedStreams) {
    var oracle = new Oracle(workload, writes.getGeneratedEventCount());
    if (countedStreams.waitUntilCountsMatch(oracle, writes) > 0) {
      throw new IllegalStateException("counts are wrong after the preload");
    }
  }

  private Usage runMixedLoad() throws IOException {
    if (options.startTime != null) {
      RequestScheduler.sleepUntil(
          System.nanoTime() + Duration.between(Instant.now(), options.startTime).toNanos());
    }
    if (options.recordingDirectory != null) {
      resources.scheduleRecordings(
          options.recordingDirectory, options.warmupSeconds, options.measuredSeconds);
    }
    long durationNanos = SECONDS.toNanos(options.measuredSeconds);
    long warmupStartNanos = System.nanoTime();
    long startNanos = warmupStartNanos + SECONDS.toNanos(options.warmupSeconds);
    long endNanos = startNanos + durationNanos;
    // Cold JVMs at the full rate would build a backlog that lasts into the measured run.
    long rampNanos = (startNanos - warmupStartNanos) / 2;
    double bulksPerSecond = (double) options.eventsPerSecond / options.bulkSize;
    CompletableFuture<Long> unsentBulks =
        startThread(
            () ->
                RequestScheduler.runSchedule(
                    writes::prepareBulk,
                    new Schedule(bulksPerSecond, warmupStartNanos, rampNanos, endNanos),
                    Math.clamp((long) bulksPerSecond, 16, 1024)));
    CompletableFuture<Long> unsentSearches =
        startThread(() -> runSearchSchedule(warmupStartNanos, rampNanos, endNanos));
    CompletableFuture<Rollover> rollover =
        startThread(() -> rollOverAt(startNanos + durationNanos / 2));
    CompletableFuture<Boolean> isNodeDown =
        startThread(() -> runNodeOutage(startNanos + durationNanos / 4));
    CompletableFuture<Map<String, Double>> catchUpFigures =
        startThread(
            () ->
                pausedFollower == null
                    ? Map.of()
                    : pausedFollower.measureCatchUp(startNanos - rampNanos, startNanos, endNanos));

    monitorUntil(startNanos, false);
    if (pausedFollower == null) {
      probes.start();
    }
    Usage measured = monitorUntil(endNanos, true);
    catchUpFigures.join().forEach(this::putFigure);
    report
        .put("unsent_events", unsentBulks.join() * options.bulkSize)
        .put("unsent_searches", unsentSearches.join());
    probes.stop();
    reportLatency("ack", writes.getLatency());
    reportLatency("search", searches.getLatency());
    reportLatency("send_delay", searches.getSendDelay());
    reportLatency("visibility", probes.getLatency());
    reportLatency("staleness", searches.getStaleness());
    putFigure(
        "lag_growth_ms",
        probes.computeMedianMillis(endNanos - durationNanos / 4, endNanos)
            - probes.computeMedianMillis(startNanos, startNanos + durationNanos / 4));
    putFigure("rollover_ms", rollover.join().durationMillis());
    report
        .put("failed_rollovers", rollover.join().failureCount())
        .put("visibility_timeouts", probes.getTimeoutCount());
    if (isNodeDown.join()) {
      deployment.restartNode(KILLED_NODE);
    }
    return measured;
  }

  /** Kills and restarts a node as the options specify, and returns whether it is still down. */
  private boolean runNodeOutage(long killNanos) {
    if (!options.killsNode) {
      return false;
    }
    RequestScheduler.sleepUntil(killNanos);
    System.err.println("Killing " + KILLED_NODE);
    // A process's CPU time cannot be read after it exits.
    resources.readCpuMicros(ProcessClass.NODE);
    deployment.killNode(KILLED_NODE);
    if (options.restartDelaySeconds == null) {
      return true;
    }
    RequestScheduler.sleepUntil(killNanos + SECONDS.toNanos(options.restartDelaySeconds));
    System.err.println("Restarting " + KILLED_NODE);
    deployment.restartNode(KILLED_NODE);
    return false;
  }

  private Rollover rollOverAt(long startNanos) {
    if (options.omitsRollover) {
      return new Rollover(0, Double.NaN);
    }
    RequestScheduler.sleepUntil(startNanos);
    System.err.println("Rolling over every stream");
    long failureCount = streams.rollOverStreams();
    return new Rollover(failureCount, (System.nanoTime() - startNanos) / 1e6);
  }

  private long runSearchSchedule(long startNanos, long rampNanos, long endNanos) {
    int rate = options.getSearchesPerSecond();
    return RequestScheduler.runSchedule(
        searches::prepareSearch,
        new Schedule(rate, startNanos, rampNanos, endNanos),
        Math.clamp(rate / 5, 64, 3000));
  }

  private void runSearchOnlyLoad(Usage measured) {
    System.err.println("Searching without writes");
    Usage before = readUsage();
    long startNanos = System.nanoTime();
    runSearchSchedule(startNanos, 0, startNanos + SECONDS.toNanos(options.searchOnlySeconds));
    Usage usage = readUsage().subtract(before);
    double cpuMicrosPerSearch = usage.getSystemCpuMicros() / usage.searchCount();
    putFigure("cpu_us_per_search", cpuMicrosPerSearch);
    putFigure(
        "write_cpu_us_per_event",
        (measured.getSystemCpuMicros() - measured.searchCount() * cpuMicrosPerSearch)
            / measured.eventCount());
  }

  private void measureDisk() {
    if (deployment.listProcesses().isEmpty()) {
      return;
    }
    System.err.println("Flushing");
    Usage before = readUsage();
    streams.flushStreams();
    // Logs are trimmed and merged segments are deleted shortly after a flush returns.
    RequestScheduler.sleepUntil(System.nanoTime() + SECONDS.toNanos(2));
    double regionalEventCount = before.eventCount() * deployment.getTopology().regions().size();
    putFigure(
        "final_flush_cpu_us_per_event",
        readUsage().subtract(before).getSystemCpuMicros() / before.eventCount());
    putFigure(
        "disk_bytes_per_event_copy",
        resources.measureDiskBytes(ProcessClass.NODE) / regionalEventCount / copiesPerRegion);
    putFigure(
        "store_disk_bytes_per_event_region",
        resources.measureDiskBytes(ProcessClass.STORE) / regionalEventCount);
  }

  /** Prints progress until {@code endNanos} and returns the usage during the call. */
  private Usage monitorUntil(long endNanos, boolean isMeasured) {
    long deadlineNanos = System.nanoTime();
    Usage first = readUsage();
    Usage latest = first;
    while (deadlineNanos < endNanos) {
      deadlineNanos = Math.min(endNanos, deadlineNanos + PROGRESS_INTERVAL_NANOS);
      RequestScheduler.sleepUntil(deadlineNanos);
      Usage previous = latest;
      // An overloaded server is slow to report its bytes, and progress lines do not need them.
      latest = deadlineNanos == endNanos ? readUsage() : readUsage(NetworkBytes.UNKNOWN);
      Usage interval = latest.subtract(previous);
      searches.getSendDelay().finishInterval(isMeasured);
      double ackP99Millis = writes.getLatency().finishInterval(isMeasured);
      if (pausedFollower != null) {
        pausedFollower.recordInterval(ackP99Millis);
      }
      System.err.printf(
          Locale.ROOT,
          "%s %3.0f s: %,8.0f events/s %,7.0f searches/s %5.1f cores; p99 ms: ack %.0f, search %.1f, staleness %.0f%n",
          isMeasured ? "measured" : "warm-up ",
          latest.seconds() - first.seconds(),
          interval.eventCount() / interval.seconds(),
          interval.searchCount() / interval.seconds(),
          interval.getSystemCpuMicros() / 1e6 / interval.seconds(),
          ackP99Millis,
          searches.getLatency().finishInterval(isMeasured),
          searches.getStaleness().finishInterval(isMeasured));
    }
    return latest.subtract(first);
  }

  private Usage readUsage() {
    return readUsage(deployment.readNetworkBytes());
  }

  private Usage readUsage(NetworkBytes bytes) {
    return new Usage(
        System.nanoTime() / 1e9,
        (double) writes.getAcknowledgedEventCount(),
        (double) searches.getAnswerCount(),
        resources.readCpuMicros(ProcessClass.NODE),
        resources.readCpuMicros(ProcessClass.STORE),
        resources.readCpuMicros(ProcessClass.EMULATOR),
        resources.readCpuMicros(ProcessHandle.current()),
        bytes.crossZone(),
        bytes.crossRegion() + writes.getRemoteBulkBytes(),
        bytes.objectStore());
  }

  private void reportUsage(Usage usage) {
    putFigure("events_per_second", usage.eventCount() / usage.seconds());
    putFigure("searches_per_second", usage.searchCount() / usage.seconds());
    putFigure("events_per_core_second", usage.eventCount() / usage.getSystemCpuMicros() * 1e6);
    putFigure("cpu_us_per_event", usage.getSystemCpuMicros() / usage.eventCount());
    putFigure("node_cpu_us_per_event", usage.nodeCpuMicros() / usage.eventCount());
    putFigure("store_cpu_us_per_event", usage.storeCpuMicros() / usage.eventCount());
    putFigure("emulator_cpu_us_per_event", usage.emulatorCpuMicros() / usage.eventCount());
    putFigure("driver_cpu_us_per_event", usage.driverCpuMicros() / usage.eventCount());
    putFigure("cross_zone_bytes_per_event", usage.crossZoneBytes() / usage.eventCount());
    putFigure("cross_region_bytes_per_event", usage.crossRegionBytes() / usage.eventCount());
    putFigure("object_store_bytes_per_event", usage.objectStoreBytes() / usage.eventCount());
  }

  private void reportLatency(String name, LatencyRecorder recorder) {
    // Responses that arrived after the end of the run belong to it.
    recorder.finishInterval(true);
    putFigure(name + "_p50_ms", recorder.getPercentileMillis(50));
    putFigure(name + "_p99_ms", recorder.getPercentileMillis(99));
    putFigure(name + "_max_ms", recorder.getPercentileMillis(100));
  }

  private void putFigure(String name, double value) {
    if (Double.isFinite(value)) {
      report.put(name, Math.round(value * 10) / 10.0);
    } else {
      report.putNull(name);
    }
  }

  private static <T> CompletableFuture<T> startThread(Supplier<T> task) {
    return CompletableFuture.supplyAsync(task, Thread.ofPlatform().daemon()::start);
  }
}
