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
import dev.convoy.protocol.controller.catalog.Streams;
import dev.convoy.protocol.controller.following.Following;
import dev.convoy.protocol.controller.leadership.Leadership;
import dev.convoy.protocol.controller.merge.PendingAliases;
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
  private final @Nullable Resource alias;
  private final @Nullable String aliasMember;
  private final boolean isPending;
  private final boolean mayAdd;
  private final boolean mayChange;
  private final @Nullable IndexInfo index;
  private @Nullable Boolean hasStreamTemplate;
  private @Nullable Boolean isLocalName;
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
    this.alias = index == null ? state.findResource(Resource.Kind.ALIAS, name) : null;
    this.aliasMember = alias != null ? Aliases.findWriteTarget(state, name) : null;
    this.isPending = PendingAliases.isPending(state.cluster(), name);
    this.mayChange = access.permitsWrite(accessName, false);
    this.mayAdd = mayChange || access.permitsWrite(accessName, true);
  }

  boolean isMissing() {
    return index == null && !isAlias();
  }

  /**
   * Returns whether {@code item} creates this target. A delete does so only for the tombstone of an
   * external version. While a former leader may have the name, only a write that adds a document
   * does: a tombstone in a new index would miss the documents of an index that is not merged with
   * it.
   */
  boolean shouldBeCreated(BulkItem item) {
    WriteItem write = item.getWrite();
    if (!isMissing()
        || item.isAliasMember()
        || item.hasRequirement(TargetRequirement.ALIAS)
        || isPending) {
      return false;
    }
    if (item.hasRequirement(TargetRequirement.DATA_STREAM) && !hasStreamTemplate()) {
      return false;
    }
    if (write.type() == WriteItem.Type.DELETE
        && (write.externalVersion() == null || isBackingIndexName() || hasStreamTemplate())) {
      return false;
    }
    // A follower's refusal to create a plain index makes it forward the item.
    return !OutstandingTails.awaitsFormerLeader(state.cluster())
        || (!isBackingIndexName() && (!Leadership.isLeader(state.cluster()) || canAppend(write)));
  }

  /**
   * Returns whether {@code item} gets a final refusal or creates an index because of what this
   * state lacks, which an acknowledged change may have added since.
   */
  boolean dependsOnAbsence(BulkItem item) {
    return isMissing()
        || findUnmetRequirement(item) != null
        || (isAlias() && aliasMember == null && !isMirroredAlias());
  }

  /** Returns whether this follower sends {@code item} on, whatever the leader's catalog has. */
  boolean isCreatedByLeader(BulkItem item) {
    if (isLocalName == null) {
      isLocalName = Following.isLocalName(state, name);
    }
    return !isLocalName && shouldBeCreated(item) && !isBackingIndexName();
  }

  boolean isPermitted(WriteItem write) {
    return write.onlyAdds() ? mayAdd : mayChange;
  }

  /**
   * Checks the requirements of {@code item} and points it at the member that takes this alias's
   * writes, or throws the item's error. It needs the privilege on both names. A follower's mirror
   * of an alias may be outdated, so it leaves the member to the leader. {@link #getWritableIndex}
   * refuses an item of an alias that stays unchanged.
   */
  void resolveItem(BulkItem item) {
    if (!isPermitted(item.getWrite()) || item.isAliasMember()) {
      return;
    }
    if (isPending) {
      throw WriteErrors.createOutstandingTailError(name);
    }
    TargetRequirement unmet = findUnmetRequirement(item);
    if (unmet != null) {
      throw createRefusal(ErrorCode.INDEX_NOT_FOUND, unmet.describeViolation(name));
    }
    if (aliasMember == null || isMirroredAlias() || item.getIndexUuid() != BulkItem.ANY_INDEX) {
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
    item.resolveAlias(aliasMember);
  }

  /** A delete stores no document, so its requirements only keep it from creating the target. */
  private @Nullable TargetRequirement findUnmetRequirement(BulkItem item) {
    if (item.getWrite().type() == WriteItem.Type.DELETE) {
      return null;
    }
    if (item.hasRequirement(TargetRequirement.ALIAS) && !isAlias()) {
      return TargetRequirement.ALIAS;
    }
    return item.hasRequirement(TargetRequirement.DATA_STREAM)
            && stream == null
            && !(isMissing() && hasStreamTemplate())
        ? TargetRequirement.DATA_STREAM
        : null;
  }

  /** A 400 or 404 makes shippers discard the event, so it needs a catalog that lacks nothing. */
  private ConvoyException createRefusal(ErrorCode code, String reason) {
    return Leadership.isLeader(state.cluster())
            && !OutstandingTails.awaitsFormerLeader(state.cluster())
        ? new ConvoyException(code, reason)
        : ConvoyException.shardUnavailable(reason + "; this cluster's catalog may be behind");
  }

  private ConvoyException createAliasError() {
    if (isMirroredAlias()) {
      return Following.createWriteError(state.cluster(), name);
    }
    if (aliasMember != null) {
      return ConvoyException.shardUnavailable("alias [" + name + "] changed during the request");
    }
    String reason =
        "no write index is defined for alias [%s]; set [is_write_index] on one of its members"
            .formatted(name);
    // A follower owns an alias that it does not mirror.
    return Leadership.isLeader(state.cluster())
        ? createRefusal(ErrorCode.ILLEGAL_ARGUMENT, reason)
        : ConvoyException.illegalArgument(reason);
  }

  private boolean isBackingIndexName() {
    return !BackingIndexNames.parseStreamName(name).equals(name);
  }

  /** Matching all templates is too slow for each item of a bulk. */
  private boolean hasStreamTemplate() {
    if (hasStreamTemplate == null) {
      hasStreamTemplate = Streams.hasTemplate(state, name);
    }
    return hasStreamTemplate;
  }

  private boolean isMirroredAlias() {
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

  /** A stream or an index hides an alias of its name. */
  private boolean isAlias() {
    return alias != null;
  }

  static boolean hasEffectOnNewIndex(WriteItem write) {
    return canAppend(write) || write.externalVersion() != null;
  }

  static boolean canAppend(WriteItem write) {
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
