package dev.convoy.model;

import java.security.DigestException;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.HexFormat;

/** SHA-256 without the checked exception. */
public final class Sha256 {
  public static final int HASH_BYTES = 32;

  private static final ThreadLocal<MessageDigest> DIGEST =
      ThreadLocal.withInitial(Sha256::createDigest);

  private Sha256() {}

  public static byte[] computeHash(byte[] content) {
    return DIGEST.get().digest(content);
  }

  /** Overwrites {@code hash} with that of the first {@code length} bytes of {@code content}. */
  public static void computeHash(byte[] content, int length, byte[] hash) {
    MessageDigest digest = DIGEST.get();
    digest.update(content, 0, length);
    try {
      digest.digest(hash, 0, HASH_BYTES);
    } catch (DigestException e) {
      throw new IllegalStateException("a hash has " + HASH_BYTES + " bytes", e);
    }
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
