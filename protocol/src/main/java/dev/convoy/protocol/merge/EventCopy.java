package dev.convoy.protocol.merge;

import static java.util.Objects.requireNonNull;

import dev.convoy.model.Branch;
import dev.convoy.model.ClusterState;
import dev.convoy.model.Origin;
import dev.convoy.model.RetryWindow;
import dev.convoy.model.ShardId;
import dev.convoy.model.merge.DocumentRecord;
import dev.convoy.model.merge.EventVersion;
import dev.convoy.model.proto.DocumentRecordMessage;
import dev.convoy.model.proto.IndexInfo;
import dev.convoy.model.proto.RecordResponse;
import dev.convoy.model.proto.StreamInfo;
import dev.convoy.protocol.controller.CatalogMarks;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The record of one id in one index. {@code generation} is -1 for a plain index. */
record EventCopy(ShardId shardId, IndexInfo index, int generation, DocumentRecord record) {
  /** Returns null if the index was deleted. */
  static @Nullable EventCopy create(ClusterState state, ShardId shardId, DocumentRecord record) {
    IndexInfo index = state.indices().get(shardId.indexUuid());
    return index == null
        ? null
        : new EventCopy(
            shardId,
            index,
            getStream(state, index).getIndexUuidsList().indexOf(index.getUuid()),
            record);
  }

  /** {@code state} must have the shards of {@code responses}. */
  static Map<String, List<EventCopy>> groupById(
      ClusterState state, Map<ShardId, RecordResponse> responses) {
    Map<String, List<EventCopy>> copiesById = new LinkedHashMap<>();
    for (var response : responses.entrySet()) {
      for (DocumentRecordMessage document : response.getValue().getDocumentsList()) {
        EventCopy copy = create(state, response.getKey(), DocumentRecord.fromMessage(document));
        copiesById
            .computeIfAbsent(document.getId(), _ -> new ArrayList<>())
            .add(requireNonNull(copy));
      }
    }
    return copiesById;
  }

  /** Returns a stream without generations for a plain index. */
  static StreamInfo getStream(ClusterState state, IndexInfo index) {
    return state.streams().getOrDefault(index.getStream(), StreamInfo.getDefaultInstance());
  }

  static List<IndexInfo> listOtherGenerations(ClusterState state, IndexInfo index) {
    return getStream(state, index).getIndexUuidsList().stream()
        .filter(uuid -> uuid != index.getUuid())
        .map(uuid -> requireNonNull(state.indices().get(uuid)))
        .toList();
  }

  static Branch getOriginBranch(IndexInfo index) {
    return new Branch(index.getOrigin().getEpoch(), index.getOrigin().getIncarnation());
  }

  EventVersion getEvent() {
    return record.origins().event();
  }

  /** Returns whether {@code origin} here follows {@code otherOrigin} in another generation. */
  boolean isLater(Origin origin, EventCopy other, Origin otherOrigin) {
    int order = origin.branch().compareTo(otherOrigin.branch());
    return order != 0 ? order > 0 : generation > other.generation;
  }

  /** Returns whether this document or tombstone makes {@code other} a duplicate. */
  boolean supersedes(ClusterState state, EventCopy other) {
    if (!other.record.isLive() || !getEvent().isPresent() || !takesPrecedence(other)) {
      return false;
    }
    // A delete or update here says nothing about a create in a later generation, whatever their
    // branches: that create may follow an earlier delete of this event.
    if (mayPrecedeCreateOf(other)) {
      return hasSameTimestamp(other) && (record.isLive() || isRemovedDuplicate());
    }
    return hasSameTimestamp(other)
        || (!wasStoredBySameLeader(other) && RetryWindow.areCheckedById(state, index, other.index));
  }

  /**
   * A generation that is adopted under a new origin moves behind ones that were created after its
   * events, and is ordered only among those that moved with it.
   */
  private boolean mayPrecedeCreateOf(EventCopy other) {
    return generation < other.generation
        && (hadOriginIn(other.record.origins().base().branch())
            || getOriginBranch(index).equals(getOriginBranch(other.index)));
  }

  boolean isRemovedDuplicate() {
    return generation >= 0 && record.origins().isRemoved();
  }

  boolean hasSameTimestamp(EventCopy other) {
    return getEvent().isPresent()
        && other.getEvent().isPresent()
        && getEvent().timestampMillis() == other.getEvent().timestampMillis();
  }

  /**
   * A leader stores an id again only once it has left the retry window, which this cluster's
   * catalog may not show. A joiner's events get the leader's branch without that check.
   */
  private boolean wasStoredBySameLeader(EventCopy other) {
    Branch branch = getEvent().origin().branch();
    return branch.equals(other.getEvent().origin().branch())
        && !branch.isInitialLevel()
        && !index.getCreatedOutsideCatalog()
        && !other.index.getCreatedOutsideCatalog();
  }

  /**
   * Every leader must decide alike, or each would remove the copy that another one kept. Their
   * streams can list the generations in different orders.
   */
  private boolean takesPrecedence(EventCopy other) {
    Branch branch = getEvent().origin().branch();
    int branchOrder = branch.compareTo(other.record.origins().base().branch());
    if (branchOrder != 0) {
      return branchOrder > 0;
    }
    // A joiner's generation gets a new origin from each leader that adopts it, and takes no create.
    boolean isJoined = index.getCreatedOutsideCatalog();
    if (isJoined != other.index.getCreatedOutsideCatalog()) {
      return !isJoined;
    }
    if (isJoined && !branch.isInitialLevel() && (record.isLive() || record.origins().isRemoved())) {
      return index.getUuid() > other.index.getUuid();
    }
    if (!hadOriginIn(branch) || !other.hadOriginIn(branch)) {
      // Such an index is ordered only among those that entered the catalog with it.
      return getOriginBranch(index).equals(getOriginBranch(other.index))
          && generation > other.generation;
    }
    int originOrder = CatalogMarks.ORIGIN_ORDER.compare(index.getOrigin(), other.index.getOrigin());
    return originOrder != 0 ? originOrder > 0 : generation > other.generation;
  }

  /** Returns whether the leader of {@code branch} knew this index under its current origin. */
  private boolean hadOriginIn(Branch branch) {
    return getOriginBranch(index).compareTo(branch) <= 0;
  }
}
