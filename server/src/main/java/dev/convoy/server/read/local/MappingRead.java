package dev.convoy.server.read.local;

import dev.convoy.index.search.FieldResolver;
import dev.convoy.index.search.common.SearchBudget;
import dev.convoy.model.ByteReader;
import dev.convoy.model.ByteWriter;
import dev.convoy.transport.Action;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BinaryOperator;

/**
 * Reads the mappings of pinned snapshots, which later changes of the catalog do not affect. A
 * node's result has the JSON of each distinct mapping, with the last name of an index that has it.
 */
public record MappingRead() implements ShardRead<Map<String, String>> {
  private static final BinaryOperator<String> LAST_NAME =
      BinaryOperator.maxBy(Comparator.<String>naturalOrder());

  /** Returns the distinct mappings of all nodes, with those of the newest generations first. */
  public static List<String> listNewestFirst(List<Map<String, String>> results) {
    Map<String, String> namesByMapping = new HashMap<>();
    results.forEach(
        result -> result.forEach((json, name) -> namesByMapping.merge(json, name, LAST_NAME)));
    return namesByMapping.entrySet().stream()
        .sorted(Map.Entry.<String, String>comparingByValue().thenComparing(Map.Entry::getKey))
        .map(Map.Entry::getKey)
        .toList()
        .reversed();
  }

  @Override
  public Action getAction() {
    return Action.PINNED_MAPPINGS;
  }

  @Override
  public void writeTo(ByteWriter output) {}

  @Override
  public Map<String, String> execute(ShardBatches shards, SearchBudget budget) {
    Map<String, String> namesByMapping = new HashMap<>();
    do {
      for (OpenShard shard : shards.getBatch()) {
        String json = FieldResolver.getSearchMapping(shard.index(), shard.getSnapshot()).toJson();
        namesByMapping.merge(json, shard.index().getName(), LAST_NAME);
      }
    } while (shards.openNextBatch());
    return namesByMapping;
  }

  @Override
  public void writeResult(Map<String, String> result, ByteWriter output) {
    output.writeVarLong(result.size());
    result.forEach(
        (json, name) -> {
          output.writeString(json);
          output.writeString(name);
        });
  }

  @Override
  public Map<String, String> readResult(ByteReader input) {
    Map<String, String> namesByMapping = new HashMap<>();
    for (int remaining = input.readCount(); remaining > 0; remaining--) {
      namesByMapping.put(input.readString(), input.readString());
    }
    return namesByMapping;
  }
}
