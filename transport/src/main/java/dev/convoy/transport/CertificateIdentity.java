package dev.convoy.transport;

import dev.convoy.model.FollowScope;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import javax.naming.NamingException;
import javax.naming.directory.Attribute;
import javax.naming.ldap.LdapName;
import javax.naming.ldap.Rdn;
import javax.security.auth.x500.X500Principal;

/** What a node certificate says about its holder. */
record CertificateIdentity(X509Certificate certificate) {
  /** Rejects a node that claims a cluster or a name other than those in its certificate. */
  void verifyClaim(String cluster, String node) throws CertificateException {
    if (cluster.startsWith(TransportTls.FOLLOW_PREFIX) || !listUnits().contains(cluster)) {
      throw createError("was not issued for cluster [" + cluster + "]");
    }
    if (!namesNode(node)) {
      throw createError("was not issued for node [" + node + "]");
    }
  }

  FollowScope getFollowScope() throws CertificateException {
    List<String> patterns =
        listUnits().stream()
            .filter(unit -> unit.startsWith(TransportTls.FOLLOW_PREFIX))
            .map(unit -> unit.substring(TransportTls.FOLLOW_PREFIX.length()))
            .toList();
    return patterns.isEmpty() ? FollowScope.UNLIMITED : new FollowScope(patterns);
  }

  /** Returns whether the issuer is a generated authority, which certifies nothing but nodes. */
  boolean hasGeneratedIssuer() throws CertificateException {
    return listValues(certificate.getIssuerX500Principal(), "CN").stream()
        .anyMatch(name -> name.startsWith(TransportTls.GENERATED_AUTHORITY_PREFIX));
  }

  CertificateException createError(String problem) {
    return new CertificateException(
        "certificate [" + certificate.getSubjectX500Principal().getName() + "] " + problem);
  }

  private List<String> listUnits() throws CertificateException {
    return listValues(certificate.getSubjectX500Principal(), "OU");
  }

  /** Other authorities usually certify host names, often only as alternative names. */
  private boolean namesNode(String node) throws CertificateException {
    List<String> names = listValues(certificate.getSubjectX500Principal(), "CN");
    if (hasGeneratedIssuer()) {
      return names.contains(node);
    }
    Collection<List<?>> alternatives = certificate.getSubjectAlternativeNames();
    if (alternatives != null) {
      alternatives.forEach(alternative -> names.add(String.valueOf(alternative.get(1))));
    }
    return names.stream().anyMatch(name -> name.equals(node) || name.startsWith(node + "."));
  }

  /** Includes the values inside multi-valued name components. */
  private static List<String> listValues(X500Principal name, String attributeType)
      throws CertificateException {
    List<String> values = new ArrayList<>();
    try {
      for (Rdn component : new LdapName(name.getName()).getRdns()) {
        Attribute attribute = component.toAttributes().get(attributeType);
        for (int i = 0; attribute != null && i < attribute.size(); i++) {
          values.add(attribute.get(i).toString());
        }
      }
    } catch (NamingException malformed) {
      throw new CertificateException(malformed);
    }
    return values;
  }
}
