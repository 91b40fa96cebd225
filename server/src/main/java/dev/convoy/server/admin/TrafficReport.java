package dev.convoy.server.admin;

import dev.convoy.model.Json;
import dev.convoy.model.proto.LinkTraffic;
import dev.convoy.server.admin.NodeStatisticsService.NodeReport;
import dev.convoy.server.config.NodeConfig;
import dev.convoy.server.config.NodeConfig.Prices;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/** The body of {@code _traffic}: what this cluster's nodes sent, by link and purpose. */
public final class TrafficReport {
  private static final double BYTES_PER_GB = 1e9;

  private TrafficReport() {}

  /** The price classes of a link. */
  enum LinkKind {
    SAME_ZONE,
    CROSS_ZONE,
    CROSS_REGION,
    OBJECT_STORE;

    /** Another region's object store counts as cross-region. */
    static LinkKind classify(String localCluster, String localZone, LinkTraffic traffic) {
      if (!traffic.getCluster().equals(localCluster)) {
        return CROSS_REGION;
      }
      if (traffic.getZone().isEmpty()) {
        return OBJECT_STORE;
      }
      return traffic.getZone().equals(localZone) ? SAME_ZONE : CROSS_ZONE;
    }

    double getPricePerGb(Prices prices) {
      return switch (this) {
        case SAME_ZONE -> 0;
        case CROSS_ZONE -> prices.crossZonePerGb();
        case CROSS_REGION -> prices.crossRegionPerGb();
        case OBJECT_STORE -> prices.objectStorePerGb();
      };
    }

    @Override
    public String toString() {
      return name().toLowerCase(Locale.ROOT);
    }
  }

  public static ObjectNode format(NodeConfig config, List<NodeReport> reports) {
    ArrayNode links = Json.MAPPER.createArrayNode();
    Map<LinkKind, Long> bytesByKind = new EnumMap<>(LinkKind.class);
    double totalCost = 0;
    for (Map.Entry<Link, Long> entry : sumByLink(config.clusterName(), reports).entrySet()) {
      Link link = entry.getKey();
      double cost = entry.getValue() / BYTES_PER_GB * link.kind.getPricePerGb(config.prices());
      totalCost += cost;
      bytesByKind.merge(link.kind, entry.getValue(), Long::sum);
      links
          .addObject()
          .put("from", link.from)
          .put("to", link.to)
          .put("kind", link.kind.toString())
          .put("purpose", link.purpose)
          .put("bytes", entry.getValue())
          .put("cost", cost);
    }
    ObjectNode response = Json.MAPPER.createObjectNode().put("cluster_name", config.clusterName());
    long answered = reports.stream().filter(NodeReport::hasAnswered).count();
    response
        .putObject("_nodes")
        .put("total", reports.size())
        .put("successful", answered)
        .put("failed", reports.size() - answered);
    for (LinkKind kind : LinkKind.values()) {
      response.put(kind + "_bytes", bytesByKind.getOrDefault(kind, 0L));
    }
    return response.put("cost", totalCost).set("links", links);
  }

  private static Map<Link, Long> sumByLink(String clusterName, List<NodeReport> reports) {
    Map<Link, Long> bytesByLink =
        new TreeMap<>(
            Comparator.comparing(Link::from).thenComparing(Link::to).thenComparing(Link::purpose));
    for (NodeReport report : reports) {
      String zone = report.node().getZone();
      for (LinkTraffic traffic : report.statistics().getTrafficList()) {
        String destination = traffic.getZone().isEmpty() ? "_store" : traffic.getZone();
        var link =
            new Link(
                clusterName + "/" + zone,
                traffic.getCluster() + "/" + destination,
                LinkKind.classify(clusterName, zone, traffic),
                traffic.getPurpose());
        bytesByLink.merge(link, traffic.getBytes(), Long::sum);
      }
    }
    return bytesByLink;
  }

  private record Link(String from, String to, LinkKind kind, String purpose) {}
}
