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
    boolean isHex = id.length() % 2 == 0;
    boolean isUuid = id.length() == UUID_LENGTH;
    // Any other length leaves spare bits, which decoding would drop.
    boolean isBase64 = id.length() % 4 == 0;
    for (int index = 0; index < id.length(); index++) {
      char character = id.charAt(index);
      boolean isDigit = character >= '0' && character <= '9';
      boolean isHexDigit = isDigit || (character >= 'a' && character <= 'f');
      boolean isLetter = (character | 0x20) >= 'a' && (character | 0x20) <= 'z';
      isHex &= isHexDigit;
      boolean isSeparator = index == 8 || index == 13 || index == 18 || index == 23;
      isUuid &= isSeparator ? character == '-' : isHexDigit;
      isBase64 &= isDigit || isLetter || character == '-' || character == '_';
    }
    if (isHex || isUuid) {
      return isHex ? LOWERCASE_HEX : LOWERCASE_UUID;
    }
    return isBase64 ? UNPADDED_BASE64_URL : TEXT;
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
