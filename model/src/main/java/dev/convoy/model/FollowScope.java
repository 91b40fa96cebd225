package dev.convoy.model;

import dev.convoy.model.proto.IndexInfo;
import java.util.List;

/** The streams and plain indices that a node's certificate lets it read from another cluster. */
public record FollowScope(List<String> patterns) {
  public static final FollowScope UNLIMITED = new FollowScope(List.of("*"));

  /** A cluster with a limited scope only reads: it takes no part in failover. */
  public boolean isLimited() {
    return !patterns.contains("*");
  }

  public boolean includesName(String name) {
    return patterns.stream().anyMatch(pattern -> AccessPatterns.grantsName(pattern, name));
  }

  public boolean includesIndex(IndexInfo index) {
    return includesName(ClusterState.getAccessName(index));
  }

  /** An index that {@code state} lacks is outside every limited scope. */
  public boolean includesIndex(ClusterState state, long indexUuid) {
    IndexInfo index = state.indices().get(indexUuid);
    return index == null ? !isLimited() : includesIndex(index);
  }

  /** Throws a 403 if the index is outside this scope. */
  public void checkIndex(ClusterState state, long indexUuid) {
    if (!includesIndex(state, indexUuid)) {
      throw new ConvoyException(
          ErrorCode.ACCESS_DENIED, "the certificate allows following only " + patterns);
    }
  }
}
