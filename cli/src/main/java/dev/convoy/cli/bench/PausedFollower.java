package dev.convoy.cli.bench;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import dev.convoy.cli.bench.load.FailureCounter;
import dev.convoy.cli.bench.load.Region;
import dev.convoy.cli.bench.load.RequestScheduler;
import dev.convoy.cli.bench.load.Topology;
import dev.convoy.cli.bench.load.WriteLoad;
import io.netty.handler.codec.http.HttpMethod;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.concurrent.ConcurrentSkipListMap;
import tools.jackson.databind.JsonNode;

/** Pauses the last region during the preload, and times its catch-up during the measured run. */
final class PausedFollower {
  private static final int MAX_STALENESS_SECONDS = 5;
  private static final long POLL_INTERVAL_NANOS = MILLISECONDS.toNanos(500);

  private final StreamAdministration streams;
  private final WriteLoad writes;
  private final Region leader;
  private final Region follower;
  private final FailureCounter wrongAnswers = new FailureCounter("wrong answer after the pause");
  private final NavigableMap<Long, Double> ackP99MillisByEndNanos = new ConcurrentSkipListMap<>();
  private final NavigableMap<Long, Long> acknowledgedCountByNanos = new ConcurrentSkipListMap<>();
  private long eventCountAtPause;

  PausedFollower(StreamAdministration streams, WriteLoad writes) {
    List<Region> regions = streams.topology().regions();
    if (regions.size() < 2 || !streams.topology().isFollowing()) {
      throw new IllegalArgumentException("--pause-follower requires a region that follows home");
    }
    this.streams = streams;
    this.writes = writes;
    leader = regions.getFirst();
    follower = regions.getLast();
  }

  /** Pauses the follower, and returns the streams of the remaining regions. */
  StreamAdministration pauseFollowing() {
    System.err.println("Pausing the follower");
    sendRequest(follower, HttpMethod.POST, "/_ccr/pause_follow");
    eventCountAtPause = writes.getAcknowledgedEventCount();
    Topology topology = streams.topology();
    List<Region> active = topology.regions().subList(0, topology.regions().size() - 1);
    return new StreamAdministration(
        streams.client(), new Topology(active, true, false, ""), streams.workload());
  }

  void recordInterval(double ackP99Millis) {
    ackP99MillisByEndNanos.put(System.nanoTime(), ackP99Millis);
  }

  /**
   * Resumes the follower at {@code resumeNanos}, and polls it until {@code endNanos}. It has caught
   * up after its last refusal of a fresh read.
   *
   * @param baselineNanos the start of the intervals that give the leader's latency before that
   */
  Map<String, Double> measureCatchUp(long baselineNanos, long resumeNanos, long endNanos) {
    Map<String, Double> figures = new LinkedHashMap<>();
    acknowledgedCountByNanos.put(Long.MIN_VALUE, writes.getAcknowledgedEventCount());
    RequestScheduler.sleepUntil(resumeNanos);
    long bytesAtResume = fetchCrossRegionBytes();
    figures.put("paused_events", (double) writes.getAcknowledgedEventCount() - eventCountAtPause);
    System.err.println("Resuming the follower");
    sendRequest(follower, HttpMethod.POST, "/_ccr/resume_follow");
    double seconds = Double.NaN;
    double byteCount = Double.NaN;
    for (long pollNumber = 0; System.nanoTime() < endNanos; pollNumber++) {
      if (!pollFreshCount(pollNumber)) {
        seconds = Double.NaN;
        byteCount = Double.NaN;
      } else if (Double.isNaN(seconds)) {
        seconds = (System.nanoTime() - resumeNanos) / 1e9;
        byteCount = (double) (fetchCrossRegionBytes() - bytesAtResume);
        System.err.println("The follower is fresh");
      }
      RequestScheduler.sleepUntil(System.nanoTime() + POLL_INTERVAL_NANOS);
    }
    long freshNanos = Double.isNaN(seconds) ? endNanos : resumeNanos + (long) (seconds * 1e9);
    figures.put("catch_up_seconds", seconds);
    figures.put("catch_up_cross_region_mb", byteCount / 1e6);
    figures.put("catch_up_mbit_per_second", byteCount * 8 / 1e6 / seconds);
    figures.put("paused_ack_p99_ms", computeMedianP99(baselineNanos, resumeNanos));
    figures.put("catch_up_ack_p99_ms", computeMedianP99(resumeNanos, freshNanos));
    figures.put("caught_up_ack_p99_ms", computeMedianP99(freshNanos, endNanos));
    return figures;
  }

