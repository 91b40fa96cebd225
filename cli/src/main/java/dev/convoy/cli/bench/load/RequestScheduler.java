package dev.convoy.cli.bench.load;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.IntFunction;
import java.util.function.Supplier;

/** Sends requests at fixed times, whether or not earlier ones have been answered. */
public final class RequestScheduler {
  /** How long after the end of the schedule a delayed request may still be sent. */
  private static final long GRACE_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** A request whose body was generated ahead of its send time. */
  public interface PreparedRequest {
    /** Sends the request. Its latency counts from {@code intendedNanos}. */
    CompletableFuture<?> send(long intendedNanos);
  }

  /** Send times at a rate that rises linearly from zero for {@code rampNanos}, then is constant. */
  public record Schedule(double requestsPerSecond, long startNanos, long rampNanos, long endNanos) {
    long countRequests() {
      return (long) Math.ceil((endNanos - startNanos - rampNanos / 2.0) / 1e9 * requestsPerSecond);
    }

    long computeSendNanos(long requestNumber) {
      double offsetNanos = requestNumber * 1e9 / requestsPerSecond;
      return startNanos
          + (long)
              (offsetNanos < rampNanos / 2.0
                  ? Math.sqrt(2 * offsetNanos * rampNanos)
                  : offsetNanos + rampNanos / 2.0);
    }
  }

  private RequestScheduler() {}

  /**
   * Runs a schedule and waits for its responses. At {@code maxOutstanding} unanswered requests the
   * next one is delayed, which adds to its latency.
   *
   * @return the number of requests that were still unsent at the end
   */
  public static long runSchedule(
      Supplier<PreparedRequest> requests, Schedule schedule, int maxOutstanding) {
    var permits = new Semaphore(maxOutstanding);
    long requestCount = schedule.countRequests();
    long sentCount = 0;
    for (;
        sentCount < requestCount && System.nanoTime() - schedule.endNanos < GRACE_NANOS;
        sentCount++) {
      sendRequest(requests.get(), schedule.computeSendNanos(sentCount), permits);
    }
    permits.acquireUninterruptibly(maxOutstanding);
    return requestCount - sentCount;
  }

  /** Sends unmeasured requests as fast as they are answered, and waits for the last response. */
  public static void runClosedLoop(
      IntFunction<PreparedRequest> requests, int requestCount, int maxOutstanding) {
    var permits = new Semaphore(maxOutstanding);
    for (int index = 0; index < requestCount; index++) {
      sendRequest(requests.apply(index), System.nanoTime(), permits);
    }
    permits.acquireUninterruptibly(maxOutstanding);
  }

  @SuppressWarnings("FutureReturnValueIgnored") // Requests record their own failures.
  private static void sendRequest(PreparedRequest request, long intendedNanos, Semaphore permits) {
    sleepUntil(intendedNanos);
    permits.acquireUninterruptibly();
    request.send(intendedNanos).whenComplete((_, _) -> permits.release());
  }

  public static void sleepUntil(long deadlineNanos) {
    for (long remaining; (remaining = deadlineNanos - System.nanoTime()) > 0; ) {
      LockSupport.parkNanos(remaining);
    }
  }
}
