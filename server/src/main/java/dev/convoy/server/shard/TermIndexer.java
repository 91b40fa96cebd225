package dev.convoy.server.shard;

import dev.convoy.index.directory.TermDirectory;
import dev.convoy.server.monitor.MonitorRegistry;
import java.io.Closeable;
import java.io.IOException;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs the maintenance of the node's {@link TermDirectory}. */
final class TermIndexer implements Closeable {
  private static final Logger LOGGER = LoggerFactory.getLogger(TermIndexer.class);

  private final TermDirectory directory;
  private final ScheduledExecutorService thread;

  /** Starts at once, and owns {@code directory} and {@code thread}. */
  TermIndexer(TermDirectory directory, MonitorRegistry monitor, ScheduledExecutorService thread) {
    this.directory = directory;
    this.thread = thread;
    monitor.addGauge("convoy.term.directory.bytes", directory::getSizeBytes);
    monitor.addGauge(
        "convoy.term.directory.uncovered.copies",
        directory.getCoverage().getUncoveredShards()::size);
    monitor.addCounter("convoy.term.directory.page.reads", directory::getPageReadCount);
    var _ = thread.scheduleWithFixedDelay(this::runMaintenance, 1, 1, TimeUnit.SECONDS);
  }

  /** An interrupt would close the files of the shard that is being read. */
  @Override
  public void close() throws IOException {
    thread.shutdown();
    directory.close();
  }

  private void runMaintenance() {
    try {
      directory.runMaintenance(System.nanoTime());
    } catch (IOException | RuntimeException | InternalError failure) {
      if (!thread.isShutdown()) {
        LOGGER.warn("cannot update the term directory: {}", failure.toString());
      }
    }
  }
}
