package dev.convoy.server.security;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.convoy.model.Sha256;
import java.security.MessageDigest;
import java.security.SecureRandom;
import java.util.Base64;
import java.util.HexFormat;
import org.jspecify.annotations.Nullable;

/**
 * A name and a secret, presented with the {@code ApiKey} or the {@code Basic} scheme. Secrets are
 * always generated, so a fast hash protects them and no request waits for key derivation.
 */
public record ApiKey(String name, String secret) {
  /** The key whose hash is in each node's security directory instead of the catalog. */
  public static final String ADMIN_NAME = "admin";

  private static final int SECRET_BYTES = 24;
  private static final SecureRandom SECRET_GENERATOR = new SecureRandom();

  public static ApiKey generate(String name) {
    byte[] secret = new byte[SECRET_BYTES];
    SECRET_GENERATOR.nextBytes(secret);
    return new ApiKey(name, HexFormat.of().formatHex(secret));
  }

  /** Returns null if the header has another scheme or is malformed. */
  static @Nullable ApiKey parseAuthorizationHeader(String header) {
    String[] parts = header.strip().split(" ", 2);
    if (parts.length != 2
        || !(parts[0].equalsIgnoreCase("ApiKey") || parts[0].equalsIgnoreCase("Basic"))) {
      return null;
    }
    try {
      String[] fields =
          new String(Base64.getDecoder().decode(parts[1].strip()), UTF_8).split(":", 2);
      return fields.length == 2 ? new ApiKey(fields[0], fields[1]) : null;
    } catch (IllegalArgumentException invalidBase64) {
      return null;
    }
  }

  /** Returns the text that follows the scheme in an Authorization header. */
  public String encode() {
    return Base64.getEncoder().encodeToString((name + ":" + secret).getBytes(UTF_8));
  }

  public String computeHash() {
    return Sha256.computeHex(secret.getBytes(UTF_8));
  }

  boolean matchesHash(String hash) {
    return MessageDigest.isEqual(computeHash().getBytes(UTF_8), hash.getBytes(UTF_8));
  }

  @Override
  public String toString() {
    return name;
  }
}
