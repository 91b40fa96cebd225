package dev.convoy.simulation;

import java.util.HashMap;
import java.util.Map;

/** A machine: the endpoint of network links and the owner of a wall clock. */
final class Host {
  final String name;
  final String region;
  final Map<Host, Network.Link> outboundLinks = new HashMap<>();
  long wallClockOffsetMillis = 1_800_000_000_000L;

  Host(String name, String region) {
    this.name = name;
    this.region = region;
  }

  @Override
  public String toString() {
    return name;
  }
}
