package dev.convoy.server.reconcile;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.convoy.model.ClusterState;
import dev.convoy.model.Json;
import dev.convoy.model.WriteItem;
import dev.convoy.model.proto.Command;
import dev.convoy.model.proto.IndexInfo;
import dev.convoy.model.proto.Resource;
import dev.convoy.server.write.BulkItem;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import tools.jackson.databind.node.ObjectNode;

/** Writes conflicts to a searchable data stream, which replicates like any other. */
final class ConflictStream {
  private static final String NAME = "convoy-conflicts";

  /** Keeps an entry, with its escaped source, below the limit on a document's size. */
  private static final int MAX_PART_CHARS = 4 << 20;

  private static final String TEMPLATE =
      """
      {"index_patterns": ["convoy-conflicts"], "priority": 1000000, "data_stream": {},
       "template": {"mappings": {"properties": {
         "@timestamp": {"type": "date"}, "index": {"type": "keyword"}, "id": {"type": "keyword"},
         "action": {"type": "keyword"}, "reason": {"type": "text"}, "part": {"type": "integer"},
         "source": {"type": "text"}}}}}
      """;

  private ConflictStream() {}

  /** Returns once the conflicts are committed. Recording a conflict again changes nothing. */
  static void recordConflicts(NodeServices node, List<Conflict> conflicts) {
    if (conflicts.isEmpty()) {
      return;
    }
    ClusterState state = node.metadata().getState();
    if (state.findResource(Resource.Kind.INDEX_TEMPLATE, NAME) == null) {
      var template =
          Resource.newBuilder()
              .setKind(Resource.Kind.INDEX_TEMPLATE)
              .setName(NAME)
              .setJson(TEMPLATE);
      node.submitCommand(Command.newBuilder().setPutResource(template));
    }
    var items = new ArrayList<BulkItem>();
    conflicts.forEach(conflict -> addEntries(state, conflict, items));
    node.writeItems(items);
  }

  private static void addEntries(ClusterState state, Conflict conflict, List<BulkItem> items) {
    String source = new String(conflict.source(), UTF_8);
    IndexInfo index =
        state
            .indices()
            .getOrDefault(conflict.shardId().indexUuid(), IndexInfo.getDefaultInstance());
    ObjectNode entry =
        Json.MAPPER
            .createObjectNode()
            .put("@timestamp", Instant.now().toString())
            .put("index", index.getName())
            .put("id", conflict.documentId())
            .put("action", source.isEmpty() ? "delete" : "index")
            .put("reason", conflict.reason());
    for (int part = 0; part <= source.length() / MAX_PART_CHARS; part++) {
      int start = part * MAX_PART_CHARS;
      entry.put("part", part);
      entry.put(
          "source", source.substring(start, Math.min(source.length(), start + MAX_PART_CHARS)));
      byte[] json = Json.MAPPER.writeValueAsBytes(entry);
      String id = conflict.shardId() + "-" + conflict.key() + "-" + part;
      items.add(
          new BulkItem(
              NAME,
              new WriteItem(
                  WriteItem.Type.CREATE,
                  id,
                  WriteItem.UNCONDITIONAL,
                  WriteItem.UNCONDITIONAL,
                  json,
                  0,
                  json.length)));
    }
  }
}
