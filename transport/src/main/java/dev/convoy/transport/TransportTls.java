package dev.convoy.transport;

import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import java.nio.file.Path;
import javax.naming.InvalidNameException;
import javax.naming.ldap.LdapName;
import javax.naming.ldap.Rdn;
import javax.net.ssl.SSLException;
import javax.net.ssl.SSLPeerUnverifiedException;
import javax.net.ssl.SSLSession;

/** Mutual TLS 1.3. The organizational unit (OU) of a certificate names its holder's cluster. */
public record TransportTls(SslContext serverContext, SslContext clientContext) {
  private static final String PROTOCOL = "TLSv1.3";

  /** Loads PEM files. {@code privateKey} is PKCS #8. */
  public static TransportTls load(Path certificate, Path privateKey, Path certificateAuthority)
      throws SSLException {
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

  /** Rejects a peer that claims a cluster other than the one in its certificate. */
  static void verifyCluster(SSLSession session, String claimedCluster)
      throws SSLPeerUnverifiedException, InvalidNameException {
    String subject = session.getPeerPrincipal().getName();
    for (Rdn attribute : new LdapName(subject).getRdns()) {
      if (attribute.getType().equals("OU") && attribute.getValue().equals(claimedCluster)) {
        return;
      }
    }
    throw new SSLPeerUnverifiedException(
        "certificate [" + subject + "] was not issued for cluster [" + claimedCluster + "]");
  }
}
