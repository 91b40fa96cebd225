package dev.convoy.cli.security;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.convoy.server.security.SecurityModule;
import dev.convoy.transport.Action;
import dev.convoy.transport.NettyTransport;
import dev.convoy.transport.TransportSettings;
import dev.convoy.transport.TransportTls;
import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.SslContextBuilder;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.KeyPair;
import java.security.cert.CertificateExpiredException;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import javax.net.ssl.X509TrustManager;
import org.bouncycastle.asn1.x500.X500Name;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Sends every transport action, as a message and as a request, with generated certificates. */
class TransportSecurityTest {
  private static final String HOST = "127.0.0.1";

  @TempDir Path directory;
  private TransportTls home;

  @BeforeEach
  void generateHomeCertificate() throws Exception {
    home = generateTls("home", HOST, 1);
  }

  @Test
  void ownClusterMaySendEveryAction() throws Exception {
    assertThat(listDeliveredActions("home", home, home)).containsOnly(Action.values());
  }

  @Test
  void anotherClusterMaySendOnlyCrossClusterActions() throws Exception {
    assertThat(listDeliveredActions("east", generateTls("east", HOST, 1), home))
        .hasSameElementsAs(Arrays.stream(Action.values()).filter(Action::isCrossCluster).toList());
  }

  @Test
  void clusterWithAFollowScopeMaySendOnlyTheActionsThatEnforceIt() throws Exception {
    assertThat(listDeliveredActions("east", generateTls("east", HOST, 1, "events-*"), home))
        .containsOnly(
            Action.CATALOG_FETCH,
            Action.FAILOVER,
            Action.STORE_COMMAND,
            Action.FOLLOW,
            Action.FORK_FETCH);
  }

  @Test
  void refusesAClientWithoutTlsOrWithoutACertificate() throws Exception {
    assertThat(listDeliveredActions("home", null, home)).isEmpty();
    var anonymous =
        SslContextBuilder.forClient().trustManager(directory.resolve("ca.crt").toFile()).build();
    assertThat(
            listDeliveredActions(
                "home",
                new TransportTls(home.serverContext(), anonymous, Set.of(), Set.of()),
                home))
        .isEmpty();
  }

  @Test
  void refusesAClientThatClaimsAnotherCluster() throws Exception {
    assertThat(listDeliveredActions("home", generateTls("east", HOST, 1), home)).isEmpty();
  }

  @Test
  void refusesAClientThatClaimsAnotherNodeName() throws Exception {
    Path files =
        SecurityFiles.openOrCreate(directory)
            .writeNodeDirectory("home", "other", List.of(HOST), Duration.ofDays(1));
    TransportTls other = SecurityModule.loadTransportTls(files, "home", "other", Set.of());

    assertThat(listDeliveredActions("home", other, home)).isEmpty();
  }

  @Test
  void sharedAuthorityGivesUnlimitedAccessOnlyToTrustedClusters() throws Exception {
    KeyPair keys = CertificateAuthority.generateKeyPair();
    TransportTls server = issueCompanyTls(keys, "OU=home,CN=node.example.com", "home");

    assertThat(
            listDeliveredActions("east", issueCompanyTls(keys, "OU=east,CN=node", "east"), server))
        .contains(Action.TAIL_FETCH);
    assertThat(
            listDeliveredActions(
                "sales", issueCompanyTls(keys, "OU=sales,CN=node", "sales"), server))
        .isEmpty();
    TransportTls limited = issueCompanyTls(keys, "OU=east+OU=follow:events,CN=node", "east");
    assertThat(listDeliveredActions("east", limited, server))
        .contains(Action.FOLLOW)
        .doesNotContain(Action.TAIL_FETCH);
  }

  @Test
  void refusesAClientOrServerOfAnotherAuthority() throws Exception {
    Path files =
        SecurityFiles.openOrCreate(directory.resolve("foreign"))
            .writeNodeDirectory("home", "node", List.of(HOST), Duration.ofDays(1));
    Files.copy(
        directory.resolve("ca.crt"), files.resolve("ca.crt"), StandardCopyOption.REPLACE_EXISTING);
    TransportTls foreign = SecurityModule.loadTransportTls(files, "home", "node", Set.of());
    assertThat(listDeliveredActions("home", foreign, home)).isEmpty();
    assertThat(listDeliveredActions("home", home, foreign)).isEmpty();
  }

  @Test
  void refusesARevokedClientOrServerButNotItsReplacement() throws Exception {
    TransportTls stolen = generateTls("east", HOST, 1);
    TransportTls revoking = home.withRevocations(directory.resolve("east/node/node.crt"));
    assertThat(listDeliveredActions("east", stolen, revoking)).isEmpty();
    assertThat(listDeliveredActions("east", generateTls("east", HOST, 1), revoking)).isNotEmpty();
    assertThat(listDeliveredActions("home", revoking, home)).isNotEmpty();
    assertThat(
            listDeliveredActions(
                "home", home.withRevocations(directory.resolve("home/node/node.crt")), home))
        .isEmpty();
  }

