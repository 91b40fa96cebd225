package dev.convoy.simulation;

import static java.util.Objects.requireNonNull;

import dev.convoy.model.ClusterState;
import dev.convoy.model.ConvoyException;
import dev.convoy.model.WriteResult;
import dev.convoy.model.proto.Command;
import dev.convoy.model.proto.IndexInfo;
import dev.convoy.model.proto.Resource;
import dev.convoy.protocol.controller.catalog.SplitNames;
import dev.convoy.protocol.controller.leadership.Leadership;
import dev.convoy.protocol.controller.merge.CatalogChanges;
import dev.convoy.protocol.controller.merge.IndexMerges;
import dev.convoy.protocol.controller.settings.Names;
import dev.convoy.protocol.write.BulkItem;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Checks {@link Invariant#NAMES_REACH_THEIR_WRITES} from the users' requests alone. */
final class NameChecker {
  private static final Comparator<Choice> CHOICE_ORDER =
      Comparator.comparingLong(Choice::epoch).thenComparingInt(Choice::sequenceNumber);

  private final List<Choice> choices = new ArrayList<>();
  private final List<Write> writes = new ArrayList<>();

  /** By cluster, the choices that its catalog reflects. */
  private final Map<String, Set<Choice>> mergedChoices = new HashMap<>();

  /** By leader, those of which the first step of a report has told it. */
  private final Map<String, Set<Choice>> announcedChoices = new HashMap<>();

  /** The original names of the members that a user has removed or deleted, on any leader. */
  private final Set<String> removedMembers = new HashSet<>();

  /** The names that a user has deleted, or that a follower has had for a local index. */
  private final Set<String> ambiguousNames = new HashSet<>();

  /**
   * The aliases that a user has removed. Another leader's members without the writes may remain.
   */
  private final Set<String> removedAliases = new HashSet<>();

  /** How many streams and indices were created under each name. */
  private final Map<String, Integer> creationCounts = new HashMap<>();

  /** A request that made {@code member} the write index of {@code alias}. */
  private record Choice(String alias, String member, long epoch, int sequenceNumber) {}

  private record Write(String name, long indexUuid, long epoch) {}

  static String describeNames(ClusterState state) {
    return state.listResources(Resource.Kind.ALIAS).stream()
            .map(alias -> alias.getName() + alias.getJson())
            .toList()
        + " "
        + state.indicesByName().values().stream()
            .map(
                index ->
                    ClusterState.getAccessName(index) + (index.hasPendingDeletion() ? "?" : ""))
            .distinct()
            .toList();
  }

  void recordCommand(String name, Command command, ClusterState before, ClusterState after) {
    List<String> members = CatalogChanges.listAliasTargets(after, name);
    CatalogChanges.listAliasTargets(before, name).stream()
        .filter(member -> !members.contains(member))
        .forEach(member -> removedMembers.add(Names.getOriginalName(member)));
    if (members.isEmpty() && command.hasUpdateAliases()) {
      removedAliases.add(name);
    }
    if (Names.isUsed(before, name)) {
      ambiguousNames.add(name);
    }
    if (command.hasCreateIndex()) {
      creationCounts.merge(name, 1, Integer::sum);
    }
    if (command.hasBatch()) {
      String member =
          command
              .getBatch()
              .getCommandsList()
              .getLast()
              .getUpdateAliases()
              .getChanges(0)
              .getTarget();
      choices.add(
          new Choice(
              name, Names.getOriginalName(member), after.cluster().getEpoch(), choices.size()));
      getChoices(mergedChoices, after.cluster().getName()).add(choices.getLast());
    }
  }

  /** Each request unsets the flag of the write index that it replaces. */
  void checkRefusedCommand(ConvoyException refusal) {
    check(!refusal.getReason().contains("more than one write index"), refusal.getReason());
  }

  void recordPromotion(ClusterState state) {
    announcedChoices.remove(state.cluster().getName());
  }

  void announceChoices(String member, String leader) {
    getChoices(announcedChoices, leader).addAll(getChoices(mergedChoices, member));
  }

  void mergeChoices(String member, String leader) {
    getChoices(mergedChoices, leader).addAll(getChoices(mergedChoices, member));
  }

  void copyChoices(String leader, String follower) {
    mergedChoices.put(follower, new HashSet<>(getChoices(mergedChoices, leader)));
    announcedChoices.remove(follower);
  }

  boolean isWrittenAfterDeletion(IndexInfo index) {
    long epoch = index.getPendingDeletion().getOrigin().getEpoch();
    return writes.stream()
        .anyMatch(write -> write.indexUuid == index.getUuid() && write.epoch > epoch);
  }

  /**
   * The first write of a request goes to the latest choice that its leader knows, or a later one.
   */
  void recordWrite(ClusterState state, String name, IndexInfo index, boolean isFirst) {
    writes.add(new Write(name, index.getUuid(), state.cluster().getEpoch()));
    String member = Names.getOriginalName(ClusterState.getAccessName(index));
    Choice latest = findStandingChoice(state, name);
    check(
        !isFirst
            || latest == null
            || choices.stream()
                .anyMatch(
                    choice ->
                        choice.member.equals(member) && CHOICE_ORDER.compare(choice, latest) >= 0),
        "a write to %s went to %s after %s".formatted(name, index.getName(), latest));
  }

  /**
   * {@code leader} is the state of the leader of {@code state}, which has just created {@code
   * name}.
   */
  void checkCreation(ClusterState state, ClusterState leader, String name, boolean requiresAlias) {
    creationCounts.merge(name, 1, Integer::sum);
    check(!requiresAlias, "a write with require_alias created " + name);
    if (!Leadership.isLeader(state.cluster())) {
      ambiguousNames.add(name);
      check(
          leader.findResource(Resource.Kind.ALIAS, name) == null,
          "a follower created its leader's alias " + name);
    }
    check(findStandingChoice(state, name) == null, "a write created the alias " + name);
  }

  /** Only an unmet requirement or the removal of the alias explains a 400 or 404. */
  void checkRefusals(ClusterState state, String name, boolean requiresAlias, List<BulkItem> items) {
    for (BulkItem item : items) {
      if (item.getResult() instanceof WriteResult.Failure(ConvoyException error)
          && (error.getStatus() == 400 || error.getStatus() == 404)) {
        check(
            (error.isIndexNotFound() ? requiresAlias : removedAliases.contains(name))
                && findStandingChoice(state, name) == null,
            "a write to %s got: %s".formatted(name, error.getReason()));
      }
    }
  }

  void checkOneMember(String name, List<BulkItem> items) {
    Set<String> members =
        items.stream()
            .filter(item -> item.getResult() instanceof WriteResult.Success && item.isAliasMember())
            .map(item -> requireNonNull(item.getDestination()).indexName())
            .collect(Collectors.toSet());
    check(members.size() <= 1, "one request to %s went to %s".formatted(name, members));
  }

  /** A merge makes no stream or index hide an alias, unless a user meant to replace it. */
  void checkMerge(ClusterState before, ClusterState after) {
    for (String name : NameSimulation.NAMES) {
      check(
          !isHidden(after, name) || isHidden(before, name) || ambiguousNames.contains(name),
          "a merge hid the alias " + name);
    }
  }

  /**
   * A read of a name has each write to it, unless a user has removed that member. Only if two
   * indices had the name may it be incomplete instead.
   */
  void checkConvergedState(ClusterState state) {
    for (Write write : writes) {
      IndexInfo index = IndexMerges.findVisibleIndex(state, write.indexUuid);
      if (index == null || ClusterState.isDeleted(index) || ambiguousNames.contains(write.name)) {
        continue;
      }
      String holder = ClusterState.getAccessName(index);
      boolean isAlias = !Names.isUsed(state, write.name);
      Set<String> readNames =
          isAlias
              ? Set.copyOf(CatalogChanges.listAliasTargets(state, write.name))
              : Set.of(write.name);
      check(
          readNames.contains(holder)
              || readNames.isEmpty()
              || removedMembers.contains(Names.getOriginalName(holder))
              || (creationCounts.getOrDefault(write.name, 0) > 1
                  && new SplitNames(state).findOmission(() -> readNames) != null),
          "a complete read of %s lacks its write in %s".formatted(write.name, holder));
    }
  }

  /** Returns the latest choice that the cluster knows, unless a request has undone it. */
  private @Nullable Choice findStandingChoice(ClusterState state, String name) {
    String cluster = state.cluster().getName();
    Set<Choice> known = new HashSet<>(getChoices(mergedChoices, cluster));
    known.addAll(getChoices(announcedChoices, cluster));
    return known.stream()
        .filter(choice -> choice.alias.equals(name))
        .max(CHOICE_ORDER)
        .filter(choice -> !removedMembers.contains(choice.member) && !ambiguousNames.contains(name))
        .orElse(null);
  }

  private static boolean isHidden(ClusterState state, String name) {
    return Names.isUsed(state, name) && state.findResource(Resource.Kind.ALIAS, name) != null;
  }

  private static Set<Choice> getChoices(Map<String, Set<Choice>> choicesByCluster, String cluster) {
    return choicesByCluster.computeIfAbsent(cluster, _ -> new HashSet<>());
  }

  private static void check(boolean condition, String description) {
    Invariant.NAMES_REACH_THEIR_WRITES.check(condition, () -> description);
  }
}
