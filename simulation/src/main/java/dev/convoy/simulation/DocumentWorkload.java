package dev.convoy.simulation;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import dev.convoy.model.ClusterState;
import dev.convoy.model.DocumentRouting;
import dev.convoy.model.Json;
import dev.convoy.model.ShardId;
import dev.convoy.model.WriteItem;
import dev.convoy.model.format.Capability;
import dev.convoy.model.freeze.FrozenLogs;
import dev.convoy.model.merge.DocumentRecord;
import dev.convoy.model.proto.IndexInfo;
import dev.convoy.model.proto.ShardPlacement;
import dev.convoy.model.proto.StreamInfo;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.node.ObjectNode;

/** Draws client writes. Every value is unique, so a checker can tell which write it came from. */
final class DocumentWorkload {
  private static final int CONTENDED_ID_COUNT = 24;
  private static final List<String> FIELDS = List.of("a", "b", "c");
  private static final int REPLAYED_EVENT_COUNT = 30;

  private final World world;
  private final SplittableRandom random;
  private final VersionedTopic topic;
  private long lastValue;
  private int eventCount;

  DocumentWorkload(World world) {
    this.world = world;
    random = world.scheduler.random;
    topic = new VersionedTopic(world.scheduler.seed);
  }

  /** Returns one to four items for the primary {@code copy}, whose log is {@code log}. */
  List<WriteItem> sampleItems(SimulatedCopy copy, History log) {
    var items = new ArrayList<WriteItem>();
    WriteItem first =
        copy.getIndex().getStream().isEmpty() ? sampleChange(log) : sampleEvent(copy, log);
    if (first != null
        && DocumentRouting.selectShard(copy.getIndex(), requireNonNull(first.id()))
            .equals(copy.shardId)) {
      items.add(first);
    }
    for (int count = random.nextBoolean() ? 1 : random.nextInt(1, 4); items.size() < count; ) {
      ObjectNode source = Json.MAPPER.createObjectNode();
      SimulatedMappings.parseTypes(copy.getIndex()).forEach(source::put);
      log.mapping.forEach(source::put);
      items.add(
          createItem(WriteItem.Type.CREATE, null, WriteItem.UNCONDITIONAL, source.toString()));
    }
    if (copy.getIndex().getStream().isEmpty()
        && Capability.EXTERNAL_VERSIONS.isActive(copy.node.getState().cluster())) {
      WriteItem delivery = topic.sampleDelivery();
      if (DocumentRouting.selectShard(copy.getIndex(), requireNonNull(delivery.id()))
          .equals(copy.shardId)) {
        items.add(delivery);
      }
    }
    if (world.scheduler.sampleBoolean(0.2 / (1 + log.mapping.size() * log.mapping.size()))) {
      mapNextField(copy);
    }
    return items;
  }

  /** Also maps a field of the previous generation, whose tail a new leader may yet fast-forward. */
  private static void mapNextField(SimulatedCopy copy) {
    ClusterState state = copy.node.getState();
    List<Long> uuids =
        state
            .streams()
            .getOrDefault(copy.getIndex().getStream(), StreamInfo.getDefaultInstance())
            .getIndexUuidsList();
    var indices = new ArrayList<>(List.of(copy.getIndex()));
    if (uuids.size() > 1) {
      indices.add(requireNonNull(state.indices().get(uuids.get(uuids.size() - 2))));
    }
    for (IndexInfo index : indices) {
      copy.node.metadata.submitCommand(
          SimulatedMappings.createNextField(index, copy.node.machine.region.name), () -> {});
    }
  }

  private WriteItem sampleChange(History log) {
    // Skewed, so that both leaders of a failover write some ids and only one writes others.
    String id = "document-" + random.nextInt(1 + random.nextInt(CONTENDED_ID_COUNT));
    DocumentRecord current = log.findRecord(id);
    String field = world.scheduler.sampleElement(FIELDS);
    String source = "{\"%s\":%d}".formatted(field, ++lastValue);
    return switch (random.nextInt(9)) {
      case 0 -> createItem(WriteItem.Type.INDEX, id, WriteItem.UNCONDITIONAL, source);
      case 1 -> createItem(WriteItem.Type.CREATE, id, WriteItem.UNCONDITIONAL, source);
      case 2 -> createItem(WriteItem.Type.INDEX, id, current.version() + random.nextInt(2), source);
      case 3, 4 -> createItem(WriteItem.Type.DELETE, id, WriteItem.UNCONDITIONAL, "");
      case 5 ->
          createItem(
              WriteItem.Type.UPDATE,
              id,
              WriteItem.UNCONDITIONAL,
              current.isLive() ? current.source().toStringUtf8() : source);
      default -> createItem(WriteItem.Type.UPDATE, id, WriteItem.UNCONDITIONAL, source);
    };
  }

  /** Returns a new or replayed event that the leader lacks or this shard has, a delete, or null. */
  private @Nullable WriteItem sampleEvent(SimulatedCopy copy, History log) {
    int number =
        random.nextInt(3) == 0 ? ++eventCount : eventCount - random.nextInt(REPLAYED_EVENT_COUNT);
    String id = "replayed-" + number;
    WriteItem create =
        createItem(
            WriteItem.Type.CREATE,
            id,
            WriteItem.UNCONDITIONAL,
            "{\"%s\":%d}".formatted(SimulatedRecord.TIMESTAMP_FIELD, number));
    if (log.findRecord(id).isLive()) {
      return switch (random.nextInt(8)) {
        case 0 -> createItem(WriteItem.Type.DELETE, id, WriteItem.UNCONDITIONAL, "");
        case 1, 2 -> create;
        default -> null;
      };
    }
    return mayHoldEvent(copy, id) ? null : create;
  }

  /** Stands in for a client that knows the leader's logs, so a create needs no checks in flight. */
  private static boolean mayHoldEvent(SimulatedCopy copy, String id) {
    Region region = copy.node.machine.region;
    ClusterState state = region.getState();
    StreamInfo stream = state.streams().get(copy.getIndex().getStream());
    if (stream == null || stream.getIndexUuidsList().getLast() != copy.shardId.indexUuid()) {
      return true;
    }
    for (long uuid : stream.getIndexUuidsList()) {
      ShardId shardId = DocumentRouting.selectShard(requireNonNull(state.indices().get(uuid)), id);
      ShardPlacement placement = requireNonNull(state.shards().get(shardId));
      SimulatedCopy primary = region.findCopy(placement.getPrimary(), shardId);
      SimulatedWriter writer = primary == null ? null : primary.getWriter();
      History log =
          writer == null || writer.term != placement.getTerm() ? null : writer.findWritableLog();
      if (primary != null && log == null && holdsFrozenLog(state, shardId, primary)) {
        log = primary.getApplied();
      }
      // A delete that has not committed may yet be truncated.
      if (primary == null
          || log == null
          || log.findRecord(id).isLive()
          || !log.findRecord(id).equals(primary.getApplied().findRecord(id))) {
        return true;
      }
    }
    return false;
  }

  private static boolean holdsFrozenLog(
      ClusterState state, ShardId shardId, SimulatedCopy primary) {
    IndexInfo index = requireNonNull(state.indices().get(shardId.indexUuid()));
    return FrozenLogs.isFrozen(index)
        && primary.getApplied().getEnd() == FrozenLogs.getLogEnd(index, shardId.shard()).getEnd();
  }

  static WriteItem createItem(
      WriteItem.Type type, @Nullable String id, long condition, String source) {
    byte[] bytes = source.getBytes(UTF_8);
    return new WriteItem(type, id, condition, condition, bytes, 0, bytes.length);
  }
}
