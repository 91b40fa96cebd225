package dev.convoy.transport;

import dev.convoy.transport.Action.Purpose;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.LongAdder;

/** Running totals of TCP payload bytes, including framing, handshakes and TLS. */
public final class TrafficCounters {
  private final Map<Link, Counter> counters = new ConcurrentHashMap<>();

  /**
   * The bytes exchanged for one purpose with the nodes of one zone of one cluster.
   *
   * @param sentMessages the frames of every type, including pings and fragments
   */
  public record Total(
      String cluster,
      String zone,
      Purpose purpose,
      long sentBytes,
      long receivedBytes,
      long sentMessages) {}

  record Counter(LongAdder sentBytes, LongAdder receivedBytes, LongAdder sentMessages) {
    Counter() {
      this(new LongAdder(), new LongAdder(), new LongAdder());
    }
  }

  private record Link(String cluster, String zone, Purpose purpose) {
    Total toTotal(Counter counter) {
      return new Total(
          cluster,
          zone,
          purpose,
          counter.sentBytes().sum(),
          counter.receivedBytes().sum(),
          counter.sentMessages().sum());
    }
  }

  TrafficCounters() {}

  /** Summing {@link Total#sentBytes} over all nodes counts each byte once. */
  public List<Total> listTotals() {
    return counters.entrySet().stream()
        .map(entry -> entry.getKey().toTotal(entry.getValue()))
        .toList();
  }

  Counter getCounter(Peer peer, Purpose purpose) {
    return counters.computeIfAbsent(
        new Link(peer.cluster(), peer.zone(), purpose), _ -> new Counter());
  }
}
