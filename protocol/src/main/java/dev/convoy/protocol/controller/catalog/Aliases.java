package dev.convoy.protocol.controller.catalog;

import static java.util.Objects.requireNonNull;

import dev.convoy.model.ClusterState;
import dev.convoy.model.ConvoyException;
import dev.convoy.model.ErrorCode;
import dev.convoy.model.Json;
import dev.convoy.model.proto.CatalogChange;
import dev.convoy.model.proto.DetachedIndex;
import dev.convoy.model.proto.IndexInfo;
import dev.convoy.model.proto.IndexOrigin;
import dev.convoy.model.proto.Resource;
import dev.convoy.model.proto.UpdateAliases;
import dev.convoy.protocol.controller.following.Following;
import dev.convoy.protocol.controller.merge.CatalogChanges;
import dev.convoy.protocol.controller.merge.CatalogMarks;
import dev.convoy.protocol.controller.merge.ChangeKeys;
import dev.convoy.protocol.controller.merge.PendingAliases;
import dev.convoy.protocol.controller.merge.PendingDeletions;
import dev.convoy.protocol.controller.settings.JsonFields;
import dev.convoy.protocol.controller.settings.Names;
import dev.convoy.protocol.controller.state.Lists;
import dev.convoy.protocol.controller.state.Transaction;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/**
 * Names for reading several streams or indices, and for writing to one of them. Followers mirror
 * them like templates.
 */
public final class Aliases {
  private static final System.Logger LOGGER = System.getLogger(Aliases.class.getName());

  /**
   * Unlike epochs, incarnations follow the clock, and so also order unrelated clusters' changes.
   */
  private static final Comparator<IndexOrigin> TIME_ORDER =
      Comparator.comparingLong(IndexOrigin::getIncarnation)
          .thenComparingLong(IndexOrigin::getVersion);

  private Aliases() {}

  /** Returns the names that {@code alias} stands for. A follower may lack some of them. */
  public static List<String> listTargets(Resource alias) {
    return List.copyOf(readMembers(alias).keySet());
  }

  /**
   * Returns whether this cluster has what {@code alias} means by its member {@code target}. A
   * mirrored alias means the leader's stream or index, and never a local one of that name.
   */
  public static boolean hasTarget(ClusterState state, Resource alias, String target) {
    IndexInfo index = Names.findNewestIndex(state, target);
    return index != null && (!alias.getFollowed() || (index.hasFollow() && !index.getFromJoiner()));
  }

  /** Returns the {@code is_write_index} of a member, or null if it has none. */
  private static @Nullable Boolean findWriteFlag(ClusterState state, String alias, String target) {
    Resource resource = state.findResource(Resource.Kind.ALIAS, alias);
    return resource == null ? null : readMembers(resource).get(target);
  }

  /**
   * Returns the member that takes the writes to {@code name}, or null if that is no alias or has no
   * such member. Only a merge leaves two members with the flag. The later change then wins.
   */
  public static @Nullable String findWriteTarget(ClusterState state, String name) {
    Resource alias = state.findResource(Resource.Kind.ALIAS, name);
    return alias == null || Names.isUsed(state, name) ? null : findWriteMember(state, alias);
  }

  /** As {@link #findWriteTarget}, also if a stream or an index hides {@code alias}. */
  public static @Nullable String findWriteMember(ClusterState state, Resource alias) {
    Optional<String> flagged = findLatestMember(state, alias.getName(), listFlaggedTargets(alias));
    if (flagged.isPresent()) {
      return flagged.get();
    }
    SortedMap<String, @Nullable Boolean> members = readMembers(alias);
    return members.size() == 1 && members.get(members.firstKey()) == null
        ? members.firstKey()
        : null;
  }

  /** Returns the one of {@code members} with the latest change in alias {@code name}. */
  public static Optional<String> findLatestMember(
      ClusterState state, String name, List<String> members) {
    return members.stream()
        .max(
            Comparator.comparing(
                target -> getMemberOrigin(state, name, target), CatalogMarks.ORIGIN_ORDER));
  }

