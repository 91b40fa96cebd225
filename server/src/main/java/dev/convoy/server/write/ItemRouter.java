package dev.convoy.server.write;

import dev.convoy.model.ClusterState;
import dev.convoy.model.ConvoyException;
import dev.convoy.model.DocumentRouting;
import dev.convoy.model.Json;
import dev.convoy.model.RetryWindow;
import dev.convoy.model.ShardId;
import dev.convoy.model.WriteItem;
import dev.convoy.model.proto.IndexInfo;
import dev.convoy.model.proto.StreamInfo;
import dev.convoy.protocol.controller.Following;
import dev.convoy.server.http.Privilege;
import dev.convoy.server.http.RestErrors;
import dev.convoy.server.rest.TargetResolver;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;

/** Groups items by shard under one cluster state, and fails those that no shard may take. */
final class ItemRouter {
  /**
   * Items without an id go to one shard in runs of this length. A shard request costs as much as
   * several events, and the random first shard balances the load across requests.
   */
  private static final int RUN_LENGTH = 256;

  private final ClusterState state;
  private final Predicate<String> permittedNames;
  private final Map<String, Target> targetsByName = new HashMap<>();

  ItemRouter(ClusterState state, Predicate<String> permittedNames) {
    this.state = state;
    this.permittedNames = permittedNames;
  }

  ItemRouter withState(ClusterState newState) {
    return new ItemRouter(newState, permittedNames);
  }

  /** Returns the unknown targets, and whether each is to be created. A delete creates nothing. */
  Map<String, Boolean> findMissingTargets(List<BulkItem> items) {
    Map<String, Boolean> names = new HashMap<>();
    for (BulkItem item : items) {
      if (item.getResult() == null) {
        Target target = resolveTarget(item.getTarget());
        if (target.index == null && target.permitted) {
          names.merge(
              item.getTarget(),
              item.getWrite().type() != WriteItem.Type.DELETE,
              Boolean::logicalOr);
        }
      }
    }
    return names;
  }

  /** Returns whether the {@link RetryWindow} of the item's stream has this position. */
  boolean hasGeneration(BulkItem item, int windowPosition) {
    return windowPosition < resolveTarget(item.getTarget()).getGenerations(state).size();
  }

  /**
   * Returns one batch per shard, each with its items in request order.
   *
   * @param windowPosition the generation of the {@link RetryWindow} that a stream's items with an
   *     explicit id go to
   */
  List<ShardBatch> groupByShard(List<BulkItem> items, int windowPosition) {
    Map<ShardId, ShardBatch> batches = new HashMap<>();
    for (BulkItem item : items) {
      if (item.getResult() != null) {
        continue;
      }
      try {
        Target target = resolveTarget(item.getTarget());
        IndexInfo writeIndex = checkWritable(target, item);
        IndexInfo index =
            target.stream != null && item.getWrite().id() != null
                ? target.getGenerations(state).get(windowPosition)
                : writeIndex;
        ShardBatch batch =
            batches.computeIfAbsent(
                selectShard(target, index, item.getWrite().id()),
                shardId -> new ShardBatch(shardId, index));
        batch.items.add(item);
        item.setBatch(batch);
      } catch (ConvoyException refusal) {
        item.fail(refusal);
      }
    }
    return new ArrayList<>(batches.values());
  }

  private Target resolveTarget(String name) {
    Target target = targetsByName.get(name);
    if (target == null) {
      StreamInfo stream = state.streams().get(name);
      IndexInfo index =
          stream == null
              ? state.indicesByName().get(name)
              : TargetResolver.getWriteIndex(state, stream);
      String accessName = index == null ? name : ClusterState.getAccessName(index);
      target = new Target(index, stream, permittedNames.test(accessName));
      targetsByName.put(name, target);
    }
    return target;
  }

  private IndexInfo checkWritable(Target target, BulkItem item) {
    if (!target.permitted) {
      throw RestErrors.createAccessError(Privilege.WRITE, item.getTarget());
    }
    IndexInfo index = target.index;
    if (index == null) {
      throw ConvoyException.indexNotFound(item.getTarget());
    }
    if (Following.isReadOnly(state.cluster(), index)) {
      throw Following.createWriteError(state.cluster(), item.getTarget());
    }
    WriteItem write = item.getWrite();
    if (target.stream != null) {
      if (write.type() != WriteItem.Type.CREATE) {
        throw ConvoyException.illegalArgument(
            "only write ops with an op_type of create are allowed in data streams");
      }
    } else if (!index.getStream().isEmpty() && canAppend(write)) {
      throw ConvoyException.illegalArgument(
          "a backing index takes no request that can add a document; write to the stream [%s]"
              .formatted(index.getStream()));
    }
    return index;
  }

  private static boolean canAppend(WriteItem write) {
    return switch (write.type()) {
      case CREATE -> true;
      case INDEX -> write.ifSeqNo() == WriteItem.UNCONDITIONAL;
      case UPDATE -> isUpsert(write);
      case DELETE -> false;
    };
  }

  private static boolean isUpsert(WriteItem write) {
    try {
      JsonNode body =
          Json.MAPPER.readTree(write.buffer(), write.sourceOffset(), write.sourceLength());
      return body.hasNonNull("upsert") || body.path("doc_as_upsert").asBoolean(false);
    } catch (JacksonException malformed) {
      throw RestErrors.translate(malformed);
    }
  }

  private static ShardId selectShard(Target target, IndexInfo index, @Nullable String id) {
    if (id != null) {
      return DocumentRouting.selectShard(index, id);
    }
    int run = target.firstRun + target.generatedIdCount++ / RUN_LENGTH;
    return new ShardId(index.getUuid(), Math.floorMod(run, index.getShardCount()));
  }

  private static final class Target {
    final @Nullable IndexInfo index;
    final @Nullable StreamInfo stream;
    final boolean permitted;
    final int firstRun = ThreadLocalRandom.current().nextInt();
    int generatedIdCount;
    private @Nullable List<IndexInfo> generations;

    Target(@Nullable IndexInfo index, @Nullable StreamInfo stream, boolean permitted) {
      this.index = index;
      this.stream = stream;
      this.permitted = permitted;
    }

    List<IndexInfo> getGenerations(ClusterState state) {
      if (generations == null) {
        generations = new ArrayList<>();
        if (stream != null && index != null) {
          generations.addAll(RetryWindow.listWindow(state, index));
          generations.add(index);
        }
      }
      return generations;
    }
  }

  long getEpoch() {
    return state.cluster().getEpoch();
  }
}
