package dev.convoy.transport;

import dev.convoy.model.FollowScope;
import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.PublicKey;
import java.security.cert.Certificate;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.util.Set;
import java.util.stream.Collectors;
import javax.net.ssl.SSLSession;

/**
 * Mutual TLS 1.3. A certificate's organizational unit (OU) names its holder's cluster, and its
 * common name (CN) the node.
 *
 * @param trustedClusters the clusters that get unlimited access with a certificate of an authority
 *     which Convoy did not generate. Such an authority may give any of its users an OU.
 * @param revokedKeys the keys whose holders are refused, as clients and as servers
 */
public record TransportTls(
    SslContext serverContext,
    SslContext clientContext,
    Set<String> trustedClusters,
    Set<PublicKey> revokedKeys) {
  /** Starts the common name of an authority that {@code convoy security init} generated. */
  public static final String GENERATED_AUTHORITY_PREFIX = "Convoy CA ";

  /** Starts a further organizational unit that holds one pattern of a {@link FollowScope}. */
  public static final String FOLLOW_PREFIX = "follow:";

  private static final String PROTOCOL = "TLSv1.3";

  /**
   * Loads PEM files, unless peers would reject the certificate for {@code node} of {@code cluster}.
   */
  public static TransportTls load(
      Path certificate,
      Path privateKey,
      Path certificateAuthority,
      String cluster,
      String node,
      Set<String> trustedClusters)
      throws IOException, CertificateException {
    try (InputStream input = Files.newInputStream(certificate)) {
      var own =
          (X509Certificate) CertificateFactory.getInstance("X.509").generateCertificate(input);
      own.checkValidity();
      new CertificateIdentity(own).verifyClaim(cluster, node);
    }
    return new TransportTls(
        SslContextBuilder.forServer(certificate.toFile(), privateKey.toFile())
            .trustManager(certificateAuthority.toFile())
            .clientAuth(ClientAuth.REQUIRE)
            .protocols(PROTOCOL)
            .build(),
        SslContextBuilder.forClient()
            .keyManager(certificate.toFile(), privateKey.toFile())
            .trustManager(certificateAuthority.toFile())
            .endpointIdentificationAlgorithm("HTTPS")
            .protocols(PROTOCOL)
            .build(),
        trustedClusters,
        Set.of());
  }

  /** Returns a configuration that refuses the certificates in the PEM file {@code certificates}. */
  public TransportTls withRevocations(Path certificates) throws IOException, CertificateException {
    try (InputStream input = Files.newInputStream(certificates)) {
      Set<PublicKey> keys =
          CertificateFactory.getInstance("X.509").generateCertificates(input).stream()
              .map(Certificate::getPublicKey)
              .collect(Collectors.toUnmodifiableSet());
      return new TransportTls(serverContext, clientContext, trustedClusters, keys);
    }
  }

  /** Returns {@code claimed} with the follow scope in its certificate. */
  Peer authenticatePeer(SSLSession session, Peer claimed) throws IOException, CertificateException {
    var identity = new CertificateIdentity((X509Certificate) session.getPeerCertificates()[0]);
    if (revokedKeys.contains(identity.certificate().getPublicKey())) {
      throw identity.createError("is in [security.revoked_certificates]");
    }
    identity.verifyClaim(claimed.cluster(), claimed.node());
    FollowScope scope = identity.getFollowScope();
    if (!scope.isLimited()
        && !identity.hasGeneratedIssuer()
        && !trustedClusters.contains(claimed.cluster())) {
      throw identity.createError("is for a cluster that [security.trusted_clusters] does not list");
    }
    return new Peer(claimed.cluster(), claimed.node(), claimed.zone(), claimed.address(), scope);
  }
}
