package dev.convoy.cli.bench;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import dev.convoy.cli.bench.DeferredWork.Cost;
import dev.convoy.cli.bench.deployment.Deployment;
import dev.convoy.cli.bench.deployment.Deployment.NetworkCounters;
import dev.convoy.cli.bench.deployment.Deployment.ProcessClass;
import dev.convoy.cli.bench.deployment.ResourceProbes;
import dev.convoy.cli.bench.load.FailureCounter;
import dev.convoy.cli.bench.load.LoadBalancer;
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
import dev.convoy.cli.bench.workload.SearchType;
import dev.convoy.cli.bench.workload.Workload;
import java.io.IOException;
import java.nio.file.Files;
import java.time.Duration;
import java.time.Instant;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.node.ObjectNode;

/** One run on one deployment. docs/benchmark.md describes the phases and the reported figures. */
final class BenchmarkRun {
  static final long PROGRESS_INTERVAL_NANOS = SECONDS.toNanos(5);
  private static final long START_FILE_POLL_INTERVAL_NANOS = MILLISECONDS.toNanos(100);
  private static final String KILLED_NODE = "east-1";
  private static final int IDLE_SECONDS = 6;

  private final LoadOptions options;
  private final Deployment deployment;
  private final Workload workload;
  private final ResourceProbes resources;
  private final StreamAdministration streams;
  private final VisibilityProbes probes;
  private final @Nullable LoadBalancer balancer;
  private final WriteLoad writes;
  private final SearchLoad searches;
  private final @Nullable PausedFollower pausedFollower;
  private final NodeSelector selector = new NodeSelector(System::nanoTime);
  private final RunReport report = new RunReport();
  private final DeferredWork work;
  private final @Nullable RunState resumedState;
  private int finishedGenerationCount;
  private long sealedEventCount;

  private record Rollover(long failureCount, double durationMillis) {}

  /** Separate clients keep searches from queuing behind bulks in the driver. */
  BenchmarkRun(
      LoadOptions options,
      Deployment deployment,
      int copiesPerRegion,
      LoadClient writeClient,
      LoadClient readClient)
      throws IOException {
    this.options = options;
    this.deployment = deployment;
    resumedState =
        options.stateFile == null
            ? null
            : RunState.readFile(options.stateFile, options.formatEventOptions());
    workload = options.createWorkload(resumedState);
    Topology topology = deployment.getTopology();
    var searchClient = new SearchClient(readClient, topology, workload, selector);
    resources = new ResourceProbes(deployment);
    streams = new StreamAdministration(writeClient, topology, workload);
    work = new DeferredWork(streams, resources, copiesPerRegion, report);
    probes = new VisibilityProbes(searchClient);
    balancer =
        options.balancesWrites ? new LoadBalancer(topology.listUrls(), writeClient::send) : null;
    writes =
        new WriteLoad(
            writeClient,
            balancer,
            topology,
            workload,
            options.bulkSize,
            options.getMaxBulkCount()
                + (resumedState == null ? 0 : resumedState.outcomes().bulkCount()),
            probes);
    searches = new SearchLoad(searchClient, writes);
    pausedFollower = options.pausesFollower ? new PausedFollower(streams, writes) : null;
  }

