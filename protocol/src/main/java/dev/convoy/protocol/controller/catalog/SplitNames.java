package dev.convoy.protocol.controller.catalog;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.toSet;

import dev.convoy.model.ClusterState;
import dev.convoy.model.proto.IndexInfo;
import dev.convoy.model.proto.IndexOrigin;
import dev.convoy.model.proto.Resource;
import dev.convoy.model.proto.StreamInfo;
import dev.convoy.protocol.controller.merge.CatalogChanges;
import dev.convoy.protocol.controller.merge.CatalogMarks;
import dev.convoy.protocol.controller.merge.ChangeKeys;
import dev.convoy.protocol.controller.settings.Names;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The names under which writes were acknowledged that a read of the name does not reach. A merge
 * has moved them to a recovered name, or they went to the members of an alias that an index hides.
 * Such a read is incomplete until an operator has copied the documents and deleted one side, and a
 * write that needs one of those documents is refused.
 */
public final class SplitNames {
  private final List<Split> splits = new ArrayList<>();

  /** The aliases of which a merge has made the stream or index of their name a member. */
  private final List<Split> recoveredMembers = new ArrayList<>();

  /** The aliases of any name with a recovered member. Only writes through an alias miss a part. */
  private final List<Split> aliasesOfParts = new ArrayList<>();

  /** Computes the names once per change of the indices or the resources. Thread-safe. */
  public static final class Cache {
    private volatile @Nullable Entry latest;

    private record Entry(Object indices, Object resources, SplitNames names) {}

    @SuppressWarnings("ReferenceEquality") // States share a map until one of its entries changes.
    public SplitNames getNames(ClusterState state) {
      Entry entry = latest;
      if (entry == null
          || entry.indices != state.indices()
          || entry.resources != state.resources()) {
        entry = new Entry(state.indices(), state.resources(), new SplitNames(state));
        latest = entry;
      }
      return entry.names;
    }
  }

  /**
   * @param readTargets the streams and indices that a read of {@code name} has
   * @param omittedTargets those that hold its other writes
   * @param affectsReads false for a follower's local name, which never meant the leader's alias
   */
  private record Split(
      String name, List<String> readTargets, List<String> omittedTargets, boolean affectsReads) {
    String describe() {
      return (omittedTargets.stream().allMatch(target -> Names.getOriginalName(target).equals(name))
              ? "a merge moved documents of [%s] to %s"
              : "[%s] hides the alias of that name, whose members are %s")
          .formatted(name, omittedTargets);
    }
  }

  /** Takes time in proportion to the unfrozen indices. */
  public SplitNames(ClusterState state) {
    for (Resource alias : state.listResources(Resource.Kind.ALIAS)) {
      IndexInfo holder = Names.findNewestIndex(state, alias.getName());
      if (holder != null && !holder.hasPendingDeletion()) {
        splits.add(
            new Split(
                alias.getName(),
                List.of(alias.getName()),
                Aliases.listTargets(alias),
                holder.hasFollow() || !alias.getFollowed()));
      }
    }
    for (IndexInfo index : state.unfrozenIndices().values()) {
      if (index.getStream().isEmpty()
          && ClusterState.isVisible(index)
          && Names.isRecoveredName(index.getName())) {
        addRecoveredTarget(state, index);
      }
    }
    for (StreamInfo stream : state.streams().values()) {
      if (Names.isRecoveredName(stream.getName())) {
        IndexInfo oldest = requireNonNull(state.indices().get(stream.getIndexUuids(0)));
        // The generations from after the rename are called after the new name.
        if (!BackingIndexNames.parseStreamName(oldest.getName()).equals(stream.getName())) {
          addRecoveredTarget(state, oldest);
        }
      }
    }
    addAliasesOfParts(state);
  }

  /** Returns the description of one split name, or null if there is none. */
  public @Nullable String findProblem() {
    return splits.isEmpty() ? null : splits.getFirst().describe();
  }

  /** Describes a stream or index that a merge has made a member of the alias with its name. */
  public @Nullable String findRecoveredMember() {
    if (recoveredMembers.isEmpty()) {
      return null;
    }
    Split split = recoveredMembers.getLast();
    return "a merge added [%s] to alias [%s], whose deletes and versions apply to one member only"
        .formatted(split.omittedTargets.getFirst(), split.name);
  }

