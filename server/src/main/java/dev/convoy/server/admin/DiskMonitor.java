package dev.convoy.server.admin;

import dev.convoy.model.proto.Command;
import dev.convoy.model.proto.NodeInfo;
import dev.convoy.model.proto.NodeInfo.DiskLevel;
import dev.convoy.model.proto.SetDiskLevel;
import dev.convoy.server.config.NodeConfig;
import dev.convoy.server.metadata.MetadataService;
import dev.convoy.server.runtime.NodeExecutors;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.FileStore;
import java.nio.file.Files;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Compares the data directory's free space with the watermarks and keeps this node's {@link
 * DiskLevel} in the cluster state current. Placement and the write coordinators act on it.
 */
public final class DiskMonitor implements Closeable {
  private static final Logger LOGGER = LoggerFactory.getLogger(DiskMonitor.class);

  private final NodeConfig config;
  private final MetadataService metadata;
  private final FileStore fileStore;
  private final ScheduledExecutorService timer;
  private volatile long freeBytes;
  private volatile long totalBytes;

  public DiskMonitor(NodeConfig config, MetadataService metadata, NodeExecutors executors)
      throws IOException {
    timer = executors.createScheduler("disk-monitor");
    this.config = config;
    this.metadata = metadata;
    this.fileStore = Files.getFileStore(config.dataDir());
    var _ = timer.scheduleWithFixedDelay(this::checkDisk, 0, 1, TimeUnit.SECONDS);
  }

  /** A level is left only a tenth above its watermark, so that it does not flap. */
  static DiskLevel computeLevel(NodeConfig.Limits limits, long freeBytes, DiskLevel current) {
    long fullMargin = current == DiskLevel.FULL ? limits.minFreeDisk() / 10 : 0;
    long lowMargin = current == DiskLevel.NORMAL ? 0 : limits.lowFreeDisk() / 10;
    if (freeBytes < limits.minFreeDisk() + fullMargin) {
      return DiskLevel.FULL;
    }
    return freeBytes < limits.lowFreeDisk() + lowMargin ? DiskLevel.LOW : DiskLevel.NORMAL;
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

  private void checkDisk() {
    try {
      freeBytes = fileStore.getUsableSpace();
      totalBytes = fileStore.getTotalSpace();
      NodeInfo node = metadata.getState().nodes().get(config.nodeName());
      if (node == null) {
        return;
      }
      DiskLevel level = computeLevel(config.limits(), freeBytes, node.getDiskLevel());
      if (level != node.getDiskLevel()) {
        LOGGER.warn("disk level is now {}: {} bytes are free", level, freeBytes);
        SetDiskLevel.Builder change =
            SetDiskLevel.newBuilder().setNode(node.getName()).setLevel(level);
        metadata.submit(Command.newBuilder().setSetDiskLevel(change).build()).join();
      }
    } catch (IOException | RuntimeException failure) {
      LOGGER.warn("cannot update the disk level: {}", failure.toString());
    }
  }
}
