package dev.convoy.transport;

import dev.convoy.model.FollowScope;
import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.Principal;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.util.List;
import javax.naming.InvalidNameException;
import javax.naming.ldap.LdapName;

/** Mutual TLS 1.3. The organizational unit (OU) of a certificate names its holder's cluster. */
public record TransportTls(SslContext serverContext, SslContext clientContext) {
  /** Starts a further organizational unit that holds one pattern of a {@link FollowScope}. */
  public static final String FOLLOW_PREFIX = "follow:";

  private static final String PROTOCOL = "TLSv1.3";

  /** Loads PEM files, unless peers would reject the certificate for {@code cluster}. */
  public static TransportTls load(
      Path certificate, Path privateKey, Path certificateAuthority, String cluster)
      throws IOException, CertificateException {
    try (InputStream input = Files.newInputStream(certificate)) {
      var own =
          (X509Certificate) CertificateFactory.getInstance("X.509").generateCertificate(input);
      own.checkValidity();
      verifyCluster(own.getSubjectX500Principal(), cluster);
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
            .build());
  }

  /** Returns {@code claimed} with the follow scope in its certificate. */
  static Peer authenticatePeer(Principal subject, Peer claimed) throws CertificateException {
    verifyCluster(subject, claimed.cluster());
    List<String> patterns =
        listOrganizationalUnits(subject).stream()
            .filter(unit -> unit.startsWith(FOLLOW_PREFIX))
            .map(unit -> unit.substring(FOLLOW_PREFIX.length()))
            .toList();
    return patterns.isEmpty()
        ? claimed
        : new Peer(
            claimed.cluster(),
            claimed.node(),
            claimed.zone(),
            claimed.address(),
            new FollowScope(patterns));
  }

  /** Rejects a node that claims a cluster other than the one in its certificate. */
  private static void verifyCluster(Principal subject, String claimedCluster)
      throws CertificateException {
    if (claimedCluster.startsWith(FOLLOW_PREFIX)
        || !listOrganizationalUnits(subject).contains(claimedCluster)) {
      throw new CertificateException(
          "certificate [" + subject + "] was not issued for cluster [" + claimedCluster + "]");
    }
  }

  private static List<String> listOrganizationalUnits(Principal subject)
      throws CertificateException {
    try {
      return new LdapName(subject.getName())
          .getRdns().stream()
              .filter(attribute -> attribute.getType().equals("OU"))
              .map(attribute -> attribute.getValue().toString())
              .toList();
    } catch (InvalidNameException e) {
      throw new CertificateException(e);
    }
  }
}
