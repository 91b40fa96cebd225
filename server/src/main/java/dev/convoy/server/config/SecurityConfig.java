package dev.convoy.server.config;

import dev.convoy.server.config.NodeConfig.Endpoint;
import io.netty.util.NetUtil;
import java.net.InetAddress;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The {@code security} section. Each protection is on if the node listens beyond loopback or has a
 * {@code directory}, unless the file turns it off.
 *
 * @param directory holds the files that {@code convoy security init} generated for this node
 * @param trustedClusters further clusters that may connect with a certificate of a foreign
 *     authority
 * @param revokedCertificates a PEM file of the node certificates to refuse
 */
public record SecurityConfig(
    boolean transportTls,
    boolean httpTls,
    boolean authentication,
    Path directory,
    Path httpCertificate,
    Path httpPrivateKey,
    List<String> trustedClusters,
    @Nullable Path revokedCertificates) {
  public static final String AUTHORITY_FILE = "ca.crt";
  public static final String CERTIFICATE_FILE = "node.crt";
  public static final String PRIVATE_KEY_FILE = "node.key";
  public static final String ADMIN_HASH_FILE = "admin.sha256";

  static SecurityConfig read(ConfigSection section, Path baseDirectory, List<Endpoint> endpoints) {
    List<String> exposedHosts =
        endpoints.stream()
            .map(Endpoint::host)
            .filter(host -> !isLoopback(host))
            .distinct()
            .toList();
    boolean hasDirectory = section.hasKey("directory");
    boolean enabled = section.getBoolean("enabled", hasDirectory || !exposedHosts.isEmpty());
    Path directory = section.getPath("directory", baseDirectory, ".");
    var config =
        new SecurityConfig(
            section.getBoolean("transport_tls", enabled),
            section.getBoolean("http_tls", enabled),
            section.getBoolean("authentication", enabled),
            directory,
            section.getPath("http_certificate", directory, CERTIFICATE_FILE),
            section.getPath("http_private_key", directory, PRIVATE_KEY_FILE),
            Stream.of(section.getString("trusted_clusters", "").split(",", -1))
                .map(String::strip)
                .filter(name -> !name.isEmpty())
                .toList(),
            section.hasKey("revoked_certificates")
                ? section.getPath("revoked_certificates", directory, "")
                : null);
    if (!hasDirectory && (config.transportTls || config.httpTls || config.authentication)) {
      throw section.createError(
          "directory",
          "is required"
              + (exposedHosts.isEmpty() ? "" : " because the node listens on " + exposedHosts)
              + "; create it with `convoy security init`, or set security.enabled to false");
    }
    return config;
  }

  /** Resolves no name, because a name's address can change after the check. */
  private static boolean isLoopback(String host) {
    InetAddress address = NetUtil.createInetAddressFromIpAddressString(host);
    return address == null ? host.equals("localhost") : address.isLoopbackAddress();
  }
}
