package dev.convoy.protocol.controller.settings;

import java.util.Map;

/** Validates and merges mappings. The index module implements it. */
@FunctionalInterface
public interface MappingMerger {
  /**
   * Returns the canonical JSON of {@code updateJson} merged into {@code currentJson}, or throws a
   * {@code ConvoyException}. Either may be empty. If {@code currentJson} is, the result may be one
   * layer of a template, whose references to other layers are not checked.
   *
   * @param dynamic keep a field's existing definition instead of failing on a conflict
   * @param settings the index settings that limit the result
   */
  String merge(
      String currentJson, String updateJson, boolean dynamic, Map<String, String> settings);
}
