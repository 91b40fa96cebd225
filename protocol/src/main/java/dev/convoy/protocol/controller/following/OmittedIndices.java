package dev.convoy.protocol.controller.following;

import com.google.protobuf.ByteString;
import dev.convoy.model.ClusterState;
import dev.convoy.model.freeze.FrozenRanges;
import dev.convoy.model.proto.FrozenDigests;
import dev.convoy.model.proto.MetadataDelta;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;

/**
 * The frozen indices that a snapshot omits, because its reader has the same entries.
 *
 * @param requestState the reader's state from which the request's digests were computed
 */
public record OmittedIndices(ClusterState requestState, FrozenRanges ranges) {
  public static final OmittedIndices NONE =
      new OmittedIndices(
          ClusterState.EMPTY,
          FrozenRanges.parse(FrozenDigests.getDefaultInstance(), ByteString.EMPTY));

  public boolean includesIndex(long uuid) {
    return ranges.isOmitted(requestState.indexTable(), uuid);
  }

  /** Returns the omitted indices that the reader has unfrozen or deleted in {@code state}. */
  public List<Long> listUnfrozenIn(ClusterState state) {
    return ranges.listUnfrozenSince(requestState.indexTable(), state.indexTable());
  }

  /**
   * Returns, in ascending order, the indices of the reader's {@code state} that are not omitted.
   */
  public List<Long> listOtherUuids(ClusterState state) {
    // An index that is frozen in an omitted range by now need not have been in the digest.
    Set<Long> uuids = new TreeSet<>(ranges.listRemainingUuids(state.indexTable()));
    uuids.addAll(requestState.unfrozenIndices().keySet());
    uuids.removeIf(uuid -> includesIndex(uuid) || !state.indices().containsKey(uuid));
    return List.copyOf(uuids);
  }

  /**
   * Returns the source's whole catalog, without shards. It shares the omitted entries with the
   * reader.
   */
  public ClusterState expandSnapshot(MetadataDelta snapshot) {
    return requestState
        .retainOnlyIndices(ranges.listRemainingUuids(requestState.indexTable()))
        .apply(snapshot.toBuilder().clearShards().build());
  }
}
