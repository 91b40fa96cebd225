package dev.convoy.cli.security;

import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.server.admin.CertificateMonitor;
import dev.convoy.server.config.ConfigParser;
import dev.convoy.server.monitor.MonitorRegistry;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.InstantSource;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CertificateMonitorTest {
  @TempDir Path directory;

  @Test
  void reportsRevocationsThatTheNodeHasNotLoaded() throws Exception {
    Path nodeDirectory =
        SecurityFiles.openOrCreate(directory)
            .writeNodeDirectory("home", "home-0", List.of("127.0.0.1"), Duration.ofDays(730));
    Path revokedFile = Files.createFile(nodeDirectory.resolve("revoked.crt"));
    var monitor = new MonitorRegistry("home", "home-0");
    CertificateMonitor.register(
        monitor,
        ConfigParser.parse(
                "security: {directory: ., revoked_certificates: revoked.crt}", nodeDirectory)
            .security(),
        InstantSource.system());
    assertThat(monitor.listProblems()).isEmpty();

    Files.write(revokedFile, Files.readAllBytes(nodeDirectory.resolve("node.crt")));

    assertThat(monitor.listProblems())
        .singleElement()
        .matches(problem -> problem.getReason().contains("until it restarts"));
  }

  @ParameterizedTest
  @CsvSource({
    "P730D, P715D, 0",
    "P730D, P717D, 1",
    "P730D, P731D, 1",
    "P1D, PT12H, 0",
    "P1D, PT23H, 1"
  })
  void reportsACertificateNearItsExpiry(Duration validity, Duration age, int expectedProblemCount)
      throws Exception {
    Path nodeDirectory =
        SecurityFiles.openOrCreate(directory)
            .writeNodeDirectory("home", "home-0", List.of("127.0.0.1"), validity);
    var monitor = new MonitorRegistry("home", "home-0");
    CertificateMonitor.register(
        monitor,
        ConfigParser.parse("security: {directory: .}", nodeDirectory).security(),
        InstantSource.offset(InstantSource.system(), age));
    assertThat(monitor.listProblems())
        .hasSize(expectedProblemCount)
        .allMatch(problem -> problem.getReason().contains("CN=home-0"));
    assertThat(monitor.getMeters().scrape())
        .contains("convoy_certificate_expiry_timestamp_seconds");
  }
}
