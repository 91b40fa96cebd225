package dev.convoy.cli.emulator;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import dev.convoy.cli.emulator.EmulatorConfig.Host;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Derives the state of each link from the rules and partitions. Thread-safe. */
final class LinkTable {
  private static final Duration CROSS_ZONE_ROUND_TRIP = Duration.ofMillis(1);

  private record HostPair(Host source, Host destination) {}

  private record Selector(Set<Host> sources, Set<Host> destinations) {
    boolean matches(Link link) {
      return sources.contains(link.getSource()) && destinations.contains(link.getDestination());
    }

    Selector reverse() {
      return new Selector(destinations, sources);
    }
  }

  private record DirectedRule(
      Selector selector,
      LinkConditions conditions,
      @Nullable BandwidthLimiter limiter,
      boolean isDefault) {}

  private final EmulatorConfig config;
  private final Map<HostPair, Link> links = new LinkedHashMap<>();
  // In ascending order of precedence.
  private final List<DirectedRule> rules = new ArrayList<>();
  private final Set<Selector> partitions = new HashSet<>();

  LinkTable(EmulatorConfig config) {
    this.config = config;
    config.defaultLinks().forEach(rule -> addRule(rule, true));
  }

  synchronized Link getLink(Host source, Host destination) {
    HostPair pair = new HostPair(source, destination);
    if (!links.containsKey(pair)) {
      Link link = new Link(source, destination);
      updateState(link);
      links.put(pair, link);
    }
    return requireNonNull(links.get(pair));
  }

  /** Replaces the previous rule for the same two sides. */
  synchronized void setRule(LinkRule rule) {
    addRule(rule, false);
    links.values().forEach(this::updateState);
  }

  synchronized void addPartition(Partition partition) {
    Selector selector = createSelector(partition.source(), partition.destination());
    partitions.add(selector);
    if (!partition.oneWay()) {
      partitions.add(selector.reverse());
    }
    links.values().forEach(this::updateState);
  }

  synchronized void removePartitions() {
    partitions.clear();
    links.values().forEach(this::updateState);
  }

  synchronized Traffic getTraffic() {
    return Traffic.summarize(List.copyOf(links.values()));
  }

  private void addRule(LinkRule rule, boolean isDefault) {
    Selector forward = createSelector(rule.first(), rule.second());
    Long bitsPerSecond = rule.conditions().bitsPerSecond();
    for (Selector selector : List.of(forward, forward.reverse())) {
      rules.removeIf(existing -> !existing.isDefault() && existing.selector().equals(selector));
      BandwidthLimiter limiter =
          bitsPerSecond == null ? null : new BandwidthLimiter(bitsPerSecond, System.nanoTime());
      rules.add(new DirectedRule(selector, rule.conditions(), limiter, isDefault));
    }
  }

  /** If one side contains the other, as a region contains a zone, it stands for the remainder. */
  private Selector createSelector(String sourceName, String destinationName) {
    Set<Host> sources = config.selectHosts(sourceName);
    Set<Host> destinations = config.selectHosts(destinationName);
    if (sources.size() > destinations.size()) {
      sources.removeAll(destinations);
    } else if (destinations.size() > sources.size()) {
      destinations.removeAll(sources);
    }
    return new Selector(sources, destinations);
  }

  private void updateState(Link link) {
    Duration roundTrip = link.isWithinZone() ? Duration.ZERO : CROSS_ZONE_ROUND_TRIP;
    BandwidthLimiter limiter = null;
    double failRate = 0;
    for (DirectedRule rule : rules) {
      if (rule.selector().matches(link)) {
        roundTrip = requireNonNullElse(rule.conditions().roundTrip(), roundTrip);
        failRate = requireNonNullElse(rule.conditions().failRate(), failRate);
        limiter = rule.limiter() == null ? limiter : rule.limiter();
      }
    }
    boolean blocked = partitions.stream().anyMatch(selector -> selector.matches(link));
    link.setState(new Link.State(roundTrip.toNanos() / 2, limiter, failRate, blocked));
  }
}