  @Test
  void refusesAServerCertifiedForAnotherHost() throws Exception {
    assertThat(listDeliveredActions("home", home, generateTls("home", "other.example", 1)))
        .isEmpty();
  }

  @Test
  void refusesToLoadAnExpiredOrMisassignedCertificate() {
    assertThatThrownBy(
            () ->
                SecurityModule.loadTransportTls(
                    directory.resolve("home/node"), "east", "node", Set.of()))
        .hasMessageContaining("not issued for cluster [east]");
    assertThatThrownBy(() -> generateTls("home", HOST, -1))
        .isInstanceOf(CertificateExpiredException.class);
  }

  @Test
  void verifiesCertificatesOutsideTheIoThreads() throws Exception {
    Set<String> threadNames = ConcurrentHashMap.newKeySet();
    var trustManager =
        new X509TrustManager() {
          @Override
          public void checkClientTrusted(X509Certificate[] chain, String authenticationType) {
            threadNames.add("server on " + Thread.currentThread().getName());
          }

          @Override
          public void checkServerTrusted(X509Certificate[] chain, String authenticationType) {
            threadNames.add("client on " + Thread.currentThread().getName());
          }

          @Override
          public X509Certificate[] getAcceptedIssuers() {
            return new X509Certificate[0];
          }
        };
    File certificate = directory.resolve("home/node/node.crt").toFile();
    File key = directory.resolve("home/node/node.key").toFile();
    var tls =
        new TransportTls(
            SslContextBuilder.forServer(certificate, key)
                .trustManager(trustManager)
                .clientAuth(ClientAuth.REQUIRE)
                .build(),
            SslContextBuilder.forClient()
                .keyManager(certificate, key)
                .trustManager(trustManager)
                .build(),
            Set.of(),
            Set.of());

    assertThat(listDeliveredActions("home", tls, tls)).containsOnly(Action.values());

    assertThat(threadNames).containsOnly("server on tls-transport", "client on tls-transport");
  }

  @Test
  void secretsAreReadableOnlyByTheirOwner() throws IOException {
    for (String file : List.of("ca.key", "admin.secret", "home/node/node.key")) {
      assertThat(Files.getPosixFilePermissions(directory.resolve(file)))
          .isEqualTo(PosixFilePermissions.fromString("rw-------"));
    }
  }

  /** The authority and its nodes share {@code keys}. */
  private TransportTls issueCompanyTls(KeyPair keys, String subject, String cluster)
      throws Exception {
    var authority = CertificateAuthority.create(new X500Name("CN=Company"), keys);
    Path files = Files.createTempDirectory(directory, cluster);
    Files.writeString(files.resolve("ca.crt"), SecurityFiles.formatPem(authority.certificate()));
    Files.writeString(
        files.resolve("node.crt"),
        SecurityFiles.formatPem(
            authority.issueCertificate(
                new X500Name(subject), List.of(HOST), keys.getPublic(), Duration.ofDays(1))));
    SecurityFiles.writePrivateKey(files.resolve("node.key"), keys.getPrivate());
    return SecurityModule.loadTransportTls(files, cluster, "node", Set.of("home", "east"));
  }

  private TransportTls generateTls(
      String cluster, String host, int validityDays, String... followPatterns) throws Exception {
    Path files =
        SecurityFiles.openOrCreate(directory)
            .writeNodeDirectory(
                cluster, "node", List.of(host), Duration.ofDays(validityDays), followPatterns);
    return SecurityModule.loadTransportTls(files, cluster, "node", Set.of());
  }

  private static Set<Action> listDeliveredActions(
      String clientCluster, TransportTls clientTls, TransportTls serverTls) throws IOException {
    Set<Action> messages = ConcurrentHashMap.newKeySet();
    Set<Action> requests = ConcurrentHashMap.newKeySet();
    try (NettyTransport client = startTransport(clientCluster, clientTls);
        NettyTransport server = startTransport("home", serverTls)) {
      String address = server.getLocalPeer().address();
      List<CompletableFuture<byte[]>> responses = new ArrayList<>();
      for (Action action : Action.values()) {
        server.registerMessageHandler(action, (_, _) -> messages.add(action));
        server.registerRequestHandler(
            action,
            (_, payload) -> {
              requests.add(action);
              return CompletableFuture.completedFuture(payload);
            });
        // The request follows the message on one connection, so its outcome comes after both.
        client.send(address, action, new byte[1]);
        responses.add(client.request(address, action, new byte[1], Duration.ofMinutes(1)));
      }
      responses.forEach(response -> response.exceptionally(_ -> null).join());
    }
    assertThat(messages).isEqualTo(requests);
    return requests;
  }

  private static NettyTransport startTransport(String cluster, TransportTls tls)
      throws IOException {
    return NettyTransport.start(
        new TransportSettings(cluster, "node", "zone", HOST, 0, null, null, tls));
  }
}