  /** Returns the number of the follower's copies, which must all have their leader's digest. */
  int compareDigests() {
    Set<String> expected = Set.copyOf(fetchCheckpoints(leader));
    List<String> actual = fetchCheckpoints(follower);
    actual.stream()
        .filter(copy -> !expected.contains(copy))
        .forEach(copy -> wrongAnswers.recordFailures(1, "the leader has no copy " + copy));
    return actual.size();
  }

  long getWrongAnswerCount() {
    return wrongAnswers.getCount();
  }

  /** Returns whether the follower answered a fresh count of all streams, and checks that count. */
  private boolean pollFreshCount(long pollNumber) {
    long acknowledgedCount = writes.getAcknowledgedEventCount();
    long sentNanos = System.nanoTime();
    acknowledgedCountByNanos.put(sentNanos, acknowledgedCount);
    String path =
        "%s/_count?max_staleness=%ds".formatted(streams.getWildcardPath(), MAX_STALENESS_SECONDS);
    long count =
        streams
            .send(follower.selectUrl(pollNumber), HttpMethod.GET, path, "")
            .handle((response, failure) -> failure == null ? response.path("count").asLong() : -1)
            .join();
    long minCount =
        acknowledgedCountByNanos
            .headMap(sentNanos - SECONDS.toNanos(MAX_STALENESS_SECONDS))
            .sequencedValues()
            .getLast();
    if (count >= 0 && count < minCount) {
      wrongAnswers.recordFailures(1, path + " is " + count + ", expected at least " + minCount);
    }
    return count >= 0;
  }

  /** Includes the intervals whose middle lies between the two times. */
  private double computeMedianP99(long startNanos, long endNanos) {
    long offsetNanos = BenchmarkRun.PROGRESS_INTERVAL_NANOS / 2;
    List<Double> sorted =
        ackP99MillisByEndNanos
            .subMap(startNanos + offsetNanos, endNanos + offsetNanos)
            .values()
            .stream()
            .sorted()
            .toList();
    return sorted.isEmpty() ? Double.NaN : sorted.get(sorted.size() / 2);
  }

  /** Each cluster counts what its nodes send, and their traffic with object stores. */
  private long fetchCrossRegionBytes() {
    JsonNode followerTraffic = fetchTraffic(follower);
    String zonePrefix = followerTraffic.path("cluster_name").asString() + "/";
    return followerTraffic.path("cross_region_bytes").asLong()
        + fetchTraffic(leader)
            .path("links")
            .valueStream()
            .filter(link -> link.path("to").asString().startsWith(zonePrefix))
            .mapToLong(link -> link.path("bytes").asLong())
            .sum();
  }

  private JsonNode fetchTraffic(Region region) {
    return streams.send(region.selectUrl(0), HttpMethod.GET, "/_traffic", "").join();
  }

  private List<String> fetchCheckpoints(Region region) {
    return sendRequest(region, HttpMethod.GET, "/_checkpoints")
        .path("copies")
        .valueStream()
        .map(
            copy ->
                "%s[%s] at %s with digest %s"
                    .formatted(
                        copy.get("index"),
                        copy.get("shard"),
                        copy.get("checkpoint"),
                        copy.get("digest")))
        .toList();
  }

  private JsonNode sendRequest(Region region, HttpMethod method, String endpoint) {
    return streams
        .send(region.selectUrl(0), method, streams.getWildcardPath() + endpoint, "")
        .join();
  }
}
