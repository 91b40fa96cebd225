package dev.convoy.system.security;

import static dev.convoy.system.fixture.FreePorts.findFreePort;

import dev.convoy.cli.client.RestClient;
import dev.convoy.cli.security.SecurityFiles;
import dev.convoy.server.Node;
import dev.convoy.server.config.ConfigParser;
import dev.convoy.server.config.NodeConfig;
import dev.convoy.server.config.SecurityConfig;
import dev.convoy.system.fixture.TestCluster;
import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.net.http.HttpClient;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;

/** A single-node cluster with every protection on. It runs in this JVM to expose its routes. */
record SecuredNode(Node node, NodeConfig config, RestClient admin) {

  static SecuredNode start(SecurityFiles files, String cluster, String... followPatterns)
      throws Exception {
    Path directory =
        files.writeNodeDirectory(
            cluster, "node-0", List.of("127.0.0.1"), Duration.ofDays(1), followPatterns);
    String yaml =
        """
      cluster_name: %s
      http: {port: %d}
      transport: {port: %d}
      security: {directory: .}
      """
            .formatted(cluster, findFreePort(), findFreePort());
    return start(files, ConfigParser.parse(yaml, directory));
  }

  static SecuredNode start(SecurityFiles files, NodeConfig config) throws Exception {
    Path directory = config.security().directory();
    Node node = Node.start(config);
    var tls =
        (JdkSslContext)
            SslContextBuilder.forClient()
                .sslProvider(SslProvider.JDK)
                .trustManager(directory.resolve(SecurityConfig.AUTHORITY_FILE).toFile())
                .build();
    var admin =
        new RestClient(
            "https://" + config.http().advertisedAddress(),
            TestCluster.LIVENESS_TIMEOUT,
            HttpClient.newBuilder().sslContext(tls.context()).build(),
            "Basic "
                + SecurityFiles.readAdminKey(files.getAdminKeyDirectory(config.clusterName()))
                    .encode());
    TestCluster.waitUntilAsserted(() -> admin.get("/_cluster/health"));
    return new SecuredNode(node, config, admin);
  }

  void followEverything(SecuredNode leader) {
    String name = leader.config.clusterName();
    List<String> seeds = List.of(leader.config.transport().advertisedAddress());
    admin.put(
        "/_cluster/settings",
        Map.of("persistent", Map.of("cluster.remote." + name + ".seeds", seeds)));
    admin.put(
        "/_ccr/auto_follow/all",
        Map.of("remote_cluster", name, "leader_index_patterns", List.of("*")));
  }
}
