package dev.convoy.server.admin;

import dev.convoy.server.config.SecurityConfig;
import dev.convoy.server.monitor.MonitorRegistry;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Reports the expiry of the certificates that the node loaded at its start, and revocations that it
 * has not loaded.
 */
public final class CertificateMonitor {
  private static final Duration MAX_WARNING_PERIOD = Duration.ofDays(14);

  private CertificateMonitor() {}

  public static void register(MonitorRegistry monitor, SecurityConfig config, InstantSource clock)
      throws IOException {
    List<X509Certificate> certificates = new ArrayList<>();
    if (config.transportTls()) {
      Path revokedFile = config.revokedCertificates();
      if (revokedFile != null) {
        byte[] loadedContent = Files.readAllBytes(revokedFile);
        monitor.addHealthCheck(
            "revoked_certificates", () -> findChange(revokedFile, loadedContent));
      }
      certificates.addAll(
          readCertificates(config.directory().resolve(SecurityConfig.CERTIFICATE_FILE)));
      // During a rotation the file also holds the outgoing authority, whose expiry is harmless.
      certificates.add(
          Collections.max(
              readCertificates(config.directory().resolve(SecurityConfig.AUTHORITY_FILE)),
              Comparator.comparing(CertificateMonitor::getExpiry)));
    }
    if (config.httpTls()) {
      certificates.addAll(readCertificates(config.httpCertificate()));
    }
    if (certificates.isEmpty()) {
      return;
    }
    X509Certificate first =
        Collections.min(certificates, Comparator.comparing(CertificateMonitor::getExpiry));
    Instant expiry = getExpiry(first);
    // A short-lived certificate is reported in the last tenth of its validity.
    Duration warningPeriod =
        Collections.min(
            List.of(
                MAX_WARNING_PERIOD,
                Duration.between(first.getNotBefore().toInstant(), expiry).dividedBy(10)));
    String problem =
        "certificate [%s] is valid until %s; renew it and restart the node"
            .formatted(first.getSubjectX500Principal().getName(), expiry);
    monitor.addGauge("convoy.certificate.expiry.timestamp.seconds", expiry::getEpochSecond);
    monitor.addHealthCheck(
        "certificate", () -> clock.instant().plus(warningPeriod).isAfter(expiry) ? problem : null);
  }

  private static @Nullable String findChange(Path revokedFile, byte[] loadedContent) {
    try {
      return Arrays.equals(Files.readAllBytes(revokedFile), loadedContent)
          ? null
          : "[%s] has changed, and the node accepts the newly revoked certificates until it restarts"
              .formatted(revokedFile);
    } catch (IOException failure) {
      return "cannot read [security.revoked_certificates]: " + failure;
    }
  }

  private static Instant getExpiry(X509Certificate certificate) {
    return certificate.getNotAfter().toInstant();
  }

  private static List<X509Certificate> readCertificates(Path file) throws IOException {
    try (InputStream input = Files.newInputStream(file)) {
      return CertificateFactory.getInstance("X.509").generateCertificates(input).stream()
          .map(X509Certificate.class::cast)
          .toList();
    } catch (CertificateException malformed) {
      throw new IOException("cannot read the certificates in " + file, malformed);
    }
  }
}
