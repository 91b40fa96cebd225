package dev.convoy.model;

/** Bounds the heap of a JSON tree before it is parsed. It can be 30 times the text. */
public final class JsonTreeSize {
  private static final int MAX_UNSCANNED_BYTES = 1024;
  private static final int MAX_EXPANSION = 32;
  private static final int CONTAINER_BYTES = 128;
  private static final int ENTRY_BYTES = 56;

  private JsonTreeSize() {}

  /** Counts punctuation inside strings too, which can only raise the estimate. */
  public static long estimateBytes(byte[] json) {
    long maxBytes = (long) MAX_EXPANSION * json.length;
    if (json.length <= MAX_UNSCANNED_BYTES) {
      return maxBytes;
    }
    long treeBytes = 2L * json.length;
    for (byte symbol : json) {
      treeBytes +=
          switch (symbol) {
            case '{', '[' -> CONTAINER_BYTES;
            case ',', ':' -> ENTRY_BYTES;
            default -> 0;
          };
    }
    return Math.min(treeBytes, maxBytes);
  }
}
