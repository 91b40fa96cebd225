package dev.convoy.server.runtime;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.charset.StandardCharsets;
import java.time.Duration;

/**
 * Passes a node's log to its destination on a thread of its own, so that a stalled disk or pipe
 * blocks no thread that logs. What exceeds the capacity is dropped, and the log says how much.
 * Thread-safe.
 */
public final class QueuedOutputStream extends OutputStream {
  static final int CAPACITY_BYTES = 1 << 20;
  private static final Duration CLOSE_TIMEOUT = Duration.ofSeconds(2);

  private final OutputStream destination;
  private final Thread writer;

  // Guarded by this object.
  private final ByteArrayOutputStream queue = new ByteArrayOutputStream();
  private long droppedBytes;
  private boolean isClosed;

  public QueuedOutputStream(OutputStream destination) {
    this.destination = destination;
    writer = NodeExecutors.createThreadFactory("log-write").newThread(this::runWriter);
    writer.start();
  }

  @Override
  public void write(int value) {
    write(new byte[] {(byte) value}, 0, 1);
  }

  @Override
  public synchronized void write(byte[] bytes, int offset, int length) {
    if (droppedBytes > 0 || length > CAPACITY_BYTES - queue.size()) {
      droppedBytes += length;
    } else {
      queue.write(bytes, offset, length);
    }
    notifyAll();
  }

  /** Waits up to {@link #CLOSE_TIMEOUT} for the queue to be written. Call it before an exit. */
  @Override
  public void close() {
    synchronized (this) {
      isClosed = true;
      notifyAll();
    }
    try {
      writer.join(CLOSE_TIMEOUT.toMillis());
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }

  private void runWriter() {
    while (true) {
      try {
        byte[] bytes = takeBytes();
        if (bytes.length == 0) {
          return;
        }
        destination.write(bytes);
        destination.flush();
      } catch (IOException _) {
        // There is no other place to report it, and a full disk may have space again later.
      } catch (InterruptedException _) {
        return;
      }
    }
  }

  /** Returns no bytes once this stream is closed and its queue is empty. */
  private synchronized byte[] takeBytes() throws InterruptedException {
    while (queue.size() == 0 && droppedBytes == 0 && !isClosed) {
      wait();
    }
    if (droppedBytes > 0) {
      queue.writeBytes(
          "%nconvoy: dropped %d bytes of the log, because its destination was too slow%n"
              .formatted(droppedBytes)
              .getBytes(StandardCharsets.UTF_8));
      droppedBytes = 0;
    }
    byte[] bytes = queue.toByteArray();
    queue.reset();
    return bytes;
  }
}
