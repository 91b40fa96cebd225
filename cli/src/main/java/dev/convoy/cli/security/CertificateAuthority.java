package dev.convoy.cli.security;

import dev.convoy.transport.TransportTls;
import io.netty.util.NetUtil;
import java.io.IOException;
import java.math.BigInteger;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.PrivateKey;
import java.security.PublicKey;
import java.security.SecureRandom;
import java.security.spec.ECGenParameterSpec;
import java.time.Duration;
import java.time.Instant;
import java.util.Date;
import java.util.List;
import java.util.UUID;
import org.bouncycastle.asn1.x500.X500Name;
import org.bouncycastle.asn1.x500.X500NameBuilder;
import org.bouncycastle.asn1.x500.style.BCStyle;
import org.bouncycastle.asn1.x509.BasicConstraints;
import org.bouncycastle.asn1.x509.ExtendedKeyUsage;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.asn1.x509.GeneralName;
import org.bouncycastle.asn1.x509.GeneralNames;
import org.bouncycastle.asn1.x509.KeyPurposeId;
import org.bouncycastle.asn1.x509.KeyUsage;
import org.bouncycastle.cert.X509CertificateHolder;
import org.bouncycastle.cert.X509v3CertificateBuilder;
import org.bouncycastle.cert.jcajce.JcaX509ExtensionUtils;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.operator.OperatorCreationException;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;

/** Issues ECDSA P-256 node certificates. */
record CertificateAuthority(X509CertificateHolder certificate, PrivateKey privateKey) {
  private static final Duration AUTHORITY_VALIDITY = Duration.ofDays(3650);
  private static final Duration CLOCK_SKEW_ALLOWANCE = Duration.ofDays(1);
  private static final int SERIAL_NUMBER_BITS = 127;
  private static final SecureRandom SERIAL_GENERATOR = new SecureRandom();

  static CertificateAuthority generate() throws GeneralSecurityException, IOException {

    // A unique name lets nodes trust an old and a new authority while one replaces the other.
    return create(
        new X500Name("CN=" + TransportTls.GENERATED_AUTHORITY_PREFIX + UUID.randomUUID()),
        generateKeyPair());
  }

  static CertificateAuthority create(X500Name name, KeyPair keys)
      throws GeneralSecurityException, IOException {
    X509v3CertificateBuilder builder =
        createBuilder(name, name, keys.getPublic(), AUTHORITY_VALIDITY)
            .addExtension(Extension.basicConstraints, true, new BasicConstraints(0))
            .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.keyCertSign));
    return new CertificateAuthority(signCertificate(builder, keys.getPrivate()), keys.getPrivate());
  }

  static KeyPair generateKeyPair() throws GeneralSecurityException {
    KeyPairGenerator generator = KeyPairGenerator.getInstance("EC");
    generator.initialize(new ECGenParameterSpec("secp256r1"));
    return generator.generateKeyPair();
  }

  X509CertificateHolder issueCertificate(
      String cluster,
      String node,
      List<String> hosts,
      PublicKey publicKey,
      Duration validity,
      String... followPatterns)
      throws GeneralSecurityException, IOException {
    X500NameBuilder subjectBuilder = new X500NameBuilder().addRDN(BCStyle.OU, cluster);
    for (String pattern : followPatterns) {
      if (!pattern.matches("[a-z0-9.*][a-z0-9._*-]{0,56}")) {
        throw new IllegalArgumentException(
            "[" + pattern + "] is not an index name or * pattern of at most 57 characters");
      }
      subjectBuilder.addRDN(BCStyle.OU, TransportTls.FOLLOW_PREFIX + pattern);
    }
    return issueCertificate(
        subjectBuilder.addRDN(BCStyle.CN, node).build(), hosts, publicKey, validity);
  }

  X509CertificateHolder issueCertificate(
      X500Name subject, List<String> hosts, PublicKey publicKey, Duration validity)
      throws GeneralSecurityException, IOException {
    GeneralName[] names =
        hosts.stream().map(CertificateAuthority::encodeHost).toArray(GeneralName[]::new);
    KeyPurposeId[] purposes = {KeyPurposeId.id_kp_serverAuth, KeyPurposeId.id_kp_clientAuth};
    X509v3CertificateBuilder builder =
        createBuilder(certificate.getSubject(), subject, publicKey, validity)
            .addExtension(Extension.basicConstraints, true, new BasicConstraints(false))
            .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.digitalSignature))
            .addExtension(Extension.extendedKeyUsage, false, new ExtendedKeyUsage(purposes))
            .addExtension(Extension.subjectAlternativeName, false, new GeneralNames(names))
            .addExtension(
                Extension.authorityKeyIdentifier,
                false,
                new JcaX509ExtensionUtils()
                    .createAuthorityKeyIdentifier(certificate.getSubjectPublicKeyInfo()));
    return signCertificate(builder, privateKey);
  }

  private static GeneralName encodeHost(String host) {
    if (NetUtil.isValidIpV4Address(host) || NetUtil.isValidIpV6Address(host)) {
      return new GeneralName(GeneralName.iPAddress, host);
    }
    if (!host.matches("(\\*\\.)?[A-Za-z0-9][A-Za-z0-9.-]*")) {
      throw new IllegalArgumentException("[" + host + "] is not a host name or an IP address");
    }
    return new GeneralName(GeneralName.dNSName, host);
  }

  private static X509v3CertificateBuilder createBuilder(
      X500Name issuer, X500Name subject, PublicKey publicKey, Duration validity)
      throws GeneralSecurityException, IOException {
    Instant now = Instant.now();
    return new JcaX509v3CertificateBuilder(
            issuer,
            new BigInteger(SERIAL_NUMBER_BITS, SERIAL_GENERATOR),
            Date.from(now.minus(CLOCK_SKEW_ALLOWANCE)),
            Date.from(now.plus(validity)),
            subject,
            publicKey)
        .addExtension(
            Extension.subjectKeyIdentifier,
            false,
            new JcaX509ExtensionUtils().createSubjectKeyIdentifier(publicKey));
  }

  private static X509CertificateHolder signCertificate(
      X509v3CertificateBuilder builder, PrivateKey key) throws GeneralSecurityException {
    try {
      return builder.build(new JcaContentSignerBuilder("SHA256withECDSA").build(key));
    } catch (OperatorCreationException e) {
      throw new GeneralSecurityException(e);
    }
  }
}
