package dev.convoy.cli.emulator;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The emulated network. All ports are on the loopback interface.
 *
 * @param hosts the only destinations that the emulator connects to
 * @param defaultLinks conditions that apply unless {@code local link} overrides them
 */
public record EmulatorConfig(
    int controlPort, List<Host> hosts, List<Listener> listeners, List<LinkRule> defaultLinks) {
  public static final String LOOPBACK_ADDRESS = "127.0.0.1";

  /** A node, or an object store, which has no zone. */
  public record Host(String name, String region, @Nullable String zone, int port) {
    boolean hasZone() {
      return zone != null;
    }
  }

  /**
   * A port that identifies its clients as the host {@code source}. It forwards to the host {@code
   * destination}, or speaks SOCKS5 if there is none.
   */
  public record Listener(int port, String source, @Nullable String destination) {}

  /** Returns the hosts that a node, store, zone or region name selects. */
  public Set<Host> selectHosts(String name) {
    Set<Host> selected = new HashSet<>();
    for (Host host : hosts) {
      if (name.equals(host.name()) || name.equals(host.zone()) || name.equals(host.region())) {
        selected.add(host);
      }
    }
    if (selected.isEmpty()) {
      throw new IllegalArgumentException(
          "no node, store, zone or region is named [%s]; the nodes and stores are %s"
              .formatted(name, hosts.stream().map(Host::name).toList()));
    }
    return selected;
  }

  Host getHost(String name) {
    return hosts.stream().filter(host -> host.name().equals(name)).findFirst().orElseThrow();
  }
}
