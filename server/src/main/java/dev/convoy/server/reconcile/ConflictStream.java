package dev.convoy.server.reconcile;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import dev.convoy.index.mapping.Mapping;
import dev.convoy.model.Branch;
import dev.convoy.model.ClusterState;
import dev.convoy.model.ConvoyException;
import dev.convoy.model.ErrorCode;
import dev.convoy.model.Json;
import dev.convoy.model.Origin;
import dev.convoy.model.ShardId;
import dev.convoy.model.WriteItem;
import dev.convoy.model.WriteResult;
import dev.convoy.model.merge.DocumentRecord;
import dev.convoy.model.merge.IdPage;
import dev.convoy.model.merge.RecordSnapshot;
import dev.convoy.model.merge.ShardContents;
import dev.convoy.model.proto.Command;
import dev.convoy.model.proto.IndexInfo;
import dev.convoy.model.proto.Resource;
import dev.convoy.model.proto.Rollover;
import dev.convoy.model.proto.ShardPlacement;
import dev.convoy.model.proto.StreamInfo;
import dev.convoy.protocol.controller.catalog.ConflictStreamName;
import dev.convoy.protocol.merge.Conflict;
import dev.convoy.protocol.write.BulkItem;
import dev.convoy.server.metadata.client.MetadataService;
import dev.convoy.server.monitor.MonitorRegistry;
import dev.convoy.server.write.WriteCoordinator;
import dev.convoy.server.write.WriteOptions;
import java.io.IOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.LongAdder;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import tools.jackson.databind.node.ObjectNode;

/** Writes conflicts to a searchable data stream, which replicates like any other. */
final class ConflictStream {
  private static final String NAME = ConflictStreamName.NAME;

  /** Keeps an entry, with its escaped source, below the limit on a document's size. */
  private static final int MAX_PART_CHARS = 4 << 20;

  private static final int PAGE_BYTES = 64 << 10;

  /**
   * Shard, epoch, sequence number, incarnation, key and part. The first release had no incarnation
   * or key.
   */
  private static final Pattern ENTRY_ID =
      Pattern.compile(
          "(\\p{XDigit}{16}-\\d{1,9})-(\\d{1,18})-(\\d{1,18})(?:-(\\d{1,18})-\\p{XDigit}+)?-\\d+");

  private final MetadataService metadata;
  private final WriteCoordinator coordinator;
  private final LongAdder conflictCount = new LongAdder();

  ConflictStream(MetadataService metadata, WriteCoordinator coordinator, MonitorRegistry monitor) {
    this.metadata = metadata;
    this.coordinator = coordinator;
    monitor.addCounter("convoy.merge.conflicts", conflictCount::sum);
  }

  static List<ShardPlacement> listShards(ClusterState state) {
    var shards = new ArrayList<ShardPlacement>();
    for (long uuid :
        state.streams().getOrDefault(NAME, StreamInfo.getDefaultInstance()).getIndexUuidsList()) {
      for (int shard = 0;
          shard < requireNonNull(state.indices().get(uuid)).getShardCount();
          shard++) {
        shards.add(requireNonNull(state.shards().get(new ShardId(uuid, shard))));
      }
    }
    return shards;
  }

  /** Returns the entries below {@code end}, without sources. The key of each is its document id. */
  static List<Conflict> readEntries(ShardContents contents, long end) throws IOException {
    var entries = new ArrayList<Conflict>();
    try (RecordSnapshot snapshot = contents.acquireRecords()) {
      for (long seqNo = 0; seqNo < end; ) {
        IdPage page = snapshot.listIds(seqNo, PAGE_BYTES);
        for (String id : page.idsBySeqNo().values()) {
          Matcher parts = ENTRY_ID.matcher(id);
          DocumentRecord record = snapshot.findRecord(id);
          if (parts.matches() && record.isLive()) {
            entries.add(parseEntry(parts, record));
          }
        }
        seqNo = page.end();
      }
    }
    return entries;
  }

  /** Deletes results of {@link #readEntries} from their backing index. */
  void deleteEntries(IndexInfo index, List<Conflict> entries) {
    writeItems(
        entries.stream()
            .map(
                entry ->
                    createItem(index.getName(), WriteItem.Type.DELETE, entry.key(), new byte[0]))
            .toList());
  }

  /** Returns once the conflicts are committed. Recording a conflict again changes nothing. */
  void recordConflicts(List<Conflict> found) {
    ClusterState state = metadata.getState();
    // Two leaders' entries of one conflict differ only in the time at which each found it.
    List<Conflict> conflicts =
        found.stream()
            .filter(conflict -> !getIndex(state, conflict).getStream().equals(NAME))
            .toList();
    if (conflicts.isEmpty()) {
      return;
    }
    if (state.findResource(Resource.Kind.INDEX_TEMPLATE, NAME) == null) {
      metadata
          .submit(Command.newBuilder().setPutResource(ConflictStreamName.DEFAULT_TEMPLATE).build())
          .join();
    }
    var items = new ArrayList<BulkItem>();
    conflicts.forEach(conflict -> addEntries(state, conflict, items));
    try {
      writeItems(items);
    } catch (ConvoyException refusal) {
      if (refusal.isInvalidRequest()) {
        restoreBuiltInMapping();
      }
      throw refusal;
    }
    conflictCount.add(conflicts.size());
  }

