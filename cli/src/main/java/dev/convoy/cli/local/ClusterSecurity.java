package dev.convoy.cli.local;

import static dev.convoy.cli.emulator.EmulatorConfig.LOOPBACK_ADDRESS;

import dev.convoy.cli.client.RestClient;
import dev.convoy.cli.local.ClusterLayout.NodeSlot;
import dev.convoy.cli.security.SecurityFiles;
import dev.convoy.server.config.SecurityConfig;
import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.http.HttpClient;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** The certificates and the admin key of a local cluster that has TLS and authentication on. */
public record ClusterSecurity(Path directory) {
  private static final Duration CERTIFICATE_VALIDITY = Duration.ofDays(730);

  /** Cached because each client owns a thread and a connection pool. */
  private static final Map<Path, HttpClient> HTTP_CLIENTS = new ConcurrentHashMap<>();

  public File getCaCertificate() {
    return directory.resolve(SecurityConfig.AUTHORITY_FILE).toFile();
  }

  /** Returns the Authorization header of the admin key. */
  public String readAuthorization() {
    try {
      return "ApiKey " + SecurityFiles.readAdminKey(directory).encode();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  void generateFiles(ClusterLayout layout) {
    try {
      SecurityFiles files = SecurityFiles.openOrCreate(directory);
      for (String region : layout.listRegions()) {
        for (NodeSlot node : layout.listNodes(region)) {
          files.writeNodeDirectory(
              region, node.name(), List.of(LOOPBACK_ADDRESS), CERTIFICATE_VALIDITY);
        }
      }
    } catch (IOException | GeneralSecurityException e) {
      throw new IllegalStateException("cannot generate certificates in " + directory, e);
    }
  }

  RestClient createClient(String url) {
    return new RestClient(
        url,
        RestClient.DEFAULT_TIMEOUT,
        HTTP_CLIENTS.computeIfAbsent(directory, _ -> createHttpClient()),
        readAuthorization());
  }

  private HttpClient createHttpClient() {
    try {
      var tls =
          (JdkSslContext)
              SslContextBuilder.forClient()
                  .sslProvider(SslProvider.JDK)
                  .trustManager(getCaCertificate())
                  .build();
      return HttpClient.newBuilder()
          .version(HttpClient.Version.HTTP_1_1)
          .sslContext(tls.context())
          .build();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
