package dev.convoy.index.search;

import dev.convoy.index.search.common.WireLists;
import dev.convoy.model.ByteReader;
import dev.convoy.model.ByteWriter;
import dev.convoy.model.proto.IndexInfo;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import tools.jackson.databind.JsonNode;

/**
 * The aliases of each index and stream, which queries on {@code _index} match. The coordinator
 * supplies them, so that every shard uses the same version.
 */
public record IndexAliases(Map<String, List<String>> aliasesByTarget) {
  public static final IndexAliases NONE = new IndexAliases(Map.of());

  /** Returns false if {@code json} holds no query on {@code _index}. */
  public static boolean mayBeQueriedBy(JsonNode json) {
    if (json.isString()) {
      // A query string can escape any character of a field name.
      return json.asString().contains("_index") || json.asString().contains("\\");
    }
    return json.has("_index") || json.valueStream().anyMatch(IndexAliases::mayBeQueriedBy);
  }

  static IndexAliases readFrom(ByteReader input) {
    Map<String, List<String>> aliasesByTarget = new HashMap<>();
    for (int remaining = input.readCount(); remaining > 0; remaining--) {
      aliasesByTarget.put(input.readString(), WireLists.readList(input, ByteReader::readString));
    }
    return new IndexAliases(aliasesByTarget);
  }

  void writeTo(ByteWriter output) {
    output.writeVarLong(aliasesByTarget.size());
    aliasesByTarget.forEach(
        (target, aliases) -> {
          output.writeString(target);
          WireLists.writeList(output, aliases, (alias, _) -> output.writeString(alias));
        });
  }

  public boolean isEmpty() {
    return aliasesByTarget.isEmpty();
  }

  /** Returns the aliases of {@code index} and of its stream. */
  List<String> listAliases(IndexInfo index) {
    if (isEmpty()) {
      return List.of();
    }
    List<String> aliases =
        new ArrayList<>(aliasesByTarget.getOrDefault(index.getName(), List.of()));
    aliases.addAll(aliasesByTarget.getOrDefault(index.getStream(), List.of()));
    return aliases;
  }
}
