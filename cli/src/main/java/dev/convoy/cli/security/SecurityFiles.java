package dev.convoy.cli.security;

import static dev.convoy.server.config.SecurityConfig.ADMIN_HASH_FILE;
import static dev.convoy.server.config.SecurityConfig.AUTHORITY_FILE;
import static dev.convoy.server.config.SecurityConfig.CERTIFICATE_FILE;
import static dev.convoy.server.config.SecurityConfig.PRIVATE_KEY_FILE;

import dev.convoy.server.security.ApiKey;
import java.io.IOException;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.PrivateKey;
import java.time.Duration;
import java.util.List;
import org.bouncycastle.asn1.pkcs.PrivateKeyInfo;
import org.bouncycastle.cert.X509CertificateHolder;
import org.bouncycastle.openssl.PEMParser;
import org.bouncycastle.openssl.jcajce.JcaPEMKeyConverter;
import org.bouncycastle.openssl.jcajce.JcaPEMWriter;
import org.bouncycastle.util.io.pem.PemObject;

/** The directory that holds a deployment's certificate authority, admin key and node files. */
public final class SecurityFiles {
  static final String AUTHORITY_KEY_FILE = "ca.key";
  static final String ADMIN_SECRET_FILE = "admin.secret";

  private final Path root;
  private final CertificateAuthority authority;
  private final ApiKey adminKey;

  private SecurityFiles(Path root) throws IOException {
    this.root = root;
    PrivateKeyInfo key = readPem(root.resolve(AUTHORITY_KEY_FILE), PrivateKeyInfo.class);
    authority =
        new CertificateAuthority(
            readPem(root.resolve(AUTHORITY_FILE), X509CertificateHolder.class),
            new JcaPEMKeyConverter().getPrivateKey(key));
    adminKey = readOrCreateAdminKey(root);
  }

  public static ApiKey readAdminKey(Path root) throws IOException {
    return new ApiKey(ApiKey.ADMIN_NAME, Files.readString(root.resolve(ADMIN_SECRET_FILE)).strip());
  }

  /** Never replaces an existing authority or admin key, on which running nodes depend. */
  public static SecurityFiles openOrCreate(Path root) throws IOException, GeneralSecurityException {
    Files.createDirectories(root);
    if (Files.notExists(root.resolve(AUTHORITY_FILE))
        && Files.notExists(root.resolve(AUTHORITY_KEY_FILE))) {
      CertificateAuthority authority = CertificateAuthority.generate();
      writePrivateKey(root.resolve(AUTHORITY_KEY_FILE), authority.privateKey());
      Files.writeString(root.resolve(AUTHORITY_FILE), formatPem(authority.certificate()));
    }
    return new SecurityFiles(root);
  }

  public ApiKey getAdminKey() {
    return adminKey;
  }

  /** Creates or renews a node's files, and returns their directory. No follow pattern means all. */
  public Path writeNodeDirectory(
      String cluster, String node, List<String> hosts, Duration validity, String... followPatterns)
      throws IOException, GeneralSecurityException {
    for (String name : List.of(cluster, node)) {
      if (!name.matches("[A-Za-z0-9][\\w.-]{0,63}")) {
        throw new IllegalArgumentException(
            "[" + name + "] must be 1 to 64 letters, digits, ., - and _");
      }
    }
    KeyPair keys = CertificateAuthority.generateKeyPair();
    var certificate =
        authority.issueCertificate(
            cluster, node, hosts, keys.getPublic(), validity, followPatterns);
    Path directory = Files.createDirectories(root.resolve(cluster).resolve(node));
    writePrivateKey(directory.resolve(PRIVATE_KEY_FILE), keys.getPrivate());
    Files.writeString(directory.resolve(CERTIFICATE_FILE), formatPem(certificate));
    if (followPatterns.length > 0) {
      // Whoever runs this cluster's nodes sees the secret that is sent to them.
      readOrCreateAdminKey(root.resolve(cluster));
    }
    Files.writeString(
        directory.resolve(ADMIN_HASH_FILE),
        readAdminKey(getAdminKeyDirectory(cluster)).computeHash() + "\n");
    Files.copy(
        root.resolve(AUTHORITY_FILE),
        directory.resolve(AUTHORITY_FILE),
        StandardCopyOption.REPLACE_EXISTING);
    return directory;
  }

  /**
   * Returns the directory of the secret of a cluster's key {@code admin}: its own, or the shared
   * one.
   */
  public Path getAdminKeyDirectory(String cluster) {
    return Files.exists(root.resolve(cluster).resolve(ADMIN_SECRET_FILE))
        ? root.resolve(cluster)
        : root;
  }

  private static ApiKey readOrCreateAdminKey(Path directory) throws IOException {
    Path file = directory.resolve(ADMIN_SECRET_FILE);
    if (Files.notExists(file)) {
      writeSecret(file, ApiKey.generate(ApiKey.ADMIN_NAME).secret() + "\n");
    }
    return readAdminKey(directory);
  }

  static void writePrivateKey(Path path, PrivateKey key) throws IOException {
    writeSecret(path, formatPem(new PemObject("PRIVATE KEY", key.getEncoded())));
  }

  /** A temporary file is readable only by its owner from the moment that it is created. */
  private static void writeSecret(Path path, String content) throws IOException {
    Path temporary = Files.createTempFile(path.resolveSibling("."), "secret", ".tmp");
    Files.writeString(temporary, content, StandardOpenOption.SYNC);
    Files.move(temporary, path, StandardCopyOption.ATOMIC_MOVE);
  }

  static String formatPem(Object object) throws IOException {
    StringWriter text = new StringWriter();
    try (JcaPEMWriter writer = new JcaPEMWriter(text)) {
      writer.writeObject(object);
    }
    return text.toString();
  }

  private static <T> T readPem(Path path, Class<T> type) throws IOException {
    try (PEMParser parser = new PEMParser(Files.newBufferedReader(path))) {
      Object object = parser.readObject();
      if (!type.isInstance(object)) {
        throw new IOException(path + " does not hold a PEM " + type.getSimpleName());
      }
      return type.cast(object);
    }
  }
}
