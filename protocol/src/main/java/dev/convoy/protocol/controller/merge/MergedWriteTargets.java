package dev.convoy.protocol.controller.merge;

import dev.convoy.model.ClusterState;
import dev.convoy.model.format.Capability;
import dev.convoy.model.proto.IndexInfo;
import dev.convoy.model.proto.IndexOrigin;
import dev.convoy.model.proto.Resource;
import dev.convoy.protocol.controller.catalog.Aliases;
import dev.convoy.protocol.controller.settings.Names;
import dev.convoy.protocol.controller.state.Transaction;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.SortedMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Keeps an alias writable through a merge. Its members merge one by one, which can give a state
 * that no user made, with no write index or an outdated one. The later choice of the two sides then
 * gets {@code is_write_index}.
 *
 * <p>That flag is not recorded as a change, so it replaces none by a user. A leader that lacks it
 * derives it from the side that has it.
 */
final class MergedWriteTargets {
  /** A side's write index, under its name on the leader, and when that side last changed it. */
  private record Choice(String member, IndexOrigin origin) {}

  private MergedWriteTargets() {}

  /** Call it once the alias changes of {@code source} have been applied to {@code before}. */
  static void mergeChoices(Transaction transaction, ClusterState before, ClusterState source) {
    for (Resource alias : listAliases(transaction)) {
      ClusterState state = transaction.getState();
      String name = alias.getName();
      List<Choice> choices =
          Stream.of(before, source)
              .map(side -> findChoice(side, name, state))
              .filter(Objects::nonNull)
              .toList();
      // Unless both sides took writes, a user may have ended them on purpose.
      boolean mustBeWritable = choices.size() == 2;
      if (!mustBeWritable && (hasSameMembers(before, alias) || hasSameMembers(source, alias))) {
        continue;
      }
      SortedMap<String, @Nullable Boolean> members = Aliases.readMembers(alias);
      choices.stream()
          .filter(choice -> members.containsKey(choice.member))
          .filter(choice -> compareWithRecord(state, name, choice) <= 0)
          .filter(choice -> mustBeWritable || !Boolean.FALSE.equals(members.get(choice.member)))
          .max(
              Comparator.comparing((Choice choice) -> compareWithRecord(state, name, choice) == 0)
                  .thenComparing(Choice::origin, CatalogMarks.ORIGIN_ORDER))
          .map(Choice::member)
          .or(() -> mustBeWritable ? selectFallback(state, alias) : Optional.empty())
          .ifPresent(member -> Aliases.setWriteTarget(transaction, name, member));
    }
  }

  /**
   * Call it once merged deletions have removed indices of {@code before}. It replaces a deleted
   * write index, since the deleting leader may not have known that it was one.
   */
  static void replaceDeletedTargets(Transaction transaction, ClusterState before) {
    for (Resource alias : listAliases(transaction)) {
      if (!hasSameMembers(before, alias) && findChoice(before, alias.getName(), before) != null) {
        selectFallback(transaction.getState(), alias)
            .ifPresent(member -> Aliases.setWriteTarget(transaction, alias.getName(), member));
      }
    }
  }

  private static List<Resource> listAliases(Transaction transaction) {
    return Capability.WRITE_ALIASES.isActive(transaction.getCluster())
        ? transaction.getState().listResources(Resource.Kind.ALIAS)
        : List.of();
  }

  private static boolean hasSameMembers(ClusterState side, Resource alias) {
    Resource other = side.findResource(Resource.Kind.ALIAS, alias.getName());
    return other != null && other.getJson().equals(alias.getJson());
  }

  /**
   * Is positive if {@code choice} is not merged yet, and negative if a later change replaced it.
   */
  private static int compareWithRecord(ClusterState state, String alias, Choice choice) {
    return CatalogMarks.ORIGIN_ORDER.compare(
        choice.origin, CatalogChanges.getOrigin(state, ChangeKeys.forAlias(alias, choice.member)));
  }

  private static @Nullable Choice findChoice(ClusterState side, String name, ClusterState leader) {
    Resource alias = side.findResource(Resource.Kind.ALIAS, name);
    String member = alias == null ? null : Aliases.findWriteMember(side, alias);
    if (member == null) {
      return null;
    }
    IndexInfo index = Names.findNewestIndex(side, member);
    IndexInfo counterpart =
        index == null ? null : IndexMerges.findVisibleIndex(leader, index.getUuid());
    return new Choice(
        counterpart == null ? member : ClusterState.getAccessName(counterpart),
        CatalogChanges.getOrigin(side, ChangeKeys.forAlias(name, member)));
  }

  /** Returns the alias's write index, or else the member that was changed last. */
  private static Optional<String> selectFallback(ClusterState state, Resource alias) {
    return Optional.ofNullable(Aliases.findWriteMember(state, alias))
        .or(() -> Aliases.findLatestMember(state, alias.getName(), Aliases.listTargets(alias)));
  }
}