  /**
   * Returns the other streams and indices that hold documents which were written to the name of a
   * write.
   *
   * @param target the index that takes the write
   * @param isAliasMember whether the client named an alias of {@code target}
   */
  public List<String> listOmittedTargets(String target, boolean isAliasMember) {
    return Stream.of(splits, recoveredMembers, aliasesOfParts)
        .flatMap(List::stream)
        .filter(split -> split.affectsReads && split.readTargets.contains(target))
        .filter(split -> isAliasMember || split.name.equals(target))
        .flatMap(split -> split.omittedTargets.stream())
        .filter(omitted -> !omitted.equals(target))
        .distinct()
        .toList();
  }

  /**
   * Returns why a read is incomplete, or null if it is not.
   *
   * @param readNames supplies the streams and plain indices of the read
   */
  public @Nullable String findOmission(Supplier<Set<String>> readNames) {
    return findOmissionInLookups(() -> List.of(readNames.get()));
  }

  /**
   * As {@link #findOmission}, for a read of several independent lookups. A part that one of them
   * reads does not complete another.
   *
   * @param namesOfLookups supplies the streams and plain indices of each lookup
   */
  public @Nullable String findOmissionInLookups(Supplier<Collection<Set<String>>> namesOfLookups) {
    if (splits.isEmpty()) {
      return null;
    }
    return namesOfLookups.get().stream()
        .distinct()
        .flatMap(this::findOmittedSplits)
        .map(Split::describe)
        .findFirst()
        .orElse(null);
  }

  private Stream<Split> findOmittedSplits(Set<String> names) {
    return splits.stream()
        .filter(split -> split.affectsReads && names.containsAll(split.readTargets))
        .filter(split -> !names.containsAll(split.omittedTargets));
  }

  /**
   * A recovered index keeps its aliases, so it holds documents that were written to them, whichever
   * member takes their writes now. If it takes them itself, the index with its name holds others.
   */
  private void addAliasesOfParts(ClusterState state) {
    Set<String> recoveredTargets =
        Stream.concat(splits.stream(), recoveredMembers.stream())
            .filter(Split::affectsReads)
            .flatMap(split -> split.omittedTargets.stream())
            .filter(Names::isRecoveredName)
            .collect(toSet());
    if (recoveredTargets.isEmpty()) {
      return;
    }
    for (Resource alias : state.listResources(Resource.Kind.ALIAS)) {
      List<String> members = Aliases.listTargets(alias);
      for (String member : members) {
        if (recoveredTargets.contains(member) && !Names.isUsed(state, alias.getName())) {
          aliasesOfParts.add(new Split(alias.getName(), members, List.of(member), true));
          String name = Names.getOriginalName(member);
          if (members.contains(name)) {
            aliasesOfParts.add(new Split(alias.getName(), List.of(member), List.of(name), true));
          }
        }
      }
    }
  }

  /**
   * The origin of {@code renamed} is that of its rename. Nothing is missing from a name that was
   * deleted since.
   */
  private void addRecoveredTarget(ClusterState state, IndexInfo renamed) {
    String target = ClusterState.getAccessName(renamed);
    String name = Names.getOriginalName(target);
    IndexOrigin deletion = CatalogChanges.getOrigin(state, ChangeKeys.forDeletion(name));
    if (renamed.getIsUnwrittenCopy()
        || renamed.hasPendingDeletion()
        || CatalogMarks.ORIGIN_ORDER.compare(deletion, renamed.getOrigin()) > 0) {
      return;
    }
    IndexInfo holder = Names.findNewestIndex(state, name);
    Resource alias = state.findResource(Resource.Kind.ALIAS, name);
    if (holder != null) {
      if (holder.hasFollow() == renamed.hasFollow()) {
        splits.add(new Split(name, List.of(name), List.of(target), true));
      }
    } else if (alias != null && Aliases.listTargets(alias).contains(target)) {
      recoveredMembers.add(new Split(name, Aliases.listTargets(alias), List.of(target), true));
    } else if (alias != null && !state.changes().containsKey(ChangeKeys.forAlias(name, target))) {
      splits.add(new Split(name, Aliases.listTargets(alias), List.of(target), true));
    }
  }
}