  /**
   * Rolls over a write index whose mapping a user has changed, or an earlier release took from a
   * user's template. The next attempt of the merge writes to the new one.
   */
  private void restoreBuiltInMapping() {
    ClusterState state = metadata.getState();
    StreamInfo stream = state.streams().get(NAME);
    if (stream == null) {
      return;
    }
    IndexInfo writeIndex =
        requireNonNull(state.indices().get(stream.getIndexUuidsList().getLast()));
    String builtInJson =
        Json.MAPPER
            .readTree(ConflictStreamName.DEFAULT_TEMPLATE.getJson())
            .at("/template/mappings")
            .toString();
    if (!Mapping.parse(writeIndex.getMappingJson())
        .toJson()
        .equals(Mapping.parse(builtInJson).toJson())) {
      var rollover =
          Rollover.newBuilder()
              .setStream(NAME)
              .setExpectedWriteIndex(writeIndex.getUuid())
              .setForRecovery(true);
      metadata.submit(Command.newBuilder().setRollover(rollover).build()).join();
    }
  }

  /** Writes like a client. Throws any failure but a version conflict. */
  private void writeItems(List<BulkItem> items) {
    coordinator.write(items, new WriteOptions(Blocking.REQUEST_TIMEOUT, false, _ -> true)).join();
    for (BulkItem item : items) {
      if (item.getResult() instanceof WriteResult.Failure(var error)
          && !error.hasCode(ErrorCode.VERSION_CONFLICT)) {
        throw error;
      }
    }
  }

  private static Conflict parseEntry(Matcher id, DocumentRecord entry) {
    var branch =
        new Branch(
            Long.parseLong(id.group(2)),
            Long.parseLong(Objects.requireNonNullElse(id.group(4), "0")));
    String documentId = Json.MAPPER.readTree(entry.source().toByteArray()).path("id").asString("");
    return new Conflict(
        ShardId.parse(id.group(1)),
        documentId,
        new Origin(branch, Long.parseLong(id.group(3))),
        entry.id(),
        ByteString.EMPTY,
        "");
  }

  /** Returns the index under whose name users know the document. */
  private static IndexInfo getIndex(ClusterState state, Conflict conflict) {
    IndexInfo index =
        state
            .indices()
            .getOrDefault(conflict.shardId().indexUuid(), IndexInfo.getDefaultInstance());
    return state.indices().getOrDefault(index.getMergedInto(), index);
  }

  /** A merge waits for its entries, so they must not wait for the merge. */
  private static BulkItem createItem(String target, WriteItem.Type type, String id, byte[] source) {
    return new BulkItem(
        target,
        new WriteItem(
                type,
                id,
                WriteItem.UNCONDITIONAL,
                WriteItem.UNCONDITIONAL,
                source,
                0,
                source.length)
            .allowIncomplete());
  }

  /** Returns at least one part, and splits no surrogate pair. */
  static List<String> splitSource(String source) {
    var parts = new ArrayList<String>();
    int start = 0;
    while (source.length() - start > MAX_PART_CHARS) {
      int end = start + MAX_PART_CHARS;
      end -= Character.isLowSurrogate(source.charAt(end)) ? 1 : 0;
      parts.add(source.substring(start, end));
      start = end;
    }
    parts.add(source.substring(start));
    return parts;
  }

  private static void addEntries(ClusterState state, Conflict conflict, List<BulkItem> items) {
    String source = conflict.source().toStringUtf8();
    Origin version = conflict.version();
    ObjectNode entry =
        Json.MAPPER
            .createObjectNode()
            .put("@timestamp", Instant.now().toString())
            .put("index", getIndex(state, conflict).getName())
            .put("id", conflict.documentId())
            .put("action", source.isEmpty() ? "delete" : "index")
            .put("reason", conflict.reason());
    List<String> parts = splitSource(source);
    for (int part = 0; part < parts.size(); part++) {
      entry.put("part", part);
      entry.put("source", parts.get(part));
      byte[] json = Json.MAPPER.writeValueAsBytes(entry);
      String id =
          Stream.of(
                  conflict.shardId(),
                  version.branch().epoch(),
                  version.seqNo(),
                  version.branch().incarnation(),
                  conflict.key(),
                  part)
              .map(String::valueOf)
              .collect(Collectors.joining("-"));
      items.add(createItem(NAME, WriteItem.Type.CREATE, id, json));
    }
  }
}
