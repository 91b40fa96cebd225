package dev.convoy.protocol.controller.settings;

import java.util.LinkedHashMap;
import java.util.Map;

/** Remembers recent results, because the rollovers of all streams repeat the same few merges. */
public final class CachingMappingMerger implements MappingMerger {
  private static final int MAX_RESULTS = 8;

  private final MappingMerger merger;

  /** Least recently used first. */
  private final LinkedHashMap<MergeInput, String> results = new LinkedHashMap<>();

  private record MergeInput(
      String currentJson, String updateJson, boolean dynamic, Map<String, String> settings) {}

  public CachingMappingMerger(MappingMerger merger) {
    this.merger = merger;
  }

  @Override
  public String merge(
      String currentJson, String updateJson, boolean dynamic, Map<String, String> settings) {
    var input = new MergeInput(currentJson, updateJson, dynamic, Map.copyOf(settings));
    String result =
        results.computeIfAbsent(
            input, _ -> merger.merge(currentJson, updateJson, dynamic, settings));
    results.putLast(input, result);
    if (results.size() > MAX_RESULTS) {
      results.pollFirstEntry();
    }
    return result;
  }
}
