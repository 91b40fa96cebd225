package dev.convoy.index.document;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import java.util.Arrays;

/**
 * Deduplicates dictionary entries across shards. Shards mostly define the same ones, and a shard
 * that gets one event at a time would otherwise miss the CPU cache on each of its private copies.
 */
final class SharedText {
  private static final Cache<Integer, byte[]> TEXTS_BY_HASH =
      Caffeine.newBuilder().executor(Runnable::run).weakValues().build();

  private SharedText() {}

  /** Returns an array equal to {@code text}. Neither may be modified. */
  static byte[] internText(byte[] text) {
    byte[] shared = TEXTS_BY_HASH.get(Arrays.hashCode(text), _ -> text);
    return Arrays.equals(shared, text) ? shared : text;
  }
}