  ObjectNode runPhases() throws IOException {
    report
        .json
        .put("schema", options.schemaName)
        .put("streams", options.streamCount)
        .put("seed", options.seed)
        .put("offered_events_per_second", options.eventsPerSecond);
    long wrongCountCount;
    try (balancer) {
      if (balancer != null) {
        balancer.startChecks();
      }
      preloadStreams();
      wrongCountCount = options.measuresSteadyState ? runSteadyState() : runSingleLoad();
    }
    var oracle = new Oracle(workload, writes.getGeneratedEventCount());
    System.err.println("Checking " + searches.getAnswerCount() + " search responses");
    var wrongAnswers = new FailureCounter("wrong answer");
    oracle.checkObservations(
        searches.getObservations(),
        options.allowsIncomplete,
        message -> wrongAnswers.recordFailures(1, message));
    return report
        .json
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

  /** Returns the number of wrong counts. */
  private long runSingleLoad() throws IOException {
    Usage measured = runMixedLoad(options.warmupSeconds, !options.omitsRollover);
    long wrongCountCount = checkCounts();
    // A region that still lags may answer with the staleness that it reports.
    if (wrongCountCount == 0) {
      searches.markConverged();
    }
    if (pausedFollower != null) {
      report.json.put("compared_copies", pausedFollower.compareDigests());
      wrongCountCount += pausedFollower.getWrongAnswerCount();
    }
    if (options.searchOnlySeconds > 0) {
      runSearchOnlyLoad(measured, /* idleCores= */ 0);
    }
    if (!deployment.listProcesses().isEmpty()) {
      measureDeferredWork(measured);
    }
    return wrongCountCount;
  }

  private void measureDeferredWork(Usage measured) {
    double eventCount = (double) writes.getAcknowledgedEventCount();
    double flushMicros = work.measureFlush().cpuMicros() / eventCount;
    work.reportDisk("", eventCount);
    work.measureRollover();
    double sealMicros = work.measureSealing().cpuMicros() / (eventCount - sealedEventCount);
    work.reportDisk("sealed_", eventCount);
    report.putFigure("final_flush_cpu_us_per_event", flushMicros);
    report.putFigure("seal_cpu_us_per_event", sealMicros);
    report.putFigure(
        "total_cpu_us_per_event",
        measured.getSystemCpuMicros() / measured.eventCount() + flushMicros + sealMicros);
  }

  /**
   * Runs three generations to their seal: a warm-up, the measured one, and a nearly empty one whose
   * cost is the fixed part. The counts come last, because they search the home region.
   */
  private long runSteadyState() throws IOException {
    runWarmupLoad();
    work.measureRollover();
    work.measureFlush();
    work.measureSealing();

    Usage start = readUsage();
    double startCompilerMicros = resources.readCompilerMicros();
    Usage measured = runMixedLoad(0, /* rollsOver= */ false);
    Usage load = readUsage(NetworkCounters.UNKNOWN).subtract(start);
    Cost flush = work.measureRollover().add(work.measureFlush());
    Cost idle = work.measureIdleTime(IDLE_SECONDS);
    if (options.searchOnlySeconds > 0) {
      runSearchOnlyLoad(measured, idle.cpuMicros() / 1e6 / idle.seconds());
    }
    Cost seal = work.measureSealing();
    Usage generation = readUsage().subtract(start);
    report.putFigure(
        "jit_cpu_us_per_event",
        (resources.readCompilerMicros() - startCompilerMicros) / load.eventCount());
    work.reportDisk("sealed_", (double) writes.getAcknowledgedEventCount());

    System.err.println("Measuring the fixed cost of a generation");
    long previousCount = writes.getAcknowledgedEventCount();
    Cost small =
        work.measureAction(() -> preloadBulks(options.getSmallGenerationBulkCount()))
            .add(work.measureRollover())
            .add(work.measureFlush())
            .add(work.measureSealing());
    Usage beforeIdle = readUsage(NetworkCounters.UNKNOWN);
    work.measureIdleTime(IDLE_SECONDS);
    Usage idleUsage = readUsage(NetworkCounters.UNKNOWN).subtract(beforeIdle);
    var finalIdle = new Cost(idleUsage.getSystemCpuMicros(), idleUsage.seconds());

    double flushMicros = flush.subtractIdleMicros(finalIdle);
    double sealMicros = seal.subtractIdleMicros(finalIdle);
    GenerationCosts costs =
        GenerationCosts.fitLine(
            new GenerationCosts.Sample(
                load.eventCount(), load.getSystemCpuMicros() + flushMicros + sealMicros),
            new GenerationCosts.Sample(
                (double) (writes.getAcknowledgedEventCount() - previousCount),
                small.subtractIdleMicros(finalIdle)));
    report.putFigure("final_flush_cpu_us_per_event", flushMicros / load.eventCount());
    report.putFigure("seal_cpu_us_per_event", sealMicros / load.eventCount());
    report.putFigure("generation_cpu_ms", costs.fixedMicros() / 1e3 / options.streamCount);
    report.putFigure(
        "steady_cpu_us_per_event", costs.computeMicrosPerEvent(3600.0 * options.eventsPerSecond));
    report.putFigure(
        "generation_cross_zone_bytes_per_event", generation.crossZoneBytes() / load.eventCount());
    report.putFigure(
        "idle_millicores_per_node",
        idleUsage.nodeCpuMicros() / 1e3 / idleUsage.seconds() / (double) resources.countNodes());
    return checkCounts();
  }

  private long checkCounts() {
    System.err.println("Waiting for every region to count the acknowledged events");
    return streams.waitUntilCountsMatch(
        new Oracle(workload, writes.getGeneratedEventCount()), writes);
  }

  private long countAnswers(Predicate<SearchAnswer> condition) {
    return searches.getObservations().stream().map(Observation::answer).filter(condition).count();
  }

  private void preloadStreams() {
    if (resumedState == null) {
      System.err.println("Creating " + options.streamCount + " streams");
      var settings = new TreeMap<>(deployment.getIndexSettings());
      settings.putAll(options.indexSettings);
      streams.createStreams(settings);
    } else {
      finishedGenerationCount = resumedState.finishedGenerationCount();
      writes.resumeAfter(resumedState.outcomes());
      System.err.println("Resuming after " + finishedGenerationCount + " generations");
    }
    System.err.println("Preloading " + workload.getParameters().preloadCount() + " events");
    StreamAdministration activeStreams = streams;
    for (; finishedGenerationCount < options.generationCount; finishedGenerationCount++) {
      int generation = finishedGenerationCount;
      int bulkCount = (generation + 1) * options.getBulksPerGeneration() - writes.getBulkCount();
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
      int laterCount = options.generationCount - 1 - generation;
      if (options.sealInterval > 0
          && laterCount > 0
          && (laterCount - 1) % options.sealInterval == 0) {
        activeStreams.sealPreloadedStreams(/* isLastRound= */ laterCount == 1);
        sealedEventCount = writes.getAcknowledgedEventCount();
        System.err.println("Sealed " + (generation + 1) + " generations");
      }
    }
    saveState(0);
    streams.waitForReplicas();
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
    saveState(bulkCount);
    RequestScheduler.runClosedLoop(
        _ -> writes.prepareBulk(), bulkCount, Math.clamp(12_000 / options.bulkSize, 4, 256));
    saveState(0);
  }

  /** Must precede each series of bulks, so that a run after a kill skips their event numbers. */
  private void saveState(int plannedBulkCount) {
    if (options.stateFile != null) {
      new RunState(
              options.formatEventOptions(),
              workload.getParameters().startMillis(),
              (int) workload.getParameters().eventsPerSecond(),
              finishedGenerationCount,
              writes.exportOutcomes(plannedBulkCount))
          .writeFile(options.stateFile);
    }
  }

  private void waitUntilPreloadIsCounted(StreamAdministration countedStreams) {
    var oracle = new Oracle(workload, writes.getGeneratedEventCount());
    if (countedStreams.waitUntilCountsMatch(oracle, writes) > 0) {
      throw new IllegalStateException("counts are wrong after the preload");
    }
  }

  /** Runs the warm-up by itself, with a rollover at the full rate. */
  private void runWarmupLoad() {
    long durationNanos = SECONDS.toNanos(options.warmupSeconds);
    long startNanos = System.nanoTime();
    long endNanos = startNanos + durationNanos;
    CompletableFuture<?> tasks =
        CompletableFuture.allOf(
            startThread(() -> runBulkSchedule(startNanos, durationNanos / 3, endNanos)),
            startThread(() -> runSearchSchedule(null, startNanos, durationNanos / 3, endNanos)),
            startThread(() -> rollOverAt(startNanos + durationNanos / 2)));
    monitorUntil(endNanos, false);
    tasks.join();
    finishUnmeasuredIntervals();
  }

  private void finishUnmeasuredIntervals() {
    Stream.of(
            writes.getLatency(),
            searches.getLatency(),
            searches.getSendDelay(),
            searches.getStaleness())
        .forEach(recorder -> recorder.finishInterval(false));
  }

  private long runBulkSchedule(long startNanos, long rampNanos, long endNanos) {
    double bulksPerSecond = (double) options.eventsPerSecond / options.bulkSize;
    saveState(options.getLiveBulkCount());
    long unsentCount =
        RequestScheduler.runSchedule(
            writes::prepareBulk,
            new Schedule(bulksPerSecond, startNanos, rampNanos, endNanos),
            Math.clamp((long) bulksPerSecond, 16, 1024));
    saveState(0);
    return unsentCount;
  }

  private void waitForStart() {
    if (options.startFile != null) {
      System.err.println("Waiting for " + options.startFile);
      while (!Files.exists(options.startFile)) {
        RequestScheduler.sleepUntil(System.nanoTime() + START_FILE_POLL_INTERVAL_NANOS);
      }
    }
    if (options.startTime != null) {
      RequestScheduler.sleepUntil(
          System.nanoTime() + Duration.between(Instant.now(), options.startTime).toNanos());
    }
  }

  private Usage runMixedLoad(int warmupSeconds, boolean rollsOver) throws IOException {
    waitForStart();
    if (options.recordingDirectory != null) {
      resources.scheduleRecordings(
          options.recordingDirectory, warmupSeconds, options.measuredSeconds);
    }
    long durationNanos = SECONDS.toNanos(options.measuredSeconds);
    long warmupStartNanos = System.nanoTime();
    long startNanos = warmupStartNanos + SECONDS.toNanos(warmupSeconds);
    long endNanos = startNanos + durationNanos;
    // Cold JVMs at the full rate would build a backlog that lasts into the measured run.
    long rampNanos = (startNanos - warmupStartNanos) / 2;
    CompletableFuture<Long> unsentBulks =
        startThread(() -> runBulkSchedule(warmupStartNanos, rampNanos, endNanos));
    CompletableFuture<Long> unsentSearches =
        startThread(() -> runSearchSchedule(null, warmupStartNanos, rampNanos, endNanos));
    CompletableFuture<Rollover> rollover =
        rollsOver
            ? startThread(
                () -> rollOverAt(startNanos + SECONDS.toNanos(options.getRolloverDelaySeconds())))
            : CompletableFuture.completedFuture(new Rollover(0, Double.NaN));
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
    catchUpFigures.join().forEach(report::putFigure);
    report
        .json
        .put("unsent_events", unsentBulks.join() * options.bulkSize)
        .put("unsent_searches", unsentSearches.join());
    probes.stop();
    report.putLatency("ack", writes.getLatency());
    report.putLatency("search", searches.getLatency());
    report.putLatency("send_delay", searches.getSendDelay());
    report.putLatency("visibility", probes.getLatency());
    report.putLatency("staleness", searches.getStaleness());
    report.putFigure(
        "lag_growth_ms",
        probes.computeMedianMillis(endNanos - durationNanos / 4, endNanos)
            - probes.computeMedianMillis(startNanos, startNanos + durationNanos / 4));
    report.putFigure("rollover_ms", rollover.join().durationMillis());
    report
        .json
        .put("failed_rollovers", rollover.join().failureCount())
        .put("visibility_timeouts", probes.getTimeoutCount());
    if (isNodeDown.join()) {
      deployment.restartNode(KILLED_NODE);
    }
    report.putUsage(measured);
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
    RequestScheduler.sleepUntil(startNanos);
    System.err.println("Rolling over every stream");
    long failureCount = streams.rollOverStreams();
    return new Rollover(failureCount, (System.nanoTime() - startNanos) / 1e6);
  }

  private long runSearchSchedule(
      @Nullable SearchType type, long startNanos, long rampNanos, long endNanos) {
    int rate = options.getSearchesPerSecond();
    return RequestScheduler.runSchedule(
        () -> searches.prepareSearch(type),
        new Schedule(rate, startNanos, rampNanos, endNanos),
        Math.clamp(rate / 5, 64, 3000));
  }

  private void runSearchOnlyLoad(Usage measured, double idleCores) {
    if (options.restartsCold) {
      System.err.println("Restarting with an empty page cache");
      deployment.restartCold();
    }
    double cpuMicrosPerSearch = measureSearches("", null, idleCores);
    report.putFigure(
        "write_cpu_us_per_event",
        (measured.getSystemCpuMicros() - measured.searchCount() * cpuMicrosPerSearch)
            / measured.eventCount());
    for (String name : options.searchTypeNames) {
      measureSearches(name + "_", workload.getParameters().schema().getSearchType(name), idleCores);
    }
  }

  /** Runs searches of {@code type}, or the mix, and returns the CPU microseconds of one. */
  private double measureSearches(String prefix, @Nullable SearchType type, double idleCores) {
    System.err.println("Searching without writes: " + (type == null ? "the mix" : type.name()));
    searches.getLatency().finishInterval(false);
    Usage before = readUsage(NetworkCounters.UNKNOWN);
    long startNanos = System.nanoTime();
    runSearchSchedule(type, startNanos, 0, startNanos + SECONDS.toNanos(options.searchOnlySeconds));
    Usage usage = readUsage(NetworkCounters.UNKNOWN).subtract(before);
    double cpuMicros =
        (usage.getSystemCpuMicros() - idleCores * usage.seconds() * 1e6) / usage.searchCount();
    report.putFigure(prefix + "cpu_us_per_search", cpuMicros);
    report.putFigure(prefix + "disk_reads_per_search", usage.diskReadCount() / usage.searchCount());
    report.putFigure(
        prefix + "disk_kb_per_search", usage.diskReadBytes() / 1e3 / usage.searchCount());
    report.putFigure(prefix + "search_only_p99_ms", searches.getLatency().finishInterval(false));
    return cpuMicros;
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
      latest = deadlineNanos == endNanos ? readUsage() : readUsage(NetworkCounters.UNKNOWN);
      Usage interval = latest.subtract(previous);
      searches.getSendDelay().finishInterval(isMeasured);
      double ackP99Millis = writes.getLatency().finishInterval(isMeasured);
      if (pausedFollower != null) {
        pausedFollower.recordInterval(ackP99Millis);
      }
      System.err.printf(
          Locale.ROOT,
          "%s %3.0f s: %,8.0f events/s %,7.0f searches/s %5.1f cores; p99 ms: ack %.0f, search %.1f, staleness %.0f; slowest bulk %.0f ms; failed so far: %d events, %d searches%n",
          isMeasured ? "measured" : "warm-up ",
          latest.seconds() - first.seconds(),
          interval.eventCount() / interval.seconds(),
          interval.searchCount() / interval.seconds(),
          interval.getSystemCpuMicros() / 1e6 / interval.seconds(),
          ackP99Millis,
          searches.getLatency().finishInterval(isMeasured),
          searches.getStaleness().finishInterval(isMeasured),
          writes.getLatency().getIntervalMaxMillis(),
          writes.getFailedItemCount(),
          searches.getFailureCount());
    }
    return latest.subtract(first);
  }

  private Usage readUsage() {
    return readUsage(deployment.readNetworkCounters());
  }

  private Usage readUsage(NetworkCounters network) {
    ResourceProbes.DiskReads diskReads = resources.readDiskReads();
    return new Usage(
        System.nanoTime() / 1e9,
        (double) writes.getAcknowledgedEventCount(),
        (double) searches.getAnswerCount(),
        resources.readCpuMicros(ProcessClass.NODE),
        resources.readCpuMicros(ProcessClass.STORE),
        resources.readCpuMicros(ProcessClass.EMULATOR),
        resources.readCpuMicros(ProcessHandle.current()),
        network.crossZoneBytes(),
        network.crossRegionBytes() + writes.getRemoteBulkBytes(),
        network.objectStoreBytes(),
        network.bulkCount(),
        network.primaryRequestCount(),
        network.messageCount(),
        diskReads.readCount(),
        diskReads.byteCount());
  }

  private static <T> CompletableFuture<T> startThread(Supplier<T> task) {
    return CompletableFuture.supplyAsync(task, Thread.ofPlatform().daemon()::start);
  }
}
