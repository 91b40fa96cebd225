package dev.convoy.model;

import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.Base64;
import java.util.HexFormat;
import java.util.UUID;

/**
 * The binary form of a client's document id. Most ids spell random bytes as text, and each crosses
 * eight zone boundaries, so those spellings are stored as the bytes.
 *
 * <p>Format: a varint of the length times four plus the spelling, then the bytes.
 */
public final class PackedId {
  private static final int TEXT = 0;
  private static final int LOWERCASE_HEX = 1;
  private static final int LOWERCASE_UUID = 2;
  private static final int UNPADDED_BASE64_URL = 3;
  private static final int SPELLING_BITS = 2;

  private static final int UUID_LENGTH = 36;
  private static final int UUID_BYTES = 16;

  private static final byte HEX_DIGIT = 1;
  private static final byte BASE64_DIGIT = 2;
  private static final byte[] CHARACTER_CLASSES = classifyCharacters();

  private PackedId() {}

  public static void writeTo(ByteWriter output, String id) {
    int spelling = findSpelling(id);
    byte[] bytes =
        switch (spelling) {
          case LOWERCASE_HEX -> HexFormat.of().parseHex(id);
          case LOWERCASE_UUID -> packUuid(UUID.fromString(id));
          case UNPADDED_BASE64_URL -> Base64.getUrlDecoder().decode(id);
          default -> id.getBytes(StandardCharsets.UTF_8);
        };
    output.writeVarLong((long) bytes.length << SPELLING_BITS | spelling);
    output.writeBytes(bytes, 0, bytes.length);
  }

  public static String readFrom(ByteReader input) {
    int header = input.readVarInt();
    int start = input.skip(header >> SPELLING_BITS);
    int end = input.position();
    byte[] bytes = input.array();
    return switch (header & ((1 << SPELLING_BITS) - 1)) {
      case LOWERCASE_HEX -> HexFormat.of().formatHex(bytes, start, end);
      case LOWERCASE_UUID -> formatUuid(ByteBuffer.wrap(bytes, start, end - start));
      case UNPADDED_BASE64_URL ->
          Base64.getUrlEncoder().encodeToString(Arrays.copyOfRange(bytes, start, end));
      default -> new String(bytes, start, end - start, StandardCharsets.UTF_8);
    };
  }

  public static void skip(ByteReader input) {
    input.skip(input.readVarInt() >> SPELLING_BITS);
  }

  private static int findSpelling(String id) {
    // Any other length leaves spare bits, which decoding would drop.
    int classes =
        (id.length() % 2 == 0 ? HEX_DIGIT : 0) | (id.length() % 4 == 0 ? BASE64_DIGIT : 0);
    long nonHexPositions = 0;
    for (int index = 0; index < id.length(); index++) {
      int characterClasses =
          CHARACTER_CLASSES[Math.min(id.charAt(index), CHARACTER_CLASSES.length - 1)];
      classes &= characterClasses;
      nonHexPositions |= (long) (~characterClasses & HEX_DIGIT) << index;
    }
    if ((classes & HEX_DIGIT) != 0) {
      return LOWERCASE_HEX;
    }
    if (id.length() == UUID_LENGTH
        && nonHexPositions == (1L << 8 | 1L << 13 | 1L << 18 | 1L << 23)
        && id.charAt(8) == '-'
        && id.charAt(13) == '-'
        && id.charAt(18) == '-'
        && id.charAt(23) == '-') {
      return LOWERCASE_UUID;
    }
    return classes != 0 ? UNPADDED_BASE64_URL : TEXT;
  }

  /** A table, because the characters of random ids defeat branch prediction. */
  private static byte[] classifyCharacters() {
    byte[] classes = new byte[128];
    Arrays.fill(classes, 'A', 'Z' + 1, BASE64_DIGIT);
    Arrays.fill(classes, 'a', 'z' + 1, BASE64_DIGIT);
    classes['-'] = BASE64_DIGIT;
    classes['_'] = BASE64_DIGIT;
    Arrays.fill(classes, '0', '9' + 1, (byte) (BASE64_DIGIT | HEX_DIGIT));
    Arrays.fill(classes, 'a', 'f' + 1, (byte) (BASE64_DIGIT | HEX_DIGIT));
    return classes;
  }

  private static byte[] packUuid(UUID uuid) {
    return ByteBuffer.allocate(UUID_BYTES)
        .putLong(uuid.getMostSignificantBits())
        .putLong(uuid.getLeastSignificantBits())
        .array();
  }

  private static String formatUuid(ByteBuffer bytes) {
    if (bytes.remaining() != UUID_BYTES) {
      throw new CorruptDataException("a packed UUID has " + bytes.remaining() + " bytes");
    }
    return new UUID(bytes.getLong(), bytes.getLong()).toString();
  }
}
