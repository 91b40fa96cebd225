package dev.convoy.cli.emulator;

import dev.convoy.cli.emulator.EmulatorConfig.Host;
import java.util.Objects;
import java.util.concurrent.atomic.LongAdder;
import org.jspecify.annotations.Nullable;

/** One direction between two hosts: its current conditions and its byte count. */
final class Link {
  /** The effect of all rules and partitions on a link. {@code delayNanos} is one-way. */
  record State(
      long delayNanos, @Nullable BandwidthLimiter limiter, double failRate, boolean blocked) {}

  private final Host source;
  private final Host destination;
  private final LongAdder byteCount = new LongAdder();
  private volatile State state = new State(0, null, 0, false);

  Link(Host source, Host destination) {
    this.source = source;
    this.destination = destination;
  }

  Host getSource() {
    return source;
  }

  Host getDestination() {
    return destination;
  }

  State getState() {
    return state;
  }

  void setState(State state) {
    this.state = state;
  }

  void addBytes(int count) {
    byteCount.add(count);
  }

  long getByteCount() {
    return byteCount.sum();
  }

  boolean isStoreLink() {
    return !source.hasZone() || !destination.hasZone();
  }

  boolean isCrossRegion() {
    return !source.region().equals(destination.region());
  }

  boolean isWithinZone() {
    return !isStoreLink() && Objects.equals(source.zone(), destination.zone());
  }

  boolean isCrossZone() {
    return !isStoreLink() && !isCrossRegion() && !isWithinZone();
  }
}
