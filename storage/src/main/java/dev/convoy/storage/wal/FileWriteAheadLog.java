package dev.convoy.storage.wal;

import dev.convoy.model.CorruptDataException;
import dev.convoy.model.format.UnsupportedFormatException;
import dev.convoy.storage.DurableFiles;
import dev.convoy.storage.FullDisk;
import dev.convoy.storage.wal.SegmentReader.UnsealedSegment;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A {@link WriteAheadLog} in one directory. One thread writes whatever was queued during the
 * previous fdatasync as a single batch. Only {@link #startSegment} and {@link
 * ReplayedLog#startWriting} start segments.
 */
public final class FileWriteAheadLog implements WriteAheadLog {
  /** The log fails beyond this backlog. Callers apply backpressure well before it. */
  static final long MAX_QUEUED_BYTES = 1L << 30;

  private static final long NO_WRITE = Long.MIN_VALUE;
  private static final int TARGET_BATCH_BYTES = 8 << 20;
  private static final Duration FULL_DISK_RETRY_DELAY = Duration.ofMillis(200);
  private static final Logger LOG = LoggerFactory.getLogger(FileWriteAheadLog.class);

  private sealed interface Operation {}

  private record Append(byte[] frame, long ticket, boolean syncsPosition) implements Operation {}

  private record StartSegment(long segment) implements Operation {}

  /** Reads or deletes sealed segments. Such tasks run one at a time. */
  private record SegmentTask(Runnable task) implements Operation {}

  private record Close() implements Operation {}

  @FunctionalInterface
  private interface RepeatableWrite {
    void run() throws IOException;
  }

  private final Path directory;
  private final Listener listener;
  private final BlockingQueue<Operation> queue = new LinkedBlockingQueue<>();
  private final AtomicLong queuedBytes = new AtomicLong();
  private final ExecutorService writeExecutor = createExecutor("wal-write");
  private final ExecutorService deleteExecutor = createExecutor("wal-delete");
  private volatile long currentSegment;
  private volatile @Nullable IOException failure;

  private volatile boolean isClosing;
  private volatile long writeStartNanos = NO_WRITE;

  // Confined to writeExecutor.
  private final SyncedPosition synced;
  private final SpareSegment spare;
  private SegmentWriter writer;
  private boolean isWaitingForSpace;

  /** Confined to {@link #deleteExecutor}. */
  private long oldestSegment;

  private FileWriteAheadLog(
      Path directory, Listener listener, long oldestSegment, long currentSegment)
      throws IOException {
    this.directory = directory;
    this.listener = listener;
    this.oldestSegment = oldestSegment;
    this.currentSegment = currentSegment;
    this.spare = new SpareSegment(directory, deleteExecutor);
    this.synced = new SyncedPosition(directory);
    try {
      this.writer = SegmentWriter.create(directory, currentSegment, null);
    } catch (IOException e) {
      synced.close();
      throw e;
    }
  }

  /** A log that has been read but not changed. */
  @FunctionalInterface
  public interface ReplayedLog {
    /**
     * Makes what was replayed durable and starts a new segment; the first is 1. A failed call may
     * be repeated.
     */
    FileWriteAheadLog startWriting(Listener listener) throws IOException;
  }

  /**
   * Replays the log, which needs no disk space.
   *
   * @throws CorruptDataException if synced data is damaged or missing. The frames replayed up to
   *     then are a prefix of the log.
   * @throws UnsupportedFormatException if an intact segment has an unknown version
   */
  public static ReplayedLog replay(Path directory, Replayer replayer) throws IOException {
    DurableFiles.createDirectories(directory);
    long[] segments = listSegments(directory);
    long firstSegment = segments.length == 0 ? 1 : segments[0];
    List<UnsealedSegment> unsealed = replaySegments(directory, segments, replayer);
    return listener -> {
      var log =
          new FileWriteAheadLog(directory, listener, firstSegment, firstSegment + segments.length);
      try {
        for (UnsealedSegment segment : unsealed) {
          segment.seal();
        }
      } catch (IOException e) {
        log.writer.close();
        log.synced.close();
        throw e;
      }
      log.writeExecutor.execute(log::runWriter);
      return log;
    };
  }

  /**
   * Replays what is intact of a corrupt log, and runs {@code gapListener} where frames may be
   * missing.
   */
  public static void scanDamagedLog(Path directory, Replayer replayer, Runnable gapListener)
      throws IOException {
    long[] segments = listSegments(directory);
    for (int index = 0; index < segments.length; index++) {
      boolean isSealed = SegmentReader.scan(directory, segments[index], replayer, gapListener);
      boolean isLast = index == segments.length - 1;
      if (isLast ? isSealed : !isSealed || segments[index + 1] != segments[index] + 1) {
        gapListener.run();
      }
    }
  }

  /** Replays the log and starts writing. */
  public static FileWriteAheadLog open(Path directory, Replayer replayer, Listener listener)
      throws IOException {
    return replay(directory, replayer).startWriting(listener);
  }

  /** Returns whether {@code directory} holds a segment, as it does once a log was started there. */
  public static boolean hasSegments(Path directory) throws IOException {
    return listSegments(directory).length > 0;
  }

  /** {@code frame} is not copied and must not be modified afterwards. */
  @Override
  public void append(byte[] frame, long ticket, boolean syncsPosition) {
    if (queuedBytes.addAndGet(computeQueuedSize(frame)) > MAX_QUEUED_BYTES && failure == null) {
      failure = new IOException("the log backlog exceeds " + MAX_QUEUED_BYTES + " bytes");
      queue.add(new Close());
    }
    enqueue(new Append(frame, ticket, syncsPosition));
  }

  @Override
  public long startSegment() {
    long segment = currentSegment + 1;
    currentSegment = segment;
    enqueue(new StartSegment(segment));
    return segment;
  }

  @Override
  public long getCurrentSegment() {
    return currentSegment;
  }

  @Override
  public long getWriteWaitNanos() {
    long startNanos = writeStartNanos;
    return startNanos == NO_WRITE ? 0 : System.nanoTime() - startNanos;
  }

  /** The deletion starts only after every frame appended before this call is durable. */
  @Override
  public void deleteSegmentsBefore(long segment) {
    long endSegment = Math.min(segment, currentSegment);
    enqueue(new SegmentTask(() -> deleteSegments(endSegment)));
  }

  @Override
  public CompletableFuture<?> replaySealedSegments(Replayer replayer) {
    long endSegment = currentSegment;
    return CompletableFuture.runAsync(
        () -> {
          try {
            for (long segment = oldestSegment; segment < endSegment; segment++) {
              UnsealedSegment unsealed = SegmentReader.replay(directory, segment, replayer);
              if (unsealed != null) {
                throw new CorruptDataException(unsealed.path() + " has lost its end");
              }
            }
          } catch (IOException e) {
            throw new UncheckedIOException(e);
          }
        },
        task -> enqueue(new SegmentTask(task)));
  }

  /** Returns the size of the frames that are not yet durable. */
  public long getQueuedBytes() {
    return queuedBytes.get();
  }

  @Override
  public void close() throws IOException {
    isClosing = true;
    queue.add(new Close());
    writeExecutor.close();
    deleteExecutor.close();
    if (failure != null) {
      throw new IOException("the write-ahead log in " + directory + " failed", failure);
    }
  }

  private void enqueue(Operation operation) {
    if (failure == null) {
      queue.add(operation);
    }
  }

  private void runWriter() {
    try {
      try (synced) {
        processOperations();
      } finally {
        writer.close();
      }
    } catch (IOException | InterruptedException | RuntimeException | Error e) {
      // A failed fsync may have discarded dirty pages, so a retry would prove nothing.
      failure = e instanceof IOException ioFailure ? ioFailure : new IOException(e);
    }
    queue.clear();
    if (failure != null && !(isClosing && isWaitingForSpace)) {
      listener.onFailure(failure);
    }
  }

  private void processOperations() throws IOException, InterruptedException {
    while (true) {
      switch (queue.take()) {
        case Append first -> commitGroup(first);
        case StartSegment(long segment) -> {
          try (SegmentWriter previous = writer) {
            retryOnFullDisk(
                () -> writer = SegmentWriter.create(directory, segment, spare.pollFile()));
            retryOnFullDisk(previous::seal);
          }
        }
        case SegmentTask(Runnable task) -> deleteExecutor.execute(task);
        case Close() -> {
          return;
        }
      }
    }
  }

  private void commitGroup(Append first) throws IOException {
    List<byte[]> frames = new ArrayList<>();
    frames.add(first.frame());
    long batchBytes = computeQueuedSize(first.frame());
    long ticket = first.ticket();
    boolean syncsPosition = first.syncsPosition();
    while (batchBytes < TARGET_BATCH_BYTES && queue.peek() instanceof Append next) {
      queue.remove();
      frames.add(next.frame());
      batchBytes += computeQueuedSize(next.frame());
      ticket = Math.max(ticket, next.ticket());
      syncsPosition |= next.syncsPosition();
    }
    retryOnFullDisk(() -> writer.writeBatch(frames));
    queuedBytes.addAndGet(-batchBytes);
    recordSync(syncsPosition);
    listener.onDurable(ticket);
    spare.prepareIfDue(writer.getPosition());
  }

  private void recordSync(boolean syncsPosition) throws IOException {
    retryOnFullDisk(
        () -> {
          writer.writeSyncMarker(synced);
          if (syncsPosition) {
            synced.syncFile();
          }
        });
  }

  private void retryOnFullDisk(RepeatableWrite write) throws IOException {
    writeStartNanos = System.nanoTime();
    while (true) {
      try {
        write.run();
        writeStartNanos = NO_WRITE;
        setWaitingForSpace(false);
        return;
      } catch (IOException e) {
        if (!FullDisk.isCauseOf(e, directory) || failure != null) {
          throw e;
        }
        setWaitingForSpace(true);
        if (isClosing) {
          throw e;
        }
        LockSupport.parkNanos(FULL_DISK_RETRY_DELAY.toNanos());
      }
    }
  }

  private void setWaitingForSpace(boolean isWaiting) {
    if (isWaiting != isWaitingForSpace) {
      isWaitingForSpace = isWaiting;
      LOG.warn("The write-ahead log {} for disk space", isWaiting ? "waits" : "no longer waits");
      listener.onDiskFull(isWaiting);
    }
  }

  private void deleteSegments(long endSegment) {
    try {
      for (; oldestSegment < endSegment; oldestSegment++) {
        Files.deleteIfExists(SegmentFormat.resolvePath(directory, oldestSegment));
        // One sync per file keeps the surviving segment numbers contiguous.
        DurableFiles.syncDirectory(directory);
      }
    } catch (IOException e) {
      LOG.warn("Cannot delete log segment {}; the next deletion retries it", oldestSegment, e);
    }
  }

  private static List<UnsealedSegment> replaySegments(
      Path directory, long[] segments, Replayer replayer) throws IOException {
    List<UnsealedSegment> unsealed = new ArrayList<>();
    Replayer checkedReplayer =
        (segment, frame) -> {
          if (!unsealed.isEmpty()) {
            throw new CorruptDataException(unsealed.getFirst().path() + " has lost its end");
          }
          replayer.replay(segment, frame);
        };
    for (int index = 0; index < segments.length; index++) {
      UnsealedSegment result = SegmentReader.replay(directory, segments[index], checkedReplayer);
      long successor = segments[index] + 1;
      boolean isLast = index == segments.length - 1;
      if (isLast ? result == null : segments[index + 1] != successor) {
        throw new CorruptDataException(
            SegmentFormat.resolvePath(directory, successor) + " is missing");
      }
      if (result != null) {
        if (SyncedPosition.hasLostEnd(result)) {
          throw new CorruptDataException(result.path() + " has lost its end");
        }
        unsealed.add(result);
      }
    }
    return unsealed;
  }

  private static long[] listSegments(Path directory) throws IOException {
    try (Stream<Path> files = Files.list(directory)) {
      return files
          .map(file -> file.getFileName().toString())
          .filter(name -> name.matches("\\d+\\" + SegmentFormat.SUFFIX))
          .mapToLong(name -> Long.parseLong(name.replace(SegmentFormat.SUFFIX, "")))
          .sorted()
          .toArray();
    }
  }

  /** Includes the most that a frame can add to a batch, so the backlog also bounds a batch. */
  private static long computeQueuedSize(byte[] frame) {
    return (long) frame.length + Integer.BYTES + SegmentFormat.BATCH_HEADER_BYTES;
  }

  private static ExecutorService createExecutor(String threadName) {
    return Executors.newSingleThreadExecutor(
        Thread.ofPlatform().name(threadName).daemon().factory());
  }
}
