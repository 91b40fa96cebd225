package dev.convoy.index.write;

import java.util.concurrent.locks.ReentrantLock;

/** What one write may cost on a node's primaries. Merged tails are exempt. Thread-safe. */
public final class WriteLimits {
  private static final int MAX_DOCUMENT_BYTES = 32 << 20;
  private static final int MAX_BATCH_BYTES = 4 << 20;

  /** The size to which an update may grow a source. */
  final long maxDocumentBytes;

  /** Lets a document of the greatest size index each value into three fields. */
  final long maxIndexedBytes;

  /** A record is never split, so it takes no further item beyond this many indexed bytes. */
  final long maxRecordIndexedBytes;

  /** Bounds the paths that an update logs, which repeat the names of its objects. */
  final long maxPathBytes;

  /**
   * Held while a large stored source is updated. Parsing takes twelve times the source, which the
   * request's size does not show, so no reservation covers it.
   */
  final ReentrantLock largeUpdateLock = new ReentrantLock(true);

  /** Creates the limits of an unlimited heap. */
  public WriteLimits() {
    this(MAX_DOCUMENT_BYTES);
  }

  public WriteLimits(long maxDocumentBytes) {
    this.maxDocumentBytes = Math.min(MAX_DOCUMENT_BYTES, maxDocumentBytes);
    maxIndexedBytes = 3 * this.maxDocumentBytes;
    maxRecordIndexedBytes = 2 * Math.min(MAX_BATCH_BYTES, maxDocumentBytes);
    maxPathBytes = 4 * this.maxDocumentBytes;
  }
}
