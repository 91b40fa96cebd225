package dev.convoy.protocol.controller.merge;

import dev.convoy.model.ClusterState;
import dev.convoy.model.format.Capability;
import dev.convoy.model.proto.IndexInfo;
import dev.convoy.model.proto.Resource;
import dev.convoy.model.proto.StreamInfo;
import dev.convoy.protocol.controller.catalog.Aliases;
import dev.convoy.protocol.controller.settings.Names;
import dev.convoy.protocol.controller.state.Transaction;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * Gives a name one meaning if one side of a merge has it for an alias, and the other for a stream
 * or an index. The alias keeps the name, and the other becomes its member under a recovered name,
 * so that the name reads what both sides wrote to it.
 *
 * <p>An index that has outlived a deletion stays out: its documents were usually copied to a member
 * before the alias replaced it.
 */
final class AliasCollisions {
  private AliasCollisions() {}

  /** Call it once the indices and alias changes of {@code source} are added to {@code before}. */
  static void resolveCollisions(Transaction transaction, ClusterState before, ClusterState source) {
    if (!Capability.WRITE_ALIASES.isActive(transaction.getCluster())) {
      return;
    }
    // The removal of a member may have awaited the adoption, during which its alias held the name.
    for (Resource alias : before.listResources(Resource.Kind.ALIAS)) {
      String name = alias.getName();
      if (transaction.getState().findResource(Resource.Kind.ALIAS, name) == null
          && !Names.isUsed(transaction.getState(), name)) {
        findAdopted(transaction.getState(), before, source, name)
            .ifPresent(
                adopted -> renameTarget(transaction, ClusterState.getAccessName(adopted), name));
      }
    }
    for (Resource alias : transaction.getState().listResources(Resource.Kind.ALIAS)) {
      String name = alias.getName();
      if (!Names.isUsed(transaction.getState(), name)) {
        findAdopted(transaction.getState(), before, source, name)
            .filter(adopted -> !wasDeleted(transaction, adopted))
            .ifPresent(
                adopted -> addMember(transaction, name, ClusterState.getAccessName(adopted)));
      } else if (before.findResource(Resource.Kind.ALIAS, name) == null
          && listIndices(source, name).isEmpty()
          && listIndices(transaction.getState(), name).stream()
              .noneMatch(index -> wasDeleted(transaction, index))) {
        moveIntoAlias(transaction, name);
      }
    }
  }

  /** Returns an index that {@code source} has under {@code name}, and this merge has adopted. */
  private static Optional<IndexInfo> findAdopted(
      ClusterState state, ClusterState before, ClusterState source, String name) {
    return listIndices(source, name).stream()
        .filter(remote -> !before.indices().containsKey(remote.getUuid()))
        .flatMap(remote -> Stream.ofNullable(state.findIndex(remote.getUuid())))
        .filter(ClusterState::isVisible)
        .findFirst();
  }

  private static boolean wasDeleted(Transaction transaction, IndexInfo index) {
    return index.hasPendingDeletion()
        || PendingDeletions.findTombstone(transaction.getState(), index).isPresent();
  }

  /** The renamed stream or index keeps the name's writes only if no member takes them. */
  private static void moveIntoAlias(Transaction transaction, String name) {
    ClusterState state = transaction.getState();
    String newName = IndexRenames.selectFreeName(state, name, listIndices(state, name).getFirst());
    renameTarget(transaction, name, newName);
    addMember(transaction, name, newName);
    if (Aliases.findWriteTarget(transaction.getState(), name) == null
        && CatalogChanges.listAliasTargets(transaction.getState(), name).contains(newName)) {
      Aliases.setWriteTarget(transaction, name, newName);
    }
  }

  private static void renameTarget(Transaction transaction, String name, String newName) {
    ClusterState state = transaction.getState();
    moveMemberships(transaction, name, newName);
    StreamInfo stream = state.streams().get(name);
    for (IndexInfo index : listIndices(state, name)) {
      IndexInfo.Builder renamed =
          stream == null
              ? index.toBuilder().setName(newName)
              : index.toBuilder().setStream(newName);
      transaction.putIndex(IndexRenames.recordRename(transaction, renamed, index).build());
    }
    if (stream != null) {
      transaction.removeStream(name);
      transaction.putStream(stream.toBuilder().setName(newName).build());
    }
  }

  private static void moveMemberships(Transaction transaction, String name, String newName) {
    ClusterState state = transaction.getState();
    for (Resource alias : state.listResources(Resource.Kind.ALIAS)) {
      if (Aliases.listTargets(alias).contains(name)) {
        Aliases.copyMember(transaction, alias.getName(), newName, state, name);
        Aliases.forceTarget(transaction, alias.getName(), name, false);
      }
    }
    List<String> keys = List.copyOf(CatalogChanges.listKeys(state, ChangeKeys.forAlias("", name)));
    for (String key : keys) {
      transaction.putChange(
          CatalogChanges.getChange(state, key).toBuilder()
              .setKey(ChangeKeys.forAlias(ChangeKeys.parse(key).item(), newName))
              .build());
    }
    transaction.removeChanges(keys);
  }

  /**
   * A recorded change of {@code member} stays, such as a user's removal under an earlier leader.
   */
  private static void addMember(Transaction transaction, String alias, String member) {
    String key = ChangeKeys.forAlias(alias, member);
    if (transaction.getState().changes().containsKey(key)) {
      return;
    }
    String writeTarget = Aliases.findWriteTarget(transaction.getState(), alias);
    Aliases.forceTarget(transaction, alias, member, true);
    CatalogChanges.recordWeakestChange(transaction, key);
    if (writeTarget != null) {
      Aliases.setWriteTarget(transaction, alias, writeTarget);
    }
  }

  /**
   * Returns the generations of the stream {@code name}, or the index of that name. A follower
   * reports a local stream without its generations.
   */
  private static List<IndexInfo> listIndices(ClusterState state, String name) {
    StreamInfo stream = state.streams().get(name);
    if (stream != null) {
      return stream.getIndexUuidsList().stream()
          .flatMap(uuid -> Stream.ofNullable(state.indices().get(uuid)))
          .toList();
    }
    IndexInfo index = state.indicesByName().get(name);
    return index == null ? List.of() : List.of(index);
  }
}
