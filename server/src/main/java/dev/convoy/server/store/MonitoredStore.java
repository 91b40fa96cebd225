package dev.convoy.server.store;

import dev.convoy.storage.object.ObjectStore;
import java.io.IOException;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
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

  private final String cluster;
  private final ObjectStore store;
  private final LongSupplier nanoClock;
  private final Map<Operation, FailureRun> failureRuns = new ConcurrentHashMap<>();
  private final Map<Operation, Integer> runningCounts = new ConcurrentHashMap<>();
  private final LongAdder failureCount = new LongAdder();
  private volatile boolean hasAnswered;

  MonitoredStore(String cluster, ObjectStore store, LongSupplier nanoClock) {
    this.cluster = cluster;
    this.store = store;
    this.nanoClock = nanoClock;
  }

  long getFailureCount() {
    return failureCount.sum();
  }

  /** Describes an operation that keeps failing, or returns null. */
  @Nullable String findProblem() {
    for (Operation operation : Operation.values()) {
      FailureRun run = findFailureRun(operation);
      if (run != null && run.lastNanos - run.firstNanos >= MIN_PROBLEM_NANOS) {
        return "the object store of cluster [%s] is failing: %s"
            .formatted(cluster, run.lastMessage);
      }
    }
    return null;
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
            && (runningCounts.containsKey(operation)
                || nanoClock.getAsLong() - run.lastNanos < PROBLEM_EXPIRY_NANOS)
        ? run
        : null;
  }

  private <T> T sendRequest(Operation operation, IOSupplier<T> request) throws IOException {
    long startNanos = nanoClock.getAsLong();
    failureRuns.compute(operation, (_, _) -> findFailureRun(operation));
    runningCounts.merge(operation, 1, Integer::sum);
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
      runningCounts.computeIfPresent(operation, (_, count) -> count == 1 ? null : count - 1);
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
