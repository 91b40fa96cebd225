package dev.convoy.system.history;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.jspecify.annotations.Nullable;

/** What clients sent and received. Times are {@link System#nanoTime} of the test process. */
public record History(
    Queue<Write> writes,
    Queue<Read> reads,
    Queue<StreamSample> streamSamples,
    Queue<Increment> increments,
    Queue<RegisterOperation> registerOperations,
    Queue<PagedRead> pagedReads) {

  public History() {
    this(
        new ConcurrentLinkedQueue<>(),
        new ConcurrentLinkedQueue<>(),
        new ConcurrentLinkedQueue<>(),
        new ConcurrentLinkedQueue<>(),
        new ConcurrentLinkedQueue<>(),
        new ConcurrentLinkedQueue<>());
  }

  /** What a client may conclude from a response. */
  public enum Outcome {
    ACKNOWLEDGED,
    REFUSED,
    /** A 5xx status or no response: the write may or may not be stored. */
    UNKNOWN;

    public static Outcome fromStatus(int status) {
      return switch (status / 100) {
        case 2 -> ACKNOWLEDGED;
        case 4 -> REFUSED;
        default -> UNKNOWN;
      };
    }
  }

  /** Where an event is stored. Every index of the load has one shard. */
  public record Position(String index, long seqNo, String id) {}

  /**
   * One attempt to create an event. An acknowledged write has no position if it was a retry that
   * found its id already stored. {@code region} is the leader if a follower forwarded the write.
   */
  public record Write(
      Event event,
      String region,
      long sentNanos,
      long answeredNanos,
      Outcome outcome,
      @Nullable Position position) {}

  /** The events of an index that have client ids, or those that have generated ids. */
  public record EventGroup(String index, boolean hasClientIds) {}

  /** The number of events that a read saw, and the sum of their tokens. */
  public record Fingerprint(int eventCount, long tokenSum) {
    static final Fingerprint EMPTY = new Fingerprint(0, 0);

    public Fingerprint add(Fingerprint other) {
      return new Fingerprint(eventCount + other.eventCount, tokenSum + other.tokenSum);
    }
  }

  /**
   * A successful search of a whole stream.
   *
   * @param reportedStaleness null if the response gave no bound
   * @param checkpointEvents the events that the request's {@code min_checkpoint} covered
   */
  public record Read(
      String node,
      String stream,
      long sentNanos,
      @Nullable Duration maxStaleness,
      @Nullable Duration reportedStaleness,
      boolean incomplete,
      List<Event> checkpointEvents,
      Map<EventGroup, Fingerprint> fingerprints) {}

  /** The hits of all pages of a scroll or point in time, and its first page's aggregations. */
  public record PagedRead(Read firstPage, Map<EventGroup, Fingerprint> hits) {}

  /** A stream's backing indices as one node listed them. The last one is the write index. */
  public record StreamSample(String node, String stream, List<String> backingIndices) {}

  /** A conditional write of {@code newValue} over the counter version that held one less. */
  public record Increment(long newValue, Outcome outcome) {}
}