  /** Makes the member {@code target} the write index, unless it is that already. */
  public static void setWriteTarget(Transaction transaction, String name, String target) {
    Resource alias = requireNonNull(transaction.getState().findResource(Resource.Kind.ALIAS, name));
    if (!target.equals(findWriteMember(transaction.getState(), alias))) {
      setWriteFlag(transaction.getState(), name, target, true, transaction::putResource);
      clearOtherFlags(transaction, name, target);
    }
  }

  /** Returns the members other than {@code target} whose {@code true} it has unset. */
  private static List<String> clearOtherFlags(Transaction transaction, String name, String target) {
    Resource alias = requireNonNull(transaction.getState().findResource(Resource.Kind.ALIAS, name));
    List<String> others = Lists.copyWithout(listFlaggedTargets(alias), target);
    others.forEach(
        other -> setWriteFlag(transaction.getState(), name, other, null, transaction::putResource));
    return others;
  }

  /** A flag that lost in a merge would refuse the next move of the writes, or take them back. */
  private static void clearSupersededFlags(Transaction transaction, String name) {
    String target = findWriteTarget(transaction.getState(), name);
    if (target != null) {
      clearOtherFlags(transaction, name, target)
          .forEach(other -> transaction.recordChange(ChangeKeys.forAlias(name, other)));
    }
  }

  private static List<String> listFlaggedTargets(Resource alias) {
    return readMembers(alias).entrySet().stream()
        .filter(member -> Boolean.TRUE.equals(member.getValue()))
        .map(Map.Entry::getKey)
        .toList();
  }

  /** Returns each member's {@code is_write_index}, which is null if it was not set. */
  public static SortedMap<String, @Nullable Boolean> readMembers(Resource alias) {
    SortedMap<String, @Nullable Boolean> members = new TreeMap<>();
    JsonNode json = Json.MAPPER.readTree(alias.getJson());
    if (json.isArray()) {
      json.forEach(target -> members.put(target.stringValue(), null));
    } else {
      json.forEachEntry(
          (target, flag) -> members.put(target, flag.isNull() ? null : flag.booleanValue()));
    }
    return members;
  }

  /** Without flags the JSON is an array of names, which nodes of every feature level read. */
  private static Resource createAlias(String name, SortedMap<String, @Nullable Boolean> members) {
    boolean hasFlags = members.values().stream().anyMatch(Objects::nonNull);
    return Resource.newBuilder()
        .setKind(Resource.Kind.ALIAS)
        .setName(name)
        .setJson(Json.MAPPER.writeValueAsString(hasFlags ? members : members.keySet()))
        .build();
  }

  /**
   * Call it at a follower's promotion, before its indices change their roles. It keeps local
   * streams and indices out of mirrored aliases. The adoption of the real target restores the
   * member.
   */
  public static void removeLocalTargets(Transaction transaction) {
    ClusterState state = transaction.getState();
    Map<String, Long> marks = state.cluster().getCatalog().getSeenVersionsMap();
    for (Resource alias : state.listResources(Resource.Kind.ALIAS)) {
      for (String target : listTargets(alias)) {
        IndexInfo index = Names.findNewestIndex(state, target);
        // An unfollowed index is the one that the alias meant.
        if (index != null
            && !hasTarget(state, alias, target)
            && (index.getFromJoiner()
                || PendingDeletions.getFirstOrigin(index).getVersion() == 0
                || !CatalogMarks.coversTarget(marks, index))) {
          forceTarget(transaction, alias.getName(), target, false);
          transaction.removeChanges(List.of(ChangeKeys.forAlias(alias.getName(), target)));
        }
      }
    }
  }

