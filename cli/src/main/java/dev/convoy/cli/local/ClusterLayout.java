package dev.convoy.cli.local;

import java.util.List;
import java.util.stream.IntStream;

/**
 * The names and ports of a local cluster.
 *
 * <p>Ports are consecutive from {@code basePort}: every node's HTTP port, every node's transport
 * port, every node's SOCKS5 port, every node's forwarding port for each store, the stores' ports
 * and the emulator's control port.
 */
public record ClusterLayout(int regionCount, int nodesPerRegion, int basePort) {
  public static final ClusterLayout DEFAULT = new ClusterLayout(3, 3, 9200);
  static final String EMULATOR_NAME = "emulator";
  static final String HOME_REGION = "home";

  private static final int MAX_PORT_COUNT = 1000;
  private static final int ZONE_COUNT = 3;

  /** A node's position in the cluster. {@code ordinal} counts across regions. */
  record NodeSlot(String region, String name, String zone, int ordinal) {}

  public ClusterLayout {
    if (regionCount < 1 || regionCount > 3) {
      throw new IllegalArgumentException("--regions must be 1, 2 or 3, got " + regionCount);
    }
    int maxNodes = (MAX_PORT_COUNT - regionCount - 1) / (regionCount * (3 + regionCount));
    if (nodesPerRegion < 1 || nodesPerRegion > maxNodes) {
      throw new IllegalArgumentException(
          "--nodes must be between 1 and %d with --regions %d, got %d"
              .formatted(maxNodes, regionCount, nodesPerRegion));
    }
    int maxBasePort = 65_536 - MAX_PORT_COUNT;
    if (basePort < 1 || basePort > maxBasePort) {
      throw new IllegalArgumentException(
          "--base-port must be between 1 and %d, got %d".formatted(maxBasePort, basePort));
    }
  }

  List<String> listRegions() {
    return List.of(HOME_REGION, "east", "west").subList(0, regionCount);
  }

  List<NodeSlot> listNodes(String region) {
    int firstOrdinal = listRegions().indexOf(region) * nodesPerRegion;
    return IntStream.range(0, nodesPerRegion)
        .mapToObj(
            index -> {
              String zone = region + "-" + (char) ('a' + index % ZONE_COUNT);
              return new NodeSlot(region, region + "-" + index, zone, firstOrdinal + index);
            })
        .toList();
  }

  NodeSlot getNode(String name) {
    return listRegions().stream()
        .flatMap(region -> listNodes(region).stream())
        .filter(node -> node.name().equals(name))
        .findFirst()
        .orElseThrow();
  }

  /** One controller per zone. Two would tolerate no more failures than one. */
  List<NodeSlot> listControllers(String region) {
    return listNodes(region).subList(0, nodesPerRegion >= ZONE_COUNT ? ZONE_COUNT : 1);
  }

  static String getStoreName(String region) {
    return region + "-store";
  }

  int getHttpPort(NodeSlot node) {
    return getFirstPort(0) + node.ordinal();
  }

  int getTransportPort(NodeSlot node) {
    return getFirstPort(1) + node.ordinal();
  }

  int getSocksPort(NodeSlot node) {
    return getFirstPort(2) + node.ordinal();
  }

  int getForwardingPort(NodeSlot node, String storeRegion) {
    return getFirstPort(3 + listRegions().indexOf(storeRegion)) + node.ordinal();
  }

  int getStorePort(String region) {
    return getFirstPort(3 + regionCount) + listRegions().indexOf(region);
  }

  /** Returns the emulator's control port, which is the highest port in use. */
  int getControlPort() {
    return getFirstPort(3 + regionCount) + regionCount;
  }

  int getNodeCount() {
    return regionCount * nodesPerRegion;
  }

  private int getFirstPort(int blockIndex) {
    return basePort + blockIndex * getNodeCount();
  }
}
