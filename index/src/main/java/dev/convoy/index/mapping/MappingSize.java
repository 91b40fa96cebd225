package dev.convoy.index.mapping;

import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.Set;
import tools.jackson.databind.JsonNode;

/** Estimates the heap of the parts of a parsed mapping. */
final class MappingSize {
  /** The entries of a field or an object in a mapping's table of names and its lists. */
  static final int NAME_ENTRY_BYTES = 56;

  /** A {@link MappedField} with its name and its entry in the interner. */
  private static final int FIELD_BYTES = 240;

  private static final int FORMAT_BYTES_PER_CHARACTER = 64;
  private static final int CONTAINER_BYTES = 160;
  private static final int TREE_ENTRY_BYTES = 48;

  private MappingSize() {}

  static long estimateFieldBytes(MappedField field) {
    boolean hasOwnFormat =
        !field.dateFormat().equals(DateFormat.DEFAULT)
            && !field.dateFormat().equals(DateFormat.DEFAULT_NANOS);
    return FIELD_BYTES
        + (long) field.name().length()
        + (hasOwnFormat
            ? (long) FORMAT_BYTES_PER_CHARACTER * field.dateFormat().getPattern().length()
            : 0);
  }

  /** Counts a leaf definition that several fields share once. */
  static long estimateTreeBytes(JsonNode root) {
    return estimateNodeBytes(root, Collections.newSetFromMap(new IdentityHashMap<>()));
  }

  private static long estimateNodeBytes(JsonNode node, Set<JsonNode> visitedDefinitions) {
    if (!node.isContainer()) {
      return (long) TREE_ENTRY_BYTES + (node.isString() ? node.stringValue().length() : 0);
    }
    if (node.has("type") && !visitedDefinitions.add(node)) {
      return 0;
    }
    long byteCount = CONTAINER_BYTES;
    for (String name : node.propertyNames()) {
      byteCount += name.length();
    }
    for (JsonNode child : node) {
      byteCount += TREE_ENTRY_BYTES + estimateNodeBytes(child, visitedDefinitions);
    }
    return byteCount;
  }
}