  /** Returns the names in the {@code aliases} object of a template or a new index. */
  public static List<String> parseNames(JsonNode aliases) {
    if (!aliases.isObject() && !aliases.isMissingNode() && !aliases.isNull()) {
      throw ConvoyException.illegalArgument("[aliases] must be an object");
    }
    for (String name : aliases.propertyNames()) {
      Names.checkResourceName(name);
      JsonFields.getObject(aliases, name);
    }
    return List.copyOf(aliases.propertyNames());
  }

  public static void update(Transaction transaction, UpdateAliases request) {
    request.getChangesList().stream()
        .map(UpdateAliases.Change::getAlias)
        .distinct()
        .forEach(alias -> clearSupersededFlags(transaction, alias));
    for (UpdateAliases.Change change : request.getChangesList()) {
      PendingAliases.checkNotPending(transaction.getCluster(), change.getAlias());
      // A change without effect here still overrides an earlier one in another cluster.
      transaction.recordChange(ChangeKeys.forAlias(change.getAlias(), change.getTarget()));
      if (change.getRemove()) {
        changeTarget(transaction, change.getAlias(), change.getTarget(), false);
      } else {
        addTarget(transaction, change.getAlias(), change.getTarget());
        setWriteFlag(
            transaction.getState(),
            change.getAlias(),
            change.getTarget(),
            change.hasIsWriteIndex() ? change.getIsWriteIndex() : null,
            updated -> Resources.put(transaction, updated));
      }
    }
    // One request may move the flag in either order.
    request.getChangesList().stream()
        .filter(UpdateAliases.Change::getIsWriteIndex)
        .map(UpdateAliases.Change::getAlias)
        .distinct()
        .forEach(alias -> checkOneWriteTarget(transaction.getState(), alias));
  }

  /** Returns the aliases of each stream and plain index, as the fields of a detached index. */
  public static Map<String, DetachedIndex> describeMemberships(ClusterState state) {
    Map<String, DetachedIndex> memberships = new HashMap<>();
    for (Resource alias : state.listResources(Resource.Kind.ALIAS)) {
      SortedMap<String, @Nullable Boolean> members = readMembers(alias);
      IndexOrigin latestChange =
          members.keySet().stream()
              .map(target -> getMemberOrigin(state, alias.getName(), target))
              .max(TIME_ORDER)
              .orElseGet(IndexOrigin::getDefaultInstance);
      members.forEach(
          (target, flag) -> {
            DetachedIndex.Builder membership =
                memberships.getOrDefault(target, DetachedIndex.getDefaultInstance()).toBuilder()
                    .addAliases(alias.getName());
            if (flag != null) {
              membership.putWriteFlags(alias.getName(), flag);
            }
            if (members.size() == 1) {
              membership.addUnsharedAliases(alias.getName());
            }
            if (TIME_ORDER.compare(latestChange, membership.getAliasesOrigin()) >= 0) {
              membership.setAliasesOrigin(latestChange);
            }
            memberships.put(target, membership.build());
          });
    }
    return memberships;
  }

  /**
   * Returns whether {@code member} is known to have entered {@code alias} after {@code source} was
   * described.
   */
  public static boolean hasJoinedSince(
      ClusterState state, String alias, String member, DetachedIndex source) {
    return source.hasAliasesOrigin()
        && TIME_ORDER.compare(getMemberOrigin(state, alias, member), source.getAliasesOrigin()) > 0;
  }

  private static IndexOrigin getMemberOrigin(ClusterState state, String alias, String member) {
    return CatalogChanges.getOrigin(state, ChangeKeys.forAlias(alias, member));
  }

