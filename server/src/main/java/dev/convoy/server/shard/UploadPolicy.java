package dev.convoy.server.shard;

import java.time.Duration;
import org.jspecify.annotations.Nullable;

/** Decides whether a primary's flushed operations justify an upload. Thread-safe. */
final class UploadPolicy {
  /** An upload takes five billed requests, however few operations it adds. */
  static final Duration SMALL_UPLOAD_INTERVAL = Duration.ofMinutes(15);

  // An upload is due once the copy has grown by a quarter, within these bounds. They also bound
  // the history that a new copy takes from a peer after its download.
  private static final long MIN_UPLOAD_OPERATIONS = 100_000;
  private static final long MAX_UPLOAD_OPERATIONS = 1_000_000;

  private volatile long requestedEnd;
  private volatile @Nullable Long idleUploadNanos;

  /** An idle copy uploads any remainder, at most once per {@link #SMALL_UPLOAD_INTERVAL}. */
  boolean isUploadDue(long storedEnd, long flushedEnd, boolean isIdle, long nowNanos) {
    Long lastNanos = idleUploadNanos;
    boolean allowsSmallUpload =
        isIdle && (lastNanos == null || nowNanos - lastNanos >= SMALL_UPLOAD_INTERVAL.toNanos());
    long threshold =
        allowsSmallUpload || requestedEnd > storedEnd
            ? 1
            : Math.clamp(storedEnd / 4, MIN_UPLOAD_OPERATIONS, MAX_UPLOAD_OPERATIONS);
    return flushedEnd - storedEnd >= threshold;
  }

  /** Makes uploads due until the stored commit reaches {@code end}. */
  void requestUpload(long end) {
    requestedEnd = end;
  }

  /** Records a successful upload of the idle copy. */
  void recordIdleUpload(long nowNanos) {
    idleUploadNanos = nowNanos;
  }
}
