package dev.convoy.index.mapping;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import java.util.function.Function;

/**
 * Holds one instance per mapping for as long as anything uses it, and the most used ones beyond
 * that. Thousands of backing indices, and all concurrent searches of them, share the instance.
 */
public final class MappingCache {
  private static final long MAX_RETAINED_BYTES = 32 << 20;

  private static final Cache<String, Mapping> REACHABLE =
      Caffeine.newBuilder().executor(Runnable::run).weakValues().build();

  private static final Cache<String, Mapping> RETAINED =
      Caffeine.newBuilder()
          .executor(Runnable::run)
          .maximumWeight(MAX_RETAINED_BYTES)
          .<String, Mapping>weigher(
              (json, mapping) ->
                  Math.clamp(json.length() + mapping.estimateHeapBytes(), 0, Integer.MAX_VALUE))
          .build();

  private MappingCache() {}

  /** Lowers the limit of the retained mappings for a heap of under 1 GiB. */
  public static void configureCache(long heapBytes) {
    RETAINED
        .policy()
        .eviction()
        .orElseThrow()
        .setMaximum(Math.min(MAX_RETAINED_BYTES, heapBytes / 32));
  }

  static Mapping getOrParse(String json, Function<String, Mapping> parser) {
    return RETAINED.get(json, key -> REACHABLE.get(key, parser));
  }
}
