package dev.convoy.protocol.controller.restore;

import static java.util.Objects.requireNonNull;

import dev.convoy.model.ClusterState;
import dev.convoy.model.ConvoyException;
import dev.convoy.model.ErrorCode;
import dev.convoy.model.ShardId;
import dev.convoy.model.proto.DetachedIndex;
import dev.convoy.model.proto.IndexInfo;
import dev.convoy.model.proto.Resource;
import dev.convoy.model.proto.StreamInfo;
import dev.convoy.protocol.controller.catalog.Aliases;
import dev.convoy.protocol.controller.merge.CatalogChanges;
import dev.convoy.protocol.controller.settings.Names;
import dev.convoy.protocol.controller.state.Transaction;
import dev.convoy.protocol.snapshot.Restore;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * An index and the indices that were restored from it. They have the same documents, so only a
 * user's request puts two of them into one alias.
 */
public final class IndexCopies {
  /** The copy that stays in an alias is the first. */
  private static final Comparator<IndexInfo> PRECEDENCE =
      Comparator.comparing(
              (IndexInfo index) -> Names.isRecoveredName(ClusterState.getAccessName(index)))
          .thenComparingInt(IndexInfo::getFormerUuidsCount)
          .thenComparingLong(IndexInfo::getUuid);

  private IndexCopies() {}

  /**
   * Leaves each alias one copy of the indices that a merge has adopted or spared from a deletion. A
   * copy whose deletion is pending displaces no other, since it may yet disappear. The removal is
   * not recorded as a change: two leaders that each removed another copy would otherwise merge to
   * an alias without any.
   */
  public static void removeRepeatedMembers(Transaction transaction, Collection<Long> uuids) {
    streamCopies(transaction.getState(), uuids)
        .filter(index -> !index.hasPendingDeletion())
        .sorted(PRECEDENCE)
        .collect(
            Collectors.groupingBy(
                ClusterState::getSourceUuid,
                TreeMap::new,
                Collectors.mapping(ClusterState::getAccessName, Collectors.toList())))
        .values()
        .stream()
        .filter(holders -> holders.size() > 1)
        .distinct()
        .forEach(holders -> keepFirstHolder(transaction, holders));
  }

  /** Returns the streams and plain indices that have a copy of one of the indices. */
  static Set<String> listHolders(ClusterState state, Collection<Long> uuids) {
    return streamCopies(state, uuids).map(ClusterState::getAccessName).collect(Collectors.toSet());
  }

  /**
   * Fails if the members of {@code alias} have only some generations of {@code restore}. Inside the
   * alias the result would repeat their events, and outside it the alias would lack the others. A
   * stream of the source's name is no such member if it lacks only what was deleted from it.
   */
  static void checkNoPartialCopy(ClusterState state, Restore restore, String alias) {
    String sourceName = restore.indices().getFirst().getRestore().getSourceName();
    Set<Long> sourceUuids =
        restore.indices().stream()
            .map(target -> target.getIndex().getSourceUuid())
            .collect(Collectors.toSet());
    Set<String> holders = new TreeSet<>();
    Set<Long> heldUuids = new HashSet<>();
    for (String member : CatalogChanges.listAliasTargets(state, alias)) {
      StreamInfo stream = state.streams().getOrDefault(member, StreamInfo.getDefaultInstance());
      for (long uuid : stream.getIndexUuidsList()) {
        long sourceUuid = state.getSourceId(new ShardId(uuid, 0)).indexUuid();
        if (sourceUuids.contains(sourceUuid)) {
          holders.add(member);
          heldUuids.add(sourceUuid);
        }
      }
    }
    if (!holders.isEmpty()
        && !sourceName.isEmpty()
        && heldUuids.size() < sourceUuids.size()
        && !(holders.contains(sourceName) && lacksOnlyDeleted(state, sourceName, restore))) {
      throw new ConvoyException(
          ErrorCode.SNAPSHOT_RESTORE,
          "cannot restore [%s] into alias [%s], whose members %s have %d of its %d generations; remove them from the alias, or set [include_aliases] to false"
              .formatted(
                  restore.getTargetName(), alias, holders, heldUuids.size(), sourceUuids.size()));
    }
  }

  /**
   * The source itself had every generation of {@code restore}. A copy may have been restored from a
   * part of them, so it may lack only those before a generation that was deleted from it.
   */
  private static boolean lacksOnlyDeleted(ClusterState state, String name, Restore restore) {
    List<Long> uuids = requireNonNull(state.streams().get(name)).getIndexUuidsList();
    List<IndexInfo> restored = restore.indices().stream().map(DetachedIndex::getIndex).toList();
    Set<Long> ownUuids = Set.copyOf(uuids);
    if (restored.stream()
        .flatMap(index -> index.getFormerUuidsList().stream())
        .anyMatch(ownUuids::contains)) {
      return true;
    }
    IndexInfo oldest = requireNonNull(state.indices().get(uuids.getFirst()));
    Set<Long> heldUuids =
        uuids.stream()
            .map(uuid -> state.getSourceId(new ShardId(uuid, 0)).indexUuid())
            .collect(Collectors.toSet());
    // Only the first generation of a restore has no stream origin.
    return oldest.hasStreamOrigin()
        && restored.stream()
            .map(IndexInfo::getSourceUuid)
            .dropWhile(uuid -> !heldUuids.contains(uuid))
            .allMatch(heldUuids::contains);
  }

  private static void keepFirstHolder(Transaction transaction, List<String> holders) {
    for (Resource alias : transaction.getState().listResources(Resource.Kind.ALIAS)) {
      List<String> members =
          holders.stream().distinct().filter(Aliases.listTargets(alias)::contains).toList();
      members.stream()
          .skip(1)
          .forEach(
              member ->
                  Aliases.replaceTarget(transaction, alias.getName(), member, members.getFirst()));
    }
  }

  private static Stream<IndexInfo> streamCopies(ClusterState state, Collection<Long> uuids) {
    Set<Long> sourceUuids =
        uuids.stream()
            .flatMap(uuid -> Stream.ofNullable(state.findIndex(uuid)))
            .map(ClusterState::getSourceUuid)
            .collect(Collectors.toSet());
    return sourceUuids.isEmpty()
        ? Stream.empty()
        : state.indicesByName().values().stream()
            .filter(index -> sourceUuids.contains(ClusterState.getSourceUuid(index)));
  }
}
