package dev.convoy.protocol.write;

import static java.util.Objects.requireNonNull;

import dev.convoy.model.ClusterState;
import dev.convoy.model.ConvoyException;
import dev.convoy.model.DocumentRouting;
import dev.convoy.model.ErrorCode;
import dev.convoy.model.Json;
import dev.convoy.model.ShardId;
import dev.convoy.model.WriteErrors;
import dev.convoy.model.WriteItem;
import dev.convoy.model.proto.IndexInfo;
import dev.convoy.model.proto.Resource;
import dev.convoy.model.proto.StreamInfo;
import dev.convoy.protocol.controller.catalog.Aliases;
import dev.convoy.protocol.controller.catalog.BackingIndexNames;
import dev.convoy.protocol.controller.following.Following;
import dev.convoy.protocol.controller.leadership.Leadership;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;

/** What a name in a write request refers to under one cluster state, and which writes it takes. */
final class WriteTarget {
  /**
   * Items without an id go to one shard in runs of this length. A request to a further primary
   * costs as much as hundreds of events, and the random first shard balances the load across
   * requests.
   */
  private static final int RUN_LENGTH = 1_024;

  final @Nullable StreamInfo stream;

  private final ClusterState state;
  private final String name;
  private final WriteAccess access;
  private final @Nullable String aliasMember;
  private final boolean mayAdd;
  private final boolean mayChange;
  private final @Nullable IndexInfo index;
  private int generatedIdCount;
  private int firstShard;

  WriteTarget(ClusterState state, String name, WriteAccess access) {
    this.state = state;
    this.name = name;
    this.stream = state.streams().get(name);
    this.index =
        stream == null
            ? state.indicesByName().get(name)
            : state.indices().get(stream.getIndexUuids(stream.getIndexUuidsCount() - 1));
    String accessName = index == null ? name : ClusterState.getAccessName(index);
    this.access = access;
    this.aliasMember = index == null ? Aliases.findWriteTarget(state, name) : null;
    this.mayChange = access.permitsWrite(accessName, false);
    this.mayAdd = mayChange || access.permitsWrite(accessName, true);
  }

  boolean isMissing() {
    return index == null && !isAlias();
  }

  /**
   * Returns whether {@code write} creates this missing target. A delete never does. While a former
   * leader may have the index, only a write that can add a document to a new one does.
   */
  boolean shouldBeCreated(WriteItem write) {
    // A follower's refusal to create a plain index makes it forward the item.
    if (OutstandingTails.awaitsFormerLeader(state.cluster())
        && (!BackingIndexNames.parseStreamName(name).equals(name)
            || (Leadership.isLeader(state.cluster()) && !canAppend(write)))) {
      return false;
    }
    return write.type() != WriteItem.Type.DELETE;
  }

  boolean isPermitted(WriteItem write) {
    return write.onlyAdds() ? mayAdd : mayChange;
  }

  /**
   * Points {@code item} at the member that takes this alias's writes, or throws the item's error.
   * It needs the privilege on both names. {@link #getWritableIndex} refuses an item that stays
   * unchanged.
   */
  void resolveAlias(BulkItem item) {
    if (aliasMember == null || !isPermitted(item.getWrite())) {
      return;
    }
    if (!access.permitsWrite(aliasMember, item.getWrite().onlyAdds())) {
      throw access.isForwarded()
          ? ConvoyException.shardUnavailable(
              "the follower does not know the write index of alias [" + name + "] yet")
          : new ConvoyException(
              ErrorCode.ACCESS_DENIED,
              "the credential lacks the [write] privilege on the write index of alias ["
                  + name
                  + "]");
    }
    if (!isMirroredAlias()) {
      item.resolveAlias(aliasMember);
    }
  }

  private ConvoyException createAliasError() {
    if (isMirroredAlias()) {
      return Following.createWriteError(state.cluster(), name);
    }
    return aliasMember != null
        ? ConvoyException.shardUnavailable("alias [" + name + "] changed during the request")
        : ConvoyException.illegalArgument(
            "no write index is defined for alias ["
                + name
                + "]; set [is_write_index] on one of its members");
  }

  private boolean isMirroredAlias() {
    Resource alias = state.findResource(Resource.Kind.ALIAS, name);
    return alias != null && alias.getFollowed() && !Leadership.isLeader(state.cluster());
  }

  /** Returns the index that takes {@code write}, or throws the item's error. */
  IndexInfo getWritableIndex(WriteItem write) {
    if (!isPermitted(write)) {
      throw new ConvoyException(
          ErrorCode.ACCESS_DENIED, "the credential lacks the [write] privilege on [" + name + "]");
    }
    if (isMissing()
        && !write.allowsIncomplete()
        && OutstandingTails.awaitsFormerLeader(state.cluster())) {
      // The former leader may have the index, and a 404 would leave no tombstone.
      throw WriteErrors.createOutstandingTailError(name);
    }
    if (index == null) {
      throw isAlias() ? createAliasError() : ConvoyException.indexNotFound(name);
    }
    if (Following.isReadOnly(state.cluster(), index)) {
      throw Following.createWriteError(state.cluster(), name);
    }
    if (stream != null) {
      if (write.type() != WriteItem.Type.CREATE) {
        throw ConvoyException.illegalArgument(
            "only write ops with an op_type of create are allowed in data streams");
      }
    } else if (!index.getStream().isEmpty() && canAppend(write)) {
      throw ConvoyException.illegalArgument(
          "a backing index takes no request that can add a document; write to the stream [%s]"
              .formatted(index.getStream()));
    } else if (!index.getStream().isEmpty() && write.externalVersion() != null) {
      throw ConvoyException.illegalArgument("a backing index takes no external [version]");
    }
    return index;
  }

  /** {@code selectFirstShard} is called once, for the first item without an id. */
  ShardId selectShard(@Nullable String id, ToIntFunction<IndexInfo> selectFirstShard) {
    IndexInfo writeIndex = requireNonNull(index);
    if (id != null) {
      return DocumentRouting.selectShard(writeIndex, id);
    }
    if (generatedIdCount == 0) {
      firstShard = selectFirstShard.applyAsInt(writeIndex);
    }
    int run = firstShard + generatedIdCount++ / RUN_LENGTH;
    return new ShardId(writeIndex.getUuid(), Math.floorMod(run, writeIndex.getShardCount()));
  }

  private boolean isAlias() {
    return state.findResource(Resource.Kind.ALIAS, name) != null;
  }

  private static boolean canAppend(WriteItem write) {
    return switch (write.type()) {
      case CREATE -> true;
      case INDEX -> write.ifSeqNo() == WriteItem.UNCONDITIONAL;
      case UPDATE -> isUpsert(write);
      case DELETE -> false;
    };
  }

  /** The primary reports a malformed body. */
  private static boolean isUpsert(WriteItem write) {
    try (JsonParser parser =
        Json.MAPPER.createParser(write.buffer(), write.sourceOffset(), write.sourceLength())) {
      parser.nextToken();
      for (String member = parser.nextName(); member != null; member = parser.nextName()) {
        parser.nextToken();
        if (member.equals("upsert")
            || (member.equals("doc_as_upsert") && "true".equals(parser.getValueAsString()))) {
          return true;
        }
        parser.skipChildren();
      }
      return false;
    } catch (JacksonException malformed) {
      return false;
    }
  }
}
