package dev.convoy.server.security;

import dev.convoy.server.config.ConfigException;
import dev.convoy.server.config.NodeConfig;
import dev.convoy.server.config.SecurityConfig;
import dev.convoy.server.http.Authorizer;
import dev.convoy.server.http.Router;
import dev.convoy.server.metadata.client.MetadataService;
import dev.convoy.storage.DurableFiles;
import dev.convoy.transport.TransportTls;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import java.io.IOException;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermission;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.GeneralSecurityException;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A node's TLS contexts and authorizer. A protection that is turned off has no context. */
public final class SecurityModule {
  private static final Logger LOGGER = LoggerFactory.getLogger(SecurityModule.class);

  private final @Nullable TransportTls transportTls;
  private final @Nullable SslContext httpTls;
  private final @Nullable String adminSecretHash;

  private SecurityModule(NodeConfig node) throws IOException, GeneralSecurityException {
    SecurityConfig config = node.security();
    Set<String> trustedClusters = new HashSet<>(config.trustedClusters());
    trustedClusters.add(node.clusterName());
    trustedClusters.addAll(node.remoteStores().keySet());
    TransportTls tls =
        config.transportTls()
            ? loadTransportTls(
                config.directory(), node.clusterName(), node.nodeName(), trustedClusters)
            : null;
    Path revoked = config.revokedCertificates();
    transportTls = tls == null || revoked == null ? tls : tls.withRevocations(revoked);
    httpTls = config.httpTls() ? loadHttpTls(config) : null;
    adminSecretHash =
        config.authentication()
            ? Files.readString(config.directory().resolve(SecurityConfig.ADMIN_HASH_FILE)).strip()
            : null;
  }

  /** Reads the files, so that a node with unusable ones fails before it opens a socket. */
  public static SecurityModule load(NodeConfig config) {
    try {
      return new SecurityModule(config);
    } catch (IOException | GeneralSecurityException | IllegalArgumentException e) {
      throw new ConfigException(
          "[security.directory] " + config.security().directory() + " is unusable: " + e);
    }
  }

  /** Loads the transport's files from a node's security directory. */
  public static TransportTls loadTransportTls(
      Path directory, String clusterName, String nodeName, Set<String> trustedClusters)
      throws IOException, GeneralSecurityException {
    return TransportTls.load(
        directory.resolve(SecurityConfig.CERTIFICATE_FILE),
        directory.resolve(SecurityConfig.PRIVATE_KEY_FILE),
        directory.resolve(SecurityConfig.AUTHORITY_FILE),
        clusterName,
        nodeName,
        trustedClusters);
  }

  /**
   * Creates the data directory for its owner alone. An existing one keeps its group's access, which
   * an operator may have given to a backup agent, and loses that of all other users.
   */
  public static void createDataDirectory(Path directory) throws IOException {
    DurableFiles.createDirectories(
        directory,
        PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------")));
    Set<PosixFilePermission> permissions = Files.getPosixFilePermissions(directory);
    try {
      if (permissions.removeAll(PosixFilePermissions.fromString("------rwx"))) {
        Files.setPosixFilePermissions(directory, permissions);
      }
    } catch (FileSystemException notOwner) {
      LOGGER.warn("other users can open [data_dir] {}: {}", directory, notOwner.getReason());
    }
  }

  public @Nullable TransportTls getTransportTls() {
    return transportTls;
  }

  public @Nullable SslContext getHttpTls() {
    return httpTls;
  }

  /**
   * Returns whether the authorizer looks the key of {@code authorizationHeader} up in the catalog.
   */
  public boolean isCatalogKey(String authorizationHeader) {
    ApiKey key =
        adminSecretHash == null ? null : ApiKey.parseAuthorizationHeader(authorizationHeader);
    return key != null && !key.name().equals(ApiKey.ADMIN_NAME);
  }

  /**
   * Registers the routes of API keys, and returns their authorizer. Keys can be created while
   * authentication is off, to prepare clients for turning it on.
   *
   * @param clusterMillis the median of the controllers' wall clocks
   */
  public Authorizer startAuthorizer(
      Router router, MetadataService metadata, LongSupplier clusterMillis) {
    var expiry =
        new KeyExpiry(
            System::currentTimeMillis,
            clusterMillis,
            () -> TimeUnit.NANOSECONDS.toMillis(System.nanoTime()));
    metadata.addListener(expiry);
    new ApiKeyEndpoints(metadata, expiry).registerRoutes(router);
    return adminSecretHash == null
        ? Authorizer.ALLOW_ALL
        : new CredentialAuthorizer(adminSecretHash, metadata::getState, expiry);
  }

  private static SslContext loadHttpTls(SecurityConfig config) throws IOException {
    return SslContextBuilder.forServer(
            config.httpCertificate().toFile(), config.httpPrivateKey().toFile())
        .protocols("TLSv1.3", "TLSv1.2")
        .build();
  }
}