  /**
   * Adds a restored {@code target} with the {@code is_write_index} of its source. If another member
   * has {@code true}, that one keeps the writes.
   *
   * @param writeTarget the alias's write index, if it is to get that flag first
   */
  public static void addRestoredTarget(
      Transaction transaction,
      String name,
      String target,
      @Nullable Boolean flag,
      @Nullable String writeTarget) {
    if (writeTarget != null) {
      setWriteFlag(transaction.getState(), name, writeTarget, true, transaction::putResource);
    }
    Resource alias = transaction.getState().findResource(Resource.Kind.ALIAS, name);
    boolean hasWriteTarget = alias != null && !listFlaggedTargets(alias).isEmpty();
    addTarget(transaction, name, target);
    if (flag != null) {
      setWriteFlag(
          transaction.getState(), name, target, flag && !hasWriteTarget, transaction::putResource);
    }
  }

  /** Removes {@code target} for a merge, and passes its writes to the member {@code successor}. */
  public static void replaceTarget(
      Transaction transaction, String name, String target, String successor) {
    if (target.equals(findWriteTarget(transaction.getState(), name))) {
      setWriteFlag(transaction.getState(), name, successor, true, transaction::putResource);
    }
    forceTarget(transaction, name, target, false);
  }

  private static void checkOneWriteTarget(ClusterState state, String name) {
    Resource alias = state.findResource(Resource.Kind.ALIAS, name);
    if (alias != null && listFlaggedTargets(alias).size() > 1) {
      throw ConvoyException.illegalArgument(
          "alias [%s] has more than one write index %s".formatted(name, listFlaggedTargets(alias)));
    }
  }

  /**
   * Gives {@code target} the membership and the flag that {@code sourceTarget} has in {@code
   * source}.
   */
  public static void copyMember(
      Transaction transaction,
      String alias,
      String target,
      ClusterState source,
      String sourceTarget) {
    setMember(
        transaction,
        alias,
        target,
        CatalogChanges.listAliasTargets(source, alias).contains(sourceTarget),
        findWriteFlag(source, alias, sourceTarget));
  }

  /** Sets a merged value. {@code flag} must be null unless {@code isMember}. */
  public static void setMember(
      Transaction transaction,
      String alias,
      String target,
      boolean isMember,
      @Nullable Boolean flag) {
    forceTarget(transaction, alias, target, isMember);
    setWriteFlag(transaction.getState(), alias, target, flag, transaction::putResource);
  }

  /** {@code flag} must be null unless {@code target} is a member. */
  private static void setWriteFlag(
      ClusterState state,
      String name,
      String target,
      @Nullable Boolean flag,
      Consumer<Resource> putAlias) {
    Resource alias = state.findResource(Resource.Kind.ALIAS, name);
    if (alias != null && !Objects.equals(flag, readMembers(alias).get(target))) {
      SortedMap<String, @Nullable Boolean> members = readMembers(alias);
      members.put(target, flag);
      putAlias.accept(createAlias(name, members));
    }
  }

  /** Returns the aliases that the templates give an index or a stream called {@code name}. */
  static List<String> listTemplateAliases(ClusterState state, String name) {
    IndexTemplate template = IndexTemplate.findMatching(state, name);
    return template == null
        ? List.of()
        : template.composeContent(state).aliases().stream()
            .map(alias -> alias.replace("{index}", name))
            .toList();
  }

  /** Enters a new index or stream into its template's aliases and {@code requestedAliases}. */
  static void addNewTarget(Transaction transaction, String name, List<String> requestedAliases) {
    Lists.computeUnion(listTemplateAliases(transaction.getState(), name), requestedAliases)
        .forEach(alias -> addTarget(transaction, alias, name));
  }

  /**
   * Enters an index or stream that a merge needs into the aliases of a new one called {@code
   * originalName}. A merge must not fail, so an alias that cannot be created is skipped. So is one
   * for which the catalog already records a change of this target.
   */
  public static void addAdoptedTarget(Transaction transaction, String name, String originalName) {
    tryJoinAliases(
        name,
        () -> {
          for (String alias : listTemplateAliases(transaction.getState(), originalName)) {
            if (!transaction.getState().changes().containsKey(ChangeKeys.forAlias(alias, name))) {
              tryJoinAliases(
                  name,
                  () ->
                      transaction.runAtomically(
                          transaction.getNowMillis(), _ -> addTarget(transaction, alias, name)));
            }
          }
        });
  }

