package dev.convoy.cli.bench;

import static java.util.concurrent.TimeUnit.SECONDS;

import dev.convoy.cli.bench.deployment.Deployment.ProcessClass;
import dev.convoy.cli.bench.deployment.ResourceProbes;
import dev.convoy.cli.bench.load.RequestScheduler;
import java.util.stream.IntStream;

/**
 * Makes the system do the work that it put off during a run, and measures its CPU and disk use.
 * Each step includes the merges, uploads, deletions and term directory updates that follow it.
 */
record DeferredWork(
    StreamAdministration streams, ResourceProbes resources, int copiesPerRegion, RunReport report) {
  private static final int POLL_SECONDS = 2;
  private static final int MAX_SETTLING_SECONDS = 180;
  private static final int MAX_INDEXING_SECONDS = 900;

  /** A merge starts up to 8 s after a flush, and that of a term directory 5 s after a new run. */
  private static final int QUIET_SECONDS = 8;

  private static final double MAX_QUIET_CORES_PER_PROCESS = 0.2;

  /** The CPU time of the nodes and stores during an interval. */
  record Cost(double cpuMicros, double seconds) {
    Cost add(Cost other) {
      return new Cost(cpuMicros + other.cpuMicros, seconds + other.seconds);
    }

    /** Returns the CPU time above that of a system with the rate of {@code idle}. */
    double subtractIdleMicros(Cost idle) {
      return cpuMicros - seconds * idle.cpuMicros / idle.seconds;
    }
  }

  Cost measureFlush() {
    System.err.println("Flushing");
    return measureUntilQuiet(streams::flushStreams);
  }

  Cost measureRollover() {
    return measureAction(
        () -> {
          if (streams.rollOverStreams() > 0) {
            throw new IllegalStateException("a rollover failed before sealing");
          }
        });
  }

  /** Seals every generation that has rolled over. */
  Cost measureSealing() {
    System.err.println("Sealing");
    return measureUntilQuiet(this::sealAndIndexStreams);
  }

  Cost measureIdleTime(int seconds) {
    return measureAction(() -> sleepSeconds(seconds));
  }

  Cost measureAction(Runnable action) {
    long startNanos = System.nanoTime();
    double startMicros = readCpuMicros();
    action.run();
    return new Cost(readCpuMicros() - startMicros, (System.nanoTime() - startNanos) / 1e9);
  }

  void reportDisk(String prefix, double eventCount) {
    double regionalEventCount = eventCount * streams.topology().regions().size();
    report.putFigure(
        prefix + "disk_bytes_per_event_copy",
        resources.measureDiskBytes(ProcessClass.NODE) / regionalEventCount / copiesPerRegion);
    report.putFigure(
        prefix + "store_disk_bytes_per_event_region",
        resources.measureDiskBytes(ProcessClass.STORE) / regionalEventCount);
  }

  private void sealAndIndexStreams() {
    streams.sealStreams();
    for (int seconds = 0; resources.hasUnindexedCopies(); seconds += POLL_SECONDS) {
      if (seconds >= MAX_INDEXING_SECONDS) {
        throw new IllegalStateException("the term directories lack copies after " + seconds + " s");
      }
      sleepSeconds(POLL_SECONDS);
    }
  }

  private Cost measureUntilQuiet(Runnable action) {
    return measureAction(action).add(measureAction(this::waitUntilQuiet));
  }

  private void waitUntilQuiet() {
    int quietSeconds = 0;
    for (int seconds = 0; quietSeconds < QUIET_SECONDS; seconds += POLL_SECONDS) {
      if (seconds >= MAX_SETTLING_SECONDS) {
        System.err.println("The system is still busy after " + seconds + " s");
        report.json.put("unsettled", true);
        return;
      }
      double[] before = resources.listCpuMicros();
      sleepSeconds(POLL_SECONDS);
      double[] after = resources.listCpuMicros();
      double maxMicros = MAX_QUIET_CORES_PER_PROCESS * POLL_SECONDS * 1e6;
      boolean isBusy =
          IntStream.range(0, before.length)
              .anyMatch(index -> after[index] - before[index] > maxMicros);
      quietSeconds = isBusy ? 0 : quietSeconds + POLL_SECONDS;
    }
  }

  private double readCpuMicros() {
    return resources.readCpuMicros(ProcessClass.NODE) + resources.readCpuMicros(ProcessClass.STORE);
  }

  private static void sleepSeconds(int seconds) {
    RequestScheduler.sleepUntil(System.nanoTime() + SECONDS.toNanos(seconds));
  }
}
