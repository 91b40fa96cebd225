package dev.convoy.server.store;

import dev.convoy.storage.object.ObjectStore;
import java.io.IOException;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.LongSupplier;
import org.apache.lucene.util.IOSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Tracks the failures of one store for health and metrics, and limits the writes and listings that
 * a node sends while they keep failing. Thread-safe.
 */
final class MonitoredStore implements ObjectStore {
  private static final Logger LOGGER = LoggerFactory.getLogger(MonitoredStore.class);
  private static final long MIN_PROBLEM_NANOS = TimeUnit.SECONDS.toNanos(2);

  /** Every failed request that still matters is repeated within this time. */
  private static final long PROBLEM_EXPIRY_NANOS = TimeUnit.SECONDS.toNanos(20);

  /** The S3 client's own timeouts and retries take minutes. */
  private static final long MAX_SILENCE_NANOS = TimeUnit.SECONDS.toNanos(10);

  /** The store answers an upload only at its end, which is assumed to come at 100 kB/s. */
  private static final long UPLOAD_NANOS_PER_BYTE = 10_000;

  private static final int FAILURES_BEFORE_BACKOFF = 8;
  private static final long MAX_BACKOFF_NANOS = TimeUnit.SECONDS.toNanos(5);

  /**
   * Permissions and throttling differ by operation, so one's success says nothing about another.
   */
  private enum Operation {
    PUT,
    GET,
    LIST,
    DELETE
  }

  /** The consecutive failures of one operation. */
  private record FailureRun(long firstNanos, long lastNanos, int count, String lastMessage) {}

  /** Compared by identity. */
  private static final class RunningRequest {
    final Operation operation;
    final long sentAtNanos;

    RunningRequest(Operation operation, long sentAtNanos) {
      this.operation = operation;
      this.sentAtNanos = sentAtNanos;
    }
  }

  private final String cluster;
  private final ObjectStore store;
  private final LongSupplier nanoClock;
  private final LongSupplier lastReceiptNanos;
  private final Map<Operation, FailureRun> failureRuns = new ConcurrentHashMap<>();
  private final Set<RunningRequest> runningRequests = ConcurrentHashMap.newKeySet();
  private final LongAdder failureCount = new LongAdder();
  private volatile boolean hasAnswered;

  /** {@code lastReceiptNanos} is the time of the last bytes from the store. */
  MonitoredStore(
      String cluster, ObjectStore store, LongSupplier nanoClock, LongSupplier lastReceiptNanos) {
    this.cluster = cluster;
    this.store = store;
    this.nanoClock = nanoClock;
    this.lastReceiptNanos = lastReceiptNanos;
  }

  long getFailureCount() {
    return failureCount.sum();
  }

  /** Describes an operation that keeps failing or a store that is silent, or returns null. */
  @Nullable String findProblem() {
    for (Operation operation : Operation.values()) {
      FailureRun run = findFailureRun(operation);
      if (run != null && run.lastNanos - run.firstNanos >= MIN_PROBLEM_NANOS) {
        return "the object store of cluster [%s] is failing: %s"
            .formatted(cluster, run.lastMessage);
      }
    }
    long minNanos = nanoClock.getAsLong() - MAX_SILENCE_NANOS;
    return lastReceiptNanos.getAsLong() - minNanos <= 0
            && runningRequests.stream().anyMatch(request -> request.sentAtNanos - minNanos <= 0)
        ? "the object store of cluster [%s], or the source of its credentials, has answered no request for %d s"
            .formatted(cluster, TimeUnit.NANOSECONDS.toSeconds(MAX_SILENCE_NANOS))
        : null;
  }

  /**
   * Lists a prefix, so that an idle node notices a wrong configuration and the end of an outage.
   */
  void probeIfNeeded(String prefix) throws IOException {
    if (!hasAnswered || failureRuns.containsKey(Operation.LIST)) {
      sendRequest(Operation.LIST, () -> store.listObjects(prefix));
    }
  }

