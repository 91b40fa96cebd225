package dev.convoy.cli.local;

import static dev.convoy.cli.emulator.EmulatorConfig.LOOPBACK_ADDRESS;

import dev.convoy.cli.emulator.EmulatorConfig;
import dev.convoy.cli.emulator.EmulatorConfig.Host;
import dev.convoy.cli.emulator.EmulatorConfig.Listener;
import dev.convoy.cli.emulator.LinkConditions;
import dev.convoy.cli.emulator.LinkRule;
import dev.convoy.cli.local.ClusterLayout.NodeSlot;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Properties;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;
import tools.jackson.dataformat.yaml.YAMLMapper;

/** Generates configurations that route all traffic between processes through the emulator. */
record ConfigGenerator(ClusterLayout layout) {
  static final String BUCKET = "convoy";

  // The stores listen on loopback only, and S3 clients refuse to run without credentials.
  private static final String ACCESS_KEY = "local-access-key";
  private static final String SECRET_KEY = "local-secret-key";

  private static final List<LinkRule> REGION_LINKS =
      List.of(
          createRegionLink("home", "east", 80),
          createRegionLink("home", "west", 140),
          createRegionLink("east", "west", 80));

  String generateNodeYaml(ClusterManifest.Node member) {
    NodeSlot node = layout.getNode(member.name());
    ObjectNode config = YAMLMapper.shared().createObjectNode();
    config.put("cluster_name", node.region());
    config.put("node_name", node.name());
    config.put("zone", node.zone());
    config.put("data_dir", member.dataDir());
    config.putObject("http").put("host", LOOPBACK_ADDRESS).put("port", layout.getHttpPort(node));
    config
        .putObject("transport")
        .put("host", LOOPBACK_ADDRESS)
        .put("port", layout.getTransportPort(node));
    if (member.securityDir() != null) {
      config
          .putObject("security")
          .put("directory", Path.of(member.securityDir(), node.region(), node.name()).toString());
    }
    ArrayNode controllers = config.putArray("controllers");
    for (NodeSlot controller : layout.listControllers(node.region())) {
      String address = LoopbackPorts.formatAddress(layout.getTransportPort(controller));
      controllers.addObject().put("name", controller.name()).put("address", address);
    }
    config.put("socks_proxy", LoopbackPorts.formatAddress(layout.getSocksPort(node)));
    for (String region : layout.listRegions()) {
      ObjectNode store =
          region.equals(node.region())
              ? config.putObject("object_store")
              : config.withObjectProperty("remote_stores").putObject(region);
      store.put("endpoint", LoopbackPorts.formatUrl(layout.getForwardingPort(node, region)));
      store.put("region", "us-east-1").put("bucket", BUCKET);
      store.put("access_key", ACCESS_KEY).put("secret_key", SECRET_KEY);
    }
    return YAMLMapper.shared().writeValueAsString(config);
  }

  static Properties generateStoreProperties(ClusterManifest.Store store) {
    Properties properties = new Properties();
    properties.setProperty("s3proxy.endpoint", store.url());
    properties.setProperty("s3proxy.authorization", "aws-v2-or-v4");
    properties.setProperty("s3proxy.identity", ACCESS_KEY);
    properties.setProperty("s3proxy.credential", SECRET_KEY);
    properties.setProperty("jclouds.provider", "filesystem");
    properties.setProperty("jclouds.filesystem.basedir", store.dataDir());
    return properties;
  }

  EmulatorConfig generateEmulatorConfig() {
    List<String> regions = layout.listRegions();
    List<Host> hosts = new ArrayList<>();
    List<Listener> listeners = new ArrayList<>();
    for (String region : regions) {
      String storeName = ClusterLayout.getStoreName(region);
      hosts.add(new Host(storeName, region, null, layout.getStorePort(region)));
      for (NodeSlot node : layout.listNodes(region)) {
        hosts.add(new Host(node.name(), region, node.zone(), layout.getTransportPort(node)));
        listeners.add(new Listener(layout.getSocksPort(node), node.name(), null));
        for (String storeRegion : regions) {
          int port = layout.getForwardingPort(node, storeRegion);
          listeners.add(new Listener(port, node.name(), ClusterLayout.getStoreName(storeRegion)));
        }
      }
    }
    List<LinkRule> links =
        REGION_LINKS.stream().filter(link -> regions.contains(link.second())).toList();
    return new EmulatorConfig(layout.getControlPort(), hosts, listeners, links);
  }

  private static LinkRule createRegionLink(String first, String second, int roundTripMillis) {
    return new LinkRule(
        first, second, new LinkConditions(Duration.ofMillis(roundTripMillis), 1_000_000_000L, 0.0));
  }
}
