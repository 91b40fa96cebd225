package dev.convoy.model;

import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.HexFormat;

/** SHA-256 without the checked exception. */
public final class Sha256 {
  private static final ThreadLocal<MessageDigest> DIGEST =
      ThreadLocal.withInitial(Sha256::createDigest);

  private Sha256() {}

  public static byte[] computeHash(byte[] content) {
    return DIGEST.get().digest(content);
  }

  public static String computeHex(byte[] content) {
    return HexFormat.of().formatHex(computeHash(content));
  }

  public static MessageDigest createDigest() {
    try {
      return MessageDigest.getInstance("SHA-256");
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException("every Java platform provides SHA-256", e);
    }
  }
}
