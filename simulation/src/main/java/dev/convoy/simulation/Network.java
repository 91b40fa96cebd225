package dev.convoy.simulation;

import static dev.convoy.simulation.Scheduler.MILLISECOND;
import static dev.convoy.simulation.Scheduler.SECOND;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiPredicate;

/** Delivers messages in order on each link, unless a {@link Disruption} applies to them. */
final class Network {
  private final Scheduler scheduler;
  private final List<Disruption> disruptions = new ArrayList<>();

  private final Map<String, Integer> stopCounts = new HashMap<>();

  /** One direction between two hosts. */
  static final class Link {
    private long lastArrivalNanos;
  }

  enum Effect {
    DROP,
    /** Also holds back the messages that follow on the link. */
    DELAY,
    REORDER,
    DUPLICATE
  }

  /** Applies {@code effect} to a share of the messages from a source to a destination. */
  record Disruption(BiPredicate<Host, Host> links, Effect effect, double probability) {}

  Network(Scheduler scheduler) {
    this.scheduler = scheduler;
  }

  /** Returns the action that ends the disruption. */
  Runnable addDisruption(Disruption disruption) {
    disruptions.add(disruption);
    return () -> disruptions.remove(disruption);
  }

  boolean isBlocked(Host source, Host destination) {
    return disruptions.stream()
        .anyMatch(
            disruption ->
                disruption.effect == Effect.DROP
                    && disruption.probability == 1
                    && disruption.links.test(source, destination));
  }

  /**
   * Drops the messages that are on their way to {@code region}, whose connections have all closed.
   */
  void resetConnections(String region) {
    stopCounts.merge(region, 1, Integer::sum);
  }

  /** Sends a reply, which only the process that awaits it can receive. */
  void send(Host source, EventLoop destination, Runnable delivery) {
    send(source, destination.host, () -> destination.execute(delivery));
  }

  void send(Host source, Host destination, Runnable message) {
    int stopCount = stopCounts.getOrDefault(destination.region, 0);
    Runnable delivery =
        () -> {
          if (stopCounts.getOrDefault(destination.region, 0) == stopCount) {
            message.run();
          }
        };
    long delayNanos =
        scheduler.random.nextLong(MILLISECOND / 5, MILLISECOND)
            + (source.region.equals(destination.region) ? 0 : 40 * MILLISECOND);
    for (Disruption disruption : disruptions) {
      if (disruption.links.test(source, destination)
          && scheduler.sampleBoolean(disruption.probability)) {
        long lateNanos = delayNanos + scheduler.sampleNanos(MILLISECOND, 5 * SECOND);
        switch (disruption.effect) {
          case DROP -> {
            return;
          }
          case REORDER -> {
            scheduler.schedule(lateNanos, delivery);
            return;
          }
          case DELAY -> delayNanos = lateNanos;
          case DUPLICATE -> scheduler.schedule(lateNanos, delivery);
        }
      }
    }
    Link link = source.outboundLinks.computeIfAbsent(destination, _ -> new Link());
    link.lastArrivalNanos = Math.max(link.lastArrivalNanos, scheduler.getNowNanos() + delayNanos);
    scheduler.schedule(link.lastArrivalNanos - scheduler.getNowNanos(), delivery);
  }
}
