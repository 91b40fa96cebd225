package dev.convoy.server.admin;

import dev.convoy.model.proto.Command;
import dev.convoy.model.proto.NodeInfo;
import dev.convoy.model.proto.NodeInfo.DiskLevel;
import dev.convoy.model.proto.SetDiskLevel;
import dev.convoy.server.config.DiskWatermarks;
import dev.convoy.server.config.NodeConfig;
import dev.convoy.server.copy.DiskSpace;
import dev.convoy.server.metadata.client.MetadataService;
import dev.convoy.server.monitor.MonitorRegistry;
import dev.convoy.server.runtime.NodeExecutors;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.FileStore;
import java.nio.file.Files;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Compares the data directory's free space with the {@link DiskWatermarks}. It keeps this node's
 * {@link DiskLevel} in the cluster state current, for placement and the write coordinators, and
 * stops the local copies, which needs no controller.
 */
public final class DiskMonitor implements Closeable {
  private static final Logger LOGGER = LoggerFactory.getLogger(DiskMonitor.class);
  private static final long CHECK_INTERVAL_MILLIS = 250;

  private final NodeConfig config;
  private final MetadataService metadata;
  private final DiskSpace space;
  private final FileStore fileStore;
  private final ScheduledExecutorService timer;
  private volatile long freeBytes;
  private volatile long totalBytes;
  private volatile DiskLevel level = DiskLevel.NORMAL;

  // Confined to the timer.
  private boolean isExhausted;
  private CompletableFuture<?> lastReport = CompletableFuture.completedFuture(false);

  public DiskMonitor(
      NodeConfig config,
      MetadataService metadata,
      DiskSpace space,
      NodeExecutors executors,
      MonitorRegistry monitor)
      throws IOException {
    this.config = config;
    this.metadata = metadata;
    this.space = space;
    this.fileStore = Files.getFileStore(config.dataDir());
    monitor.addHealthCheck("disk_full", this::findProblem);
    timer = executors.createScheduler("disk-monitor");
    var _ =
        timer.scheduleWithFixedDelay(
            this::checkDisk, 0, CHECK_INTERVAL_MILLIS, TimeUnit.MILLISECONDS);
  }

  long getFreeBytes() {
    return freeBytes;
  }

  long getTotalBytes() {
    return totalBytes;
  }

  @Override
  public void close() {
    timer.shutdownNow();
  }

  private @Nullable String findProblem() {
    return level == DiskLevel.FULL
        ? "the disk refuses writes or is below [limits.min_free_disk]: %d of %d bytes are free"
            .formatted(freeBytes, totalBytes)
        : null;
  }

  private void checkDisk() {
    try {
      freeBytes = fileStore.getUsableSpace();
      totalBytes = DiskWatermarks.measureCapacity(config.dataDir().toFile());
      DiskWatermarks watermarks = DiskWatermarks.compute(config.limits(), totalBytes);
      // A quota fails writes although the file system has space.
      long usableBytes = space.isWriteBlocked() ? 0 : freeBytes;
      isExhausted = watermarks.isExhausted(usableBytes, isExhausted);
      space.setExhausted(isExhausted);
      DiskLevel previous = level;
      level = watermarks.computeLevel(usableBytes, previous);
      if (level != previous) {
        LOGGER.warn("disk level is now {}: {} bytes are free", level, freeBytes);
      }
      reportLevel();
    } catch (IOException | RuntimeException failure) {
      LOGGER.warn("cannot update the disk level: {}", failure.toString());
    }
  }

  private void reportLevel() {
    NodeInfo node = metadata.getState().nodes().get(config.nodeName());
    if (node != null && node.getDiskLevel() != level && lastReport.isDone()) {
      SetDiskLevel.Builder change =
          SetDiskLevel.newBuilder().setNode(node.getName()).setLevel(level);
      lastReport = metadata.submit(Command.newBuilder().setSetDiskLevel(change).build());
    }
  }
}