  private static void tryJoinAliases(String name, Runnable change) {
    try {
      change.run();
    } catch (ConvoyException refusal) {
      LOGGER.log(
          System.Logger.Level.WARNING,
          "[{0}] cannot join an alias of its template: {1}",
          name,
          refusal.getReason());
    }
  }

  public static void addTarget(Transaction transaction, String alias, String target) {
    ClusterState state = transaction.getState();
    ConflictStreamName.checkUnreserved(alias);
    if (Names.isUsed(state, alias)) {
      throw new ConvoyException(
          ErrorCode.INVALID_ALIAS_NAME,
          "an index or data stream exists with the same name as the alias [" + alias + "]");
    }
    if (!Names.isUsed(state, target)) {
      throw ConvoyException.indexNotFound(target);
    }
    // A local alias would hide, or be replaced by, the leader's alias of that name.
    Following.checkNameIsLocal(state, alias);
    changeTarget(transaction, alias, target, true);
  }

  /** Keeps a later index with the name of a deleted one out of its aliases. */
  public static void removeDeletedTarget(Transaction transaction, String target) {
    for (Resource alias : transaction.getState().listResources(Resource.Kind.ALIAS)) {
      if (!alias.getFollowed() && listTargets(alias).contains(target)) {
        forceTarget(transaction, alias.getName(), target, false);
      }
    }
  }

  /**
   * Repeats the alias changes of {@code target} in {@code before} that follow {@code tombstone}.
   */
  public static void restoreLaterChanges(
      Transaction transaction, ClusterState before, String target, IndexOrigin tombstone) {
    for (String key : CatalogChanges.listKeys(before, ChangeKeys.forAlias("", target))) {
      CatalogChange change = CatalogChanges.getChange(before, key);
      if (CatalogMarks.ORIGIN_ORDER.compare(change.getOrigin(), tombstone) > 0) {
        String alias = ChangeKeys.parse(key).item();
        copyMember(transaction, alias, target, before, target);
        transaction.putChange(change);
      }
    }
  }

  /**
   * Keeps merges and templates from adding the new index {@code name} to an alias of {@code
   * target}.
   */
  public static void excludeFromAliases(Transaction transaction, String name, String target) {
    for (Resource alias : transaction.getState().listResources(Resource.Kind.ALIAS)) {
      if (listTargets(alias).contains(target)) {
        CatalogChanges.recordOwnChange(
            transaction,
            CatalogChange.newBuilder().setKey(ChangeKeys.forAlias(alias.getName(), name)));
      }
    }
  }

  /** Changes a member for a merge or a deletion, which no limit may refuse. */
  public static void forceTarget(
      Transaction transaction, String alias, String target, boolean included) {
    updateTargets(
        transaction.getState(),
        alias,
        target,
        included,
        transaction::putResource,
        transaction::removeResource);
  }

  private static void changeTarget(
      Transaction transaction, String alias, String target, boolean included) {
    updateTargets(
        transaction.getState(),
        alias,
        target,
        included,
        updated -> Resources.put(transaction, updated),
        key -> Resources.delete(transaction, key));
  }

  private static void updateTargets(
      ClusterState state,
      String alias,
      String target,
      boolean included,
      Consumer<Resource> putAlias,
      Consumer<Resource> deleteAlias) {
    Resource current = state.findResource(Resource.Kind.ALIAS, alias);
    SortedMap<String, @Nullable Boolean> members =
        current == null ? new TreeMap<>() : readMembers(current);
    if (members.containsKey(target) == included) {
      return;
    }
    if (included) {
      members.put(target, null);
    } else {
      members.remove(target);
    }
    (members.isEmpty() ? deleteAlias : putAlias).accept(createAlias(alias, members));
  }
}
