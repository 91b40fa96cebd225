package dev.convoy.transport;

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
import javax.naming.InvalidNameException;
import javax.naming.ldap.LdapName;
import javax.naming.ldap.Rdn;

/** Mutual TLS 1.3. The organizational unit (OU) of a certificate names its holder's cluster. */
public record TransportTls(SslContext serverContext, SslContext clientContext) {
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

  /** Rejects a node that claims a cluster other than the one in its certificate. */
  static void verifyCluster(Principal subject, String claimedCluster) throws CertificateException {
    try {
      for (Rdn attribute : new LdapName(subject.getName()).getRdns()) {
        if (attribute.getType().equals("OU") && attribute.getValue().equals(claimedCluster)) {
          return;
        }
      }
    } catch (InvalidNameException e) {
      throw new CertificateException(e);
    }
    throw new CertificateException(
        "certificate [" + subject + "] was not issued for cluster [" + claimedCluster + "]");
  }
}
