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
    String text = header.strip();
    String scheme = text.substring(0, Math.max(0, text.indexOf(' ')));
    if (!scheme.equalsIgnoreCase("ApiKey") && !scheme.equalsIgnoreCase("Basic")) {
      return null;
    }
    try {
      String credentials =
          new String(Base64.getDecoder().decode(text.substring(scheme.length()).strip()), UTF_8);
      int colon = credentials.indexOf(':');
      return colon < 0
          ? null
          : new ApiKey(credentials.substring(0, colon), credentials.substring(colon + 1));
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
