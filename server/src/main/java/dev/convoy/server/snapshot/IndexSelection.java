package dev.convoy.server.snapshot;

import dev.convoy.model.ClusterState;
import dev.convoy.model.ConvoyException;
import dev.convoy.model.ErrorCode;
import dev.convoy.model.Json;
import dev.convoy.model.proto.DetachedIndex;
import dev.convoy.model.proto.IndexInfo;
import dev.convoy.model.proto.MetadataDelta;
import dev.convoy.model.proto.Resource;
import dev.convoy.model.proto.SnapshotCreation;
import dev.convoy.protocol.snapshot.StoredSnapshot;
import dev.convoy.server.rest.TargetResolver;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/** Resolves the {@code indices} of a snapshot or a restore exactly as the target of a search. */
public final class IndexSelection {
  private IndexSelection() {}

  /** Fails with 400 for a missing name, which also ends a running snapshot without a retry. */
  public static List<IndexInfo> selectForCreation(ClusterState state, SnapshotCreation creation) {
    try {
      return TargetResolver.resolveAsAdmin(
          state, creation.getIndices(), creation.getIgnoresUnavailable());
    } catch (ConvoyException failure) {
      throw failure.getCode() == ErrorCode.INDEX_NOT_FOUND
          ? ConvoyException.illegalArgument("cannot resolve [indices]: " + failure.getReason())
          : failure;
    }
  }

  /** Returns those of a snapshot's {@code indices} that a search would have read, in order. */
  static List<DetachedIndex> selectForRestore(
      List<DetachedIndex> indices, String expression, boolean ignoresUnavailable) {
    Set<Long> uuids =
        TargetResolver.resolveAsAdmin(createCatalog(indices), expression, ignoresUnavailable)
            .stream()
            .map(IndexInfo::getUuid)
            .collect(Collectors.toSet());
    return indices.stream().filter(index -> uuids.contains(index.getIndex().getUuid())).toList();
  }

  /** Returns a state with only the names of {@code indices}, their streams and their aliases. */
  private static ClusterState createCatalog(List<DetachedIndex> indices) {
    MetadataDelta.Builder catalog = MetadataDelta.newBuilder();
    for (DetachedIndex detached : indices) {
      IndexInfo index = detached.getIndex();
      catalog
          .addIndicesBuilder()
          .setUuid(index.getUuid())
          .setName(index.getName())
          .setStream(index.getStream());
    }
    Map<String, List<String>> targetsByAlias = new HashMap<>();
    StoredSnapshot.groupByTarget(indices)
        .forEach(
            (target, parts) -> {
              if (parts.getFirst().hasStream()) {
                catalog
                    .addStreamsBuilder()
                    .setName(target)
                    .addAllIndexUuids(
                        parts.stream().map(part -> part.getIndex().getUuid()).toList());
              }
              for (String alias : parts.getFirst().getAliasesList()) {
                targetsByAlias.computeIfAbsent(alias, _ -> new ArrayList<>()).add(target);
              }
            });
    targetsByAlias.forEach(
        (alias, targets) ->
            catalog
                .addResourcesBuilder()
                .setKind(Resource.Kind.ALIAS)
                .setName(alias)
                .setJson(Json.MAPPER.writeValueAsString(targets)));
    return ClusterState.EMPTY.apply(catalog.build());
  }
}