  @Override
  public void putObject(String key, byte[] content) throws IOException {
    checkBackoff(Operation.PUT);
    sendRequest(
        Operation.PUT,
        content.length,
        () -> {
          store.putObject(key, content);
          return key;
        });
  }

  @Override
  public byte @Nullable [] getObject(String key, int maxBytes) throws IOException {
    return sendRequest(Operation.GET, () -> Optional.ofNullable(store.getObject(key, maxBytes)))
        .orElse(null);
  }

  @Override
  public Map<String, ListedObject> describeObjects(String prefix) throws IOException {
    checkBackoff(Operation.LIST);
    return sendRequest(Operation.LIST, () -> store.describeObjects(prefix));
  }

  @Override
  public Set<String> listKeysOfAllVersions(String prefix) throws IOException {
    checkBackoff(Operation.LIST);
    return sendRequest(Operation.LIST, () -> store.listKeysOfAllVersions(prefix));
  }

  @Override
  public List<String> listDirectories(String prefix) throws IOException {
    return sendRequest(Operation.LIST, () -> store.listDirectories(prefix));
  }

  @Override
  public void deleteObjects(Collection<String> keys) throws IOException {
    if (!keys.isEmpty()) {
      sendRequest(
          Operation.DELETE,
          () -> {
            store.deleteObjects(keys);
            return keys;
          });
    }
  }

  /** The delay is a quarter of the outage so far, so it grows exponentially with the attempts. */
  private void checkBackoff(Operation operation) throws IOException {
    FailureRun run = failureRuns.get(operation);
    if (run != null
        && run.count >= FAILURES_BEFORE_BACKOFF
        && nanoClock.getAsLong() - run.lastNanos
            < Math.min(MAX_BACKOFF_NANOS, (run.lastNanos - run.firstNanos) / 4)) {
      throw new IOException(
          "backing off after %d failures: %s".formatted(run.count, run.lastMessage));
    }
  }

  /** A run does not expire while a request hangs. */
  private @Nullable FailureRun findFailureRun(Operation operation) {
    FailureRun run = failureRuns.get(operation);
    return run != null
            && (runningRequests.stream().anyMatch(request -> request.operation == operation)
                || nanoClock.getAsLong() - run.lastNanos < PROBLEM_EXPIRY_NANOS)
        ? run
        : null;
  }

  private <T> T sendRequest(Operation operation, IOSupplier<T> request) throws IOException {
    return sendRequest(operation, 0, request);
  }

  private <T> T sendRequest(Operation operation, int bodyBytes, IOSupplier<T> request)
      throws IOException {
    long startNanos = nanoClock.getAsLong();
    failureRuns.compute(operation, (_, _) -> findFailureRun(operation));
    var running = new RunningRequest(operation, startNanos + bodyBytes * UPLOAD_NANOS_PER_BYTE);
    runningRequests.add(running);
    try {
      T result = request.get();
      hasAnswered = true;
      failureRuns.remove(operation);
      return result;
    } catch (IOException failure) {
      if (!Thread.currentThread().isInterrupted()) {
        recordFailure(operation, startNanos, failure);
      }
      throw failure;
    } finally {
      runningRequests.remove(running);
    }
  }

  private void recordFailure(Operation operation, long startNanos, IOException failure) {
    failureCount.increment();
    FailureRun run =
        failureRuns.merge(
            operation,
            new FailureRun(
                startNanos, nanoClock.getAsLong(), 1, String.valueOf(failure.getMessage())),
            (earlier, latest) ->
                new FailureRun(
                    earlier.firstNanos, latest.lastNanos, earlier.count + 1, latest.lastMessage));
    if (run.count == 1) {
      LOGGER.warn(
          "a request to the object store of cluster [{}] failed: {}", cluster, run.lastMessage);
    }
  }
}
