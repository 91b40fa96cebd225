package dev.convoy.cli.bench.load;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.convoy.cli.bench.load.RequestScheduler.PreparedRequest;
import dev.convoy.cli.bench.oracle.Observation;
import dev.convoy.cli.bench.oracle.SearchAnswer;
import dev.convoy.cli.bench.workload.Search;
import dev.convoy.cli.bench.workload.SearchType;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;
import org.jspecify.annotations.Nullable;

/** Sends the search mix and retains every response for the oracle. Thread-safe. */
public final class SearchLoad {
  /** The staleness assumed of a server that does not report {@code _freshness}. */
  private static final long ASSUMED_STALENESS_MILLIS = 120_000;

  private final SearchClient client;
  private final WriteLoad writes;
  private final Collection<Observation> observations = new ConcurrentLinkedQueue<>();
  private final AtomicLong nextSearchNumber = new AtomicLong();
  private final LongAdder answerCount = new LongAdder();
  private final LongAdder hitCount = new LongAdder();
  private final LatencyRecorder latency = new LatencyRecorder();
  private final LatencyRecorder sendDelay = new LatencyRecorder();
  private final LatencyRecorder staleness = new LatencyRecorder();
  private final FailureCounter failures = new FailureCounter("failed search");
  private volatile long convergedNanos = Long.MIN_VALUE;

  public SearchLoad(SearchClient client, WriteLoad writes) {
    this.client = client;
    this.writes = writes;
  }

  /** Requires later searches to reflect every write that has been acknowledged so far. */
  public void markConverged() {
    convergedNanos = System.nanoTime();
  }

  /** Prepares a search of {@code type}, or of the mix if that is null. */
  public PreparedRequest prepareSearch(@Nullable SearchType type) {
    long number = nextSearchNumber.getAndIncrement();
    List<Region> regions = client.topology().getSearchRegions();
    Region region = regions.get((int) (number % regions.size()));
    Search search = client.workload().createSearch(number, writes.getGeneratedEventCount(), type);
    String body = client.workload().formatSearchBody(search);
    return intendedNanos -> {
      long sentNanos = System.nanoTime();
      sendDelay.recordNanos(sentNanos - intendedNanos);
      return client
          .searchStream(region, number / regions.size(), search.streamIndex(), body)
          .whenComplete(
              (answer, failure) -> {
                long nowNanos = System.nanoTime();
                latency.recordNanos(nowNanos - intendedNanos);
                if (failure != null) {
                  failures.recordFailures(1, failure);
                } else {
                  recordAnswer(region, search, answer, sentNanos, nowNanos);
                }
              });
    };
  }

  private void recordAnswer(
      Region region, Search search, SearchAnswer answer, long sentNanos, long receivedNanos) {
    long stalenessMillis = answer.stalenessMillis();
    if (stalenessMillis == SearchAnswer.NO_FRESHNESS) {
      stalenessMillis = ASSUMED_STALENESS_MILLIS;
    } else {
      staleness.recordNanos(MILLISECONDS.toNanos(stalenessMillis));
    }
    // The server may have rounded its staleness down to whole milliseconds.
    long visibleNanos =
        Math.max(convergedNanos, sentNanos - MILLISECONDS.toNanos(stalenessMillis + 1));
    observations.add(
        new Observation(search, answer, writes.getLedger(region), visibleNanos, receivedNanos));
    answerCount.increment();
    hitCount.add(answer.hitTimestamps().length);
  }

  public Collection<Observation> getObservations() {
    return observations;
  }

  public long getAnswerCount() {
    return answerCount.sum();
  }

  public long getHitCount() {
    return hitCount.sum();
  }

  public long getFailureCount() {
    return failures.getCount();
  }

  public LatencyRecorder getLatency() {
    return latency;
  }

  /** Returns the part of the latency that searches spent waiting in the driver's scheduler. */
  public LatencyRecorder getSendDelay() {
    return sendDelay;
  }

  public LatencyRecorder getStaleness() {
    return staleness;
  }
}
