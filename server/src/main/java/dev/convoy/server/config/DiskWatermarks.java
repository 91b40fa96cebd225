package dev.convoy.server.config;

import dev.convoy.model.proto.NodeInfo.DiskLevel;
import java.io.File;
import java.util.Objects;

/**
 * The free space below which a node limits what it stores. The defaults scale with the disk.
 *
 * @param lowFreeBytes below this, the node receives no new copies
 * @param minFreeBytes below this, the node's primaries refuse writes and it merges nothing
 */
public record DiskWatermarks(long lowFreeBytes, long minFreeBytes) {
  private static final long MEBIBYTE = 1L << 20;
  private static final long GIBIBYTE = 1L << 30;

  /** What the logs need in order to record a deletion and release its space. */
  private static final long MIN_RESERVE_BYTES = 32 * MEBIBYTE;

  /** Returns the watermarks for the present size of the data directory's file system. */
  public static DiskWatermarks measure(NodeConfig config) {
    return compute(config.limits(), measureCapacity(config.dataDir().toFile()));
  }

  /** Returns the size of a file system without its reserved blocks, which the node cannot use. */
  public static long measureCapacity(File directory) {
    return directory.getTotalSpace() - directory.getFreeSpace() + directory.getUsableSpace();
  }

  public static DiskWatermarks compute(NodeConfig.Limits limits, long totalBytes) {
    long minFreeBytes =
        Math.max(
            Math.min(MIN_RESERVE_BYTES, totalBytes / 10),
            Objects.requireNonNullElse(
                limits.minFreeDisk(),
                Math.clamp(
                    totalBytes / 50, Math.min(512 * MEBIBYTE, totalBytes / 8), 50 * GIBIBYTE)));
    long lowFreeBytes =
        Objects.requireNonNullElse(
            limits.lowFreeDisk(),
            Math.clamp(totalBytes / 10, Math.min(2 * GIBIBYTE, totalBytes / 4), 200 * GIBIBYTE));
    return new DiskWatermarks(Math.max(lowFreeBytes, minFreeBytes), minFreeBytes);
  }

  public DiskLevel computeLevel(long freeBytes, DiskLevel current) {
    if (isBelow(minFreeBytes, freeBytes, current == DiskLevel.FULL)) {
      return DiskLevel.FULL;
    }
    return isBelow(lowFreeBytes, freeBytes, current != DiskLevel.NORMAL)
        ? DiskLevel.LOW
        : DiskLevel.NORMAL;
  }

  /**
   * Returns whether backups and followers stop too. They stop later than clients' writes, so that
   * disks that fill up together still commit what their primaries have logged.
   */
  public boolean isExhausted(long freeBytes, boolean wasExhausted) {
    return isBelow(minFreeBytes / 2, freeBytes, wasExhausted);
  }

  /** A state is left only a tenth above its watermark, so that it does not flap. */
  private static boolean isBelow(long watermarkBytes, long freeBytes, boolean wasBelow) {
    return freeBytes < watermarkBytes + (wasBelow ? watermarkBytes / 10 : 0);
  }
}
