package dev.convoy.cli.bench;

import static java.util.concurrent.TimeUnit.SECONDS;

import dev.convoy.cli.bench.deployment.Deployment.ProcessClass;
import dev.convoy.cli.bench.deployment.ResourceProbes;
import dev.convoy.cli.bench.load.RequestScheduler;

/** Makes the system do the work that it put off during a run, and measures its CPU and disk use. */
record DeferredWork(
    StreamAdministration streams, ResourceProbes resources, int copiesPerRegion, RunReport report) {
  private static final int MAX_SETTLING_SECONDS = 60;
  private static final int MAX_INDEXING_SECONDS = 900;

  /** A term directory merges its new runs five seconds after the last one. */
  private static final int MERGE_START_SECONDS = 7;

  /** Returns the CPU microseconds per event. */
  double measureFlush(double eventCount) {
    System.err.println("Flushing");
    double cpuMicros = measureCpuMicros(streams::flushStreams) / eventCount;
    report.putFigure("final_flush_cpu_us_per_event", cpuMicros);
    reportDisk("", eventCount);
    return cpuMicros;
  }

  /** Seals every generation, and returns the CPU microseconds per event that was unsealed. */
  double measureSealing(double eventCount, double unsealedEventCount) {
    System.err.println("Sealing");
    if (streams.rollOverStreams() > 0) {
      throw new IllegalStateException("a rollover failed before sealing");
    }
    double cpuMicros = measureCpuMicros(this::sealAndIndexStreams) / unsealedEventCount;
    report.putFigure("seal_cpu_us_per_event", cpuMicros);
    reportDisk("sealed_", eventCount);
    return cpuMicros;
  }

  private void sealAndIndexStreams() {
    streams.sealStreams();
    for (int seconds = 0; resources.hasUnindexedCopies(); seconds += 2) {
      if (seconds >= MAX_INDEXING_SECONDS) {
        throw new IllegalStateException("the term directories lack copies after " + seconds + " s");
      }
      RequestScheduler.sleepUntil(System.nanoTime() + SECONDS.toNanos(2));
    }
    RequestScheduler.sleepUntil(System.nanoTime() + SECONDS.toNanos(MERGE_START_SECONDS));
  }

  /** Includes the merges, uploads and deletions that follow, until the files' size is stable. */
  private double measureCpuMicros(Runnable action) {
    double startMicros = readCpuMicros();
    action.run();
    double previousBytes;
    double diskBytes = resources.measureDiskBytes(ProcessClass.NODE);
    long deadlineNanos = System.nanoTime() + SECONDS.toNanos(MAX_SETTLING_SECONDS);
    do {
      RequestScheduler.sleepUntil(System.nanoTime() + SECONDS.toNanos(2));
      previousBytes = diskBytes;
      diskBytes = resources.measureDiskBytes(ProcessClass.NODE);
    } while (Math.abs(diskBytes - previousBytes) > diskBytes / 1000
        && System.nanoTime() - deadlineNanos < 0);
    return readCpuMicros() - startMicros;
  }

  private double readCpuMicros() {
    return resources.readCpuMicros(ProcessClass.NODE) + resources.readCpuMicros(ProcessClass.STORE);
  }

  private void reportDisk(String prefix, double eventCount) {
    double regionalEventCount = eventCount * streams.topology().regions().size();
    report.putFigure(
        prefix + "disk_bytes_per_event_copy",
        resources.measureDiskBytes(ProcessClass.NODE) / regionalEventCount / copiesPerRegion);
    report.putFigure(
        prefix + "store_disk_bytes_per_event_region",
        resources.measureDiskBytes(ProcessClass.STORE) / regionalEventCount);
  }
}
