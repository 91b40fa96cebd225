package dev.convoy.simulation;

import static java.util.Objects.requireNonNull;

import dev.convoy.model.ClusterState;
import dev.convoy.model.ConvoyException;
import dev.convoy.model.Json;
import dev.convoy.model.proto.Command;
import dev.convoy.model.proto.IndexInfo;
import dev.convoy.model.proto.MetadataDelta;
import dev.convoy.model.proto.Resource;
import dev.convoy.model.proto.Rollover;
import dev.convoy.model.proto.StreamInfo;
import dev.convoy.protocol.controller.Controller;
import dev.convoy.protocol.controller.catalog.IndexTemplate;
import dev.convoy.protocol.controller.catalog.Resources;
import dev.convoy.protocol.controller.leadership.Leadership;
import dev.convoy.protocol.controller.lifecycle.LifecyclePolicies;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Checks that the retention of the indices of {@link PolicyCommands} shrinks only where a user
 * asked for that. It follows what each user's cluster held, and reads no marks. An origin only
 * identifies a request, and is never ordered.
 */
final class RetentionChecker {
  private static final String HOLD_PREFIX = "_held:";

  private final Map<Long, IndexRecord> recordsByUuid = new HashMap<>();

  /** By the retention in milliseconds, which identifies a version of a policy and its copies. */
  private final Map<Long, PolicyChange> policyChanges = new HashMap<>();

  /** The clusters in which a user has made a change while they held the target. */
  private final Map<Target, Set<String>> clustersByTarget = new HashMap<>();

  /** By retention: the shorter policies of the same name that it has replaced in a step. */
  private final Map<Long, Set<Long>> displacedMillisByMillis = new HashMap<>();

  private final Map<Integer, String> templateNamesBySerial = new HashMap<>();

  /** The templates that users stored on followers. They replace none of the shared catalog. */
  private final Set<Integer> localSerials = new HashSet<>();

  /** The indices that a follower has held as its own, after an unfollow or from their creation. */
  private final Set<Long> localUuids = new HashSet<>();

  private int latestSerial;

  /**
   * One version of a policy.
   *
   * @param knownUuids the indices that had the policy in the user's cluster
   * @param knownTargets their targets, and the streams that a user created with this version
   * @param heldTargets all targets of that cluster
   */
  private record PolicyChange(
      String policyName,
      long replacedMillis,
      Set<Long> knownUuids,
      Set<Target> knownTargets,
      Set<Target> heldTargets) {}

  private record Replacement(long formerMillis, long millis) {}

  /** A plain index, or the generations that descend from one creation of a stream. */
  private record Target(long firstUuid, boolean wasLocal) {}

  /** {@code serialAtCreation} is that of the newest template that any cluster had stored. */
  private static final class IndexRecord {
    final Target target;
    final int serialAtCreation;
    final Set<Long> heldMillis = new HashSet<>();
    final Set<Long> requestedMillis = new HashSet<>();
    final PolicyAssignments assignments = new PolicyAssignments();
    boolean hasOwnPolicy;

    /** The missing policies that a user has named for it. */
    final Set<String> awaitedNames = new HashSet<>();

    /** By retention: the requests for it, less the users' commands that have replaced it. */
    final Map<Long, Integer> requestCountsByMillis = new HashMap<>();

    /** In the order in which users made them. */
    final List<Replacement> replacements = new ArrayList<>();

    /** By retention: the number of replacements that precede the last request for it. */
    final Map<Long, Integer> replacementCountsByMillis = new HashMap<>();

    /** Whether it had a policy of the shared catalog, and not only as a local index. */
    boolean hasSharedPolicy;

    /** The newest template that a cluster with this index has had for its stream. */
    int newestSerial;

    /** The policies that users who had this index have chosen for its successors. */
    final Set<String> successorPolicyNames = new HashSet<>();

    IndexRecord(Target target, int serialAtCreation) {
      this.target = target;
      hasSharedPolicy = !target.wasLocal;
      this.serialAtCreation = serialAtCreation;
    }

    /** Returns whether users have replaced each request for {@code millis}, up to {@code later}. */
    boolean isSuperseded(long millis, long later) {
      Set<Long> reached = new HashSet<>(Set.of(millis));
      int firstIndex = replacementCountsByMillis.getOrDefault(millis, 0);
      for (Replacement replacement : replacements.subList(firstIndex, replacements.size())) {
        if (reached.contains(replacement.formerMillis)) {
          reached.add(replacement.millis);
        }
      }
      return reached.contains(later) && requestCountsByMillis.getOrDefault(millis, 1) <= 0;
    }
  }

  /** Runs a command of {@link PolicyCommands}, and returns whether the cluster has accepted it. */
  boolean tryCommand(Controller controller, Command command, long nowMillis) {
    ClusterState before = controller.getState();
    try {
      controller.execute(command, nowMillis);
    } catch (ConvoyException refusal) {
      return false;
    }
    checkHolds(command, before.omitDeletedIndices(), controller.getState().omitDeletedIndices());
    recordCommand(command, before, controller.getState());
    return true;
  }

  /** Records that {@code cluster} has forgotten its states after {@code stateVersion}. */
  void recordReplacement(String cluster, long stateVersion) {
    recordsByUuid
        .values()
        .forEach(record -> record.assignments.forgetRequests(cluster, stateVersion));
  }

  private void recordCommand(Command command, ClusterState before, ClusterState after) {
    recordState(before);
    recordReplacements(command, before, after);
    recordState(after);
    Set<Target> targets =
        listIndices(after).stream()
            .map(index -> getRecord(index).target)
            .collect(Collectors.toSet());
    for (Target target : targets) {
      clustersByTarget.computeIfAbsent(target, _ -> new HashSet<>()).add(after.cluster().getName());
    }
    if (!Leadership.isLeader(after.cluster())) {
      listIndices(after).stream()
          .filter(index -> !index.hasFollow())
          .forEach(index -> localUuids.add(index.getUuid()));
    }
    Resource put = command.getPutResource();
    if (put.getKind() == Resource.Kind.LIFECYCLE_POLICY) {
      List<IndexInfo> users =
          listIndices(after).stream()
              .filter(index -> getPolicyName(after, index).equals(put.getName()))
              .toList();
      policyChanges.put(
          getRetentionMillis(after, put.getName()),
          new PolicyChange(
              put.getName(),
              getRetentionMillis(before, put.getName()),
              users.stream().map(IndexInfo::getUuid).collect(Collectors.toSet()),
              users.stream()
                  .map(index -> getRecord(index).target)
                  .collect(Collectors.toCollection(HashSet::new)),
              targets));
    } else if (command.hasPutResource() && put.getKind() == Resource.Kind.INDEX_TEMPLATE) {
      latestSerial = getSerial(put);
      templateNamesBySerial.put(latestSerial, put.getName());
      if (!Leadership.isLeader(after.cluster())) {
        localSerials.add(latestSerial);
      }
    }
    Resource.Kind kind = Resource.Kind.INDEX_TEMPLATE;
    if (!before.listResources(kind).equals(after.listResources(kind))) {
      // A user who has these generations chooses this template only for their successors.
      for (StreamInfo stream : after.streams().values()) {
        ClusterState next = tryRollOver(after, stream.getName());
        int serial = next == null ? 0 : getTemplateSerial(next, stream.getName());
        for (long uuid : stream.getIndexUuidsList()) {
          IndexRecord record = requireNonNull(recordsByUuid.get(uuid));
          record.newestSerial = Math.max(record.newestSerial, serial);
          if (next != null) {
            record.successorPolicyNames.add(getWritePolicyName(next, stream.getName()));
          }
        }
      }
    }
    if (command.hasCreateStream()) {
      IndexInfo first = getWriteIndex(after, command.getCreateStream());
      PolicyChange change = policyChanges.get(getRetentionMillis(after, first));
      if (change != null) {
        change.knownTargets.add(getRecord(first).target);
      }
    }
    for (IndexInfo index : listIndices(after)) {
      if (namesPolicy(command, before, after, index)) {
        if (getRetentionMillis(after, index) == Long.MAX_VALUE) {
          getRecord(index).awaitedNames.add(getPolicyName(after, index));
        }
        getRecord(index).requestedMillis.add(getRetentionMillis(after, index));
        getRecord(index)
            .assignments
            .recordRequest(
                before,
                after,
                index.getUuid(),
                getPolicyName(after, index),
                getRetentionMillis(after, index));
        getRecord(index).hasOwnPolicy = true;
        getRecord(index).hasSharedPolicy |= Leadership.isLeader(after.cluster());
      }
    }
  }

  private void recordReplacements(Command command, ClusterState before, ClusterState after) {
    for (IndexInfo index : listIndices(before)) {
      IndexRecord record = getRecord(index);
      long formerMillis = getRetentionMillis(before, index);
      long millis = getRetentionMillis(after, index);
      if (namesPolicy(command, before, after, index) && record.heldMillis.contains(millis)) {
        int count = Math.max(0, record.requestCountsByMillis.getOrDefault(millis, 1));
        record.requestCountsByMillis.put(millis, count + 1);
        record.replacementCountsByMillis.put(millis, record.replacements.size());
      }
      if (millis != formerMillis) {
        var replacement = new Replacement(formerMillis, millis);
        if (!record.replacements.contains(replacement)) {
          record.requestCountsByMillis.put(
              formerMillis, record.requestCountsByMillis.getOrDefault(formerMillis, 1) - 1);
        }
        record.replacements.add(replacement);
      }
    }
  }

  /** A user who puts a policy also names it for the indices that were held under it. */
  private static boolean namesPolicy(
      Command command, ClusterState before, ClusterState after, IndexInfo index) {
    Resource put = command.getPutResource();
    return command
            .getUpdateIndexSettings()
            .getIndexUuidsList()
            .contains(getVisibleIndex(after, index).getUuid())
        || (put.getKind() == Resource.Kind.LIFECYCLE_POLICY
            && getPolicyName(before, index).equals(HOLD_PREFIX + put.getName())
            && getPolicyName(after, index).equals(put.getName()));
  }

  /**
   * Checks a step without users' commands. Whatever users have asked for elsewhere, it shortens the
   * retention of no index that the cluster writes or adopts, and so releases no hold.
   */
  static void checkNoDeletionStarts(
      ClusterState before, ClusterState after, List<ClusterState> others) {
    for (IndexInfo index : listIndices(after)) {
      if (!index.hasFollow()) {
        findShortestSource(before, after, others, index)
            .ifPresent(source -> checkRetained(source, after, index));
      }
    }
  }

  /** Checks that the put of a policy has released its holds, and no command any other hold. */
  private static void checkHolds(Command command, ClusterState before, ClusterState after) {
    Resource put = command.getPutResource();
    for (IndexInfo index : listIndices(before)) {
      String formerName = getPolicyName(before, index);
      if (formerName.startsWith(HOLD_PREFIX)
          && !index.hasFollow()
          && after.indices().containsKey(index.getUuid())) {
        boolean isReleased = !getPolicyName(after, index).equals(formerName);
        boolean isRequested =
            namesPolicy(command, before, after, index)
                || (put.getKind() == Resource.Kind.LIFECYCLE_POLICY
                    && formerName.equals(HOLD_PREFIX + put.getName()));
        check(
            isReleased == isRequested,
            after,
            index,
            isReleased ? "releases its hold without a request" : "keeps its hold after a request");
      }
    }
  }

  /**
   * Checks one cluster's step.
   *
   * @param others the states of the other clusters, from which it may have adopted indices
   */
  void checkStep(ClusterState before, ClusterState after, List<ClusterState> others) {
    recordState(before);
    recordDisplacedPolicies(before, after);
    for (IndexInfo index : listIndices(after)) {
      if (!index.hasFollow() && recordsByUuid.containsKey(index.getUuid())) {
        ClusterState former = findShortestSource(before, after, others, index).orElse(after);
        long formerMillis = getRetentionMillis(former, index);
        long millis = getRetentionMillis(after, index);
        check(
            millis >= formerMillis
                || isPermitted(after, others, index, formerMillis)
                || isNewlyAssigned(former, after, index)
                || isAwaited(former, index, millis)
                || displacedMillisByMillis.getOrDefault(millis, Set.of()).stream()
                    .anyMatch(displaced -> isAwaited(former, index, displaced)),
            after,
            index,
            "keeps it for %d ms in place of %d ms".formatted(millis, formerMillis));
      }
    }
    recordState(after);
    if (!before.resources().equals(after.resources())
        || !before.indices().keySet().containsAll(after.indices().keySet())) {
      after.streams().values().stream()
          .filter(stream -> stream.getName().startsWith(PolicyCommands.PREFIX))
          .forEach(stream -> checkGenerations(after, stream));
    }
  }

  private void recordDisplacedPolicies(ClusterState before, ClusterState after) {
    for (Resource policy : before.listResources(Resource.Kind.LIFECYCLE_POLICY)) {
      long formerMillis = getRetentionMillis(before, policy.getName());
      long millis = getRetentionMillis(after, policy.getName());
      if (formerMillis < millis && Leadership.isLeader(before.cluster())) {
        Set<Long> displaced = displacedMillisByMillis.computeIfAbsent(millis, _ -> new HashSet<>());
        displaced.add(formerMillis);
        displaced.addAll(displacedMillisByMillis.getOrDefault(formerMillis, Set.of()));
      }
    }
  }

  private static Optional<ClusterState> findShortestSource(
      ClusterState before, ClusterState after, List<ClusterState> others, IndexInfo index) {
    return listSources(before, after, others, index).stream()
        .min(Comparator.comparingLong(state -> getRetentionMillis(state, index)));
  }

  /**
   * Returns the states from which {@code after} may have {@code index}. For an adopted one, that is
   * the member whose report the step has merged or, if no holder is such a member, every holder.
   */
  private static List<ClusterState> listSources(
      ClusterState before, ClusterState after, List<ClusterState> others, IndexInfo index) {
    if (before.indices().containsKey(index.getUuid())) {
      return List.of(before);
    }
    Set<String> mergedNames =
        new HashSet<>(before.cluster().getFailover().getUnadoptedClustersList());
    after.cluster().getFailover().getUnadoptedClustersList().forEach(mergedNames::remove);
    List<ClusterState> holders =
        others.stream().filter(state -> state.indices().containsKey(index.getUuid())).toList();
    List<ClusterState> reporters =
        holders.stream().filter(state -> mergedNames.contains(state.cluster().getName())).toList();
    return reporters.isEmpty() ? holders : reporters;
  }

  /**
   * Checks a step without users' commands, from {@code before} of the cluster that created {@code
   * stream} as a local one. Until a user of another cluster has seen it, its next generation must
   * be kept as long in {@code after}.
   */
  void checkLocalStream(ClusterState before, ClusterState after, String stream) {
    IndexInfo writeIndex = getWriteIndex(before, stream);
    Target target = getRecord(writeIndex).target;
    IndexInfo entry = after.indices().get(writeIndex.getUuid());
    ClusterState formerNext = tryRollOver(before, stream);
    ClusterState next = entry == null ? null : tryRollOver(after, entry.getStream());
    if (target.wasLocal
        && Set.of(before.cluster().getName()).equals(clustersByTarget.get(target))
        && entry != null
        && formerNext != null
        && next != null) {
      long formerMillis = getRetentionMillis(formerNext, getWriteIndex(formerNext, stream));
      long millis = getRetentionMillis(next, getWriteIndex(next, entry.getStream()));
      check(
          millis >= formerMillis,
          after,
          entry,
          "would keep the next one for %d ms in place of %d ms".formatted(millis, formerMillis));
    }
  }

  /** No change of the leader shortens the retention of a local or unfollowed index. */
  static void checkMirroring(ClusterState before, ClusterState after) {
    listIndices(before).stream()
        .filter(index -> !index.hasFollow())
        .forEach(index -> checkRetained(before, after, index));
  }

  /**
   * The merge of two leaders' copies that an unfollow has separated keeps the retention of both.
   */
  static void checkUnitedCopies(ClusterState leader, ClusterState member, ClusterState merged) {
    for (IndexInfo index : listIndices(leader)) {
      IndexInfo other = member.indices().get(index.getUuid());
      if (other != null
          && !Set.copyOf(other.getUnfollowIdsList())
              .equals(Set.copyOf(index.getUnfollowIdsList()))) {
        checkRetained(leader, merged, index);
        checkRetained(member, merged, index);
      }
    }
  }

  private static void checkRetained(ClusterState before, ClusterState after, IndexInfo index) {
    long formerMillis = getRetentionMillis(before, index);
    long millis =
        after.indices().containsKey(index.getUuid()) ? getRetentionMillis(after, index) : 0;
    check(
        millis >= formerMillis,
        after,
        index,
        "keeps the copy of %s for %d ms in place of %d ms"
            .formatted(before.cluster().getName(), millis, formerMillis));
  }

  /** Returns each index's name, policy and retention in milliseconds, for a trace. */
  static List<String> describeRetentions(ClusterState state) {
    return listIndices(state).stream()
        .map(
            index ->
                "%s (%d) %s=%d"
                    .formatted(
                        index.getName(),
                        index.getUuid(),
                        LifecyclePolicies.getPolicyName(index.getSettingsMap()),
                        getRetentionMillis(state, index)))
        .sorted()
        .toList();
  }

  /** Returns the least age at which the cluster of {@code state} may delete {@code index}. */
  long computeMinAgeMillis(ClusterState state, IndexInfo index) {
    // The step that deletes it may also have changed its policy.
    return policyChanges.keySet().stream()
        .filter(millis -> isRequested(getRecord(index), millis))
        .reduce(getRetentionMillis(state, index), Math::min);
  }

  /**
   * An index may name a policy that does not exist yet. It awaits the one that a user then creates
   * in a cluster that has its target.
   */
  private boolean isAwaited(ClusterState before, IndexInfo index, long millis) {
    String name = getPolicyName(before, index);
    PolicyChange creation = policyChanges.get(findFirstVersion(millis));
    return creation != null
        && creation.policyName.equals(name)
        && creation.heldTargets.contains(getRecord(index).target)
        && before.findResource(Resource.Kind.LIFECYCLE_POLICY, name) == null;
  }

  /**
   * Returns whether {@code index} has the policy of a request that {@code former} has neither held
   * nor replaced. The request includes the later versions that users have made for the index, and
   * the creation of a missing policy.
   */
  private boolean isNewlyAssigned(ClusterState former, ClusterState after, IndexInfo index) {
    IndexInfo visible = getVisibleIndex(after, index);
    if (getVisibleIndex(former, index).getUuid() != visible.getUuid()) {
      return false;
    }
    PolicyAssignments.Assignment assignment =
        getRecord(visible).assignments.findUnseenRequest(former, after, visible.getUuid());
    long millis = getRetentionMillis(after, index);
    return assignment != null
        && assignment.policyName().equals(getPolicyName(after, index))
        && (assignment.millis() == millis
            || assignment.millis() == Long.MAX_VALUE
            || isLaterVersion(millis, assignment.millis()))
        && isRequested(getRecord(index), millis);
  }

  /** A step can shorten a retention on request, and extend it again by less. */
  private boolean isPermitted(
      ClusterState state, List<ClusterState> others, IndexInfo index, long formerMillis) {
    IndexRecord record = getRecord(index);
    long millis = getRetentionMillis(state, index);
    Stream<Long> versions =
        Stream.concat(Stream.of(state), others.stream())
            .flatMap(
                holder ->
                    holder.listResources(Resource.Kind.LIFECYCLE_POLICY).stream()
                        .map(policy -> getRetentionMillis(holder, policy.getName())));
    return Stream.concat(record.requestedMillis.stream(), versions)
        .filter(
            candidate ->
                isLaterVersion(candidate, formerMillis)
                    || !record.isSuperseded(candidate, formerMillis))
        .anyMatch(candidate -> candidate <= millis && isRequested(record, candidate));
  }

  /**
   * A user asks for {@code millis} by naming the policy for the index, or by changing a policy in a
   * cluster where its target has that policy. A change of the shared policy that the index had
   * counts too.
   */
  private boolean isRequested(IndexRecord record, long millis) {
    PolicyChange change = policyChanges.get(millis);
    // A user who names a missing policy asks for whichever one gets that name.
    if (record.requestedMillis.contains(millis)
        || (change != null && record.awaitedNames.contains(change.policyName))) {
      return true;
    }
    if (change != null
        && record.hasSharedPolicy
        && record.heldMillis.stream()
            .anyMatch(held -> findFirstVersion(held) == findFirstVersion(millis))) {
      return true;
    }
    while (change != null && !change.knownTargets.contains(record.target)) {
      change = policyChanges.get(change.replacedMillis);
    }
    return change != null;
  }

  /** A version of a policy is never superseded by a version that it has replaced. */
  private boolean isLaterVersion(long millis, long formerMillis) {
    PolicyChange change = policyChanges.get(millis);
    return change != null
        && change.replacedMillis != Long.MAX_VALUE
        && (change.replacedMillis == formerMillis
            || isLaterVersion(change.replacedMillis, formerMillis));
  }

  /** Returns the retention with which the policy of {@code millis} was created. */
  private long findFirstVersion(long millis) {
    PolicyChange change = policyChanges.get(millis);
    return change == null || change.replacedMillis == Long.MAX_VALUE
        ? millis
        : findFirstVersion(change.replacedMillis);
  }

  /** Checks the generations that were created after their template had been replaced. */
  private void checkGenerations(ClusterState after, StreamInfo stream) {
    ClusterState next = tryRollOver(after, stream.getName());
    if (next == null) {
      return;
    }
    String nextPolicyName = getWritePolicyName(next, stream.getName());
    long nextMillis = getRetentionMillis(next, nextPolicyName);
    IndexInfo writeIndex = getWriteIndex(after, stream.getName());
    int serial = getTemplateSerial(next, stream.getName());
    for (long uuid : stream.getIndexUuidsList()) {
      IndexInfo index = requireNonNull(after.indices().get(uuid));
      IndexRecord record = getRecord(index);
      boolean isStale =
          Math.max(getSerial(index), record.newestSerial) < serial
              && serial <= record.serialAtCreation
              && !localSerials.contains(serial)
              && Objects.equals(
                  templateNamesBySerial.get(getSerial(index)), templateNamesBySerial.get(serial));
      record.newestSerial = Math.max(record.newestSerial, serial);
      boolean wasLocal = record.target.wasLocal || localUuids.contains(uuid);
      if (isStale && !wasLocal) {
        check(!index.equals(writeIndex), after, index, "writes to it under a replaced template");
        long millis = getRetentionMillis(after, index);
        PolicyChange change = policyChanges.get(millis);
        check(
            millis >= nextMillis
                || record.hasOwnPolicy
                || (record.successorPolicyNames.contains(nextPolicyName)
                    && millis >= computeMillisWithoutOverrides(after, stream.getName()))
                || awaitsNewerTemplate(after, serial, record.serialAtCreation)
                || (change != null && change.knownUuids.contains(uuid)),
            after,
            index,
            "leaves it the shorter policy of a replaced template");
      }
    }
  }

  /**
   * Returns the retention of the next generation of {@code stream} by the users' templates alone. A
   * merge's override has the serial of the winning template, but the policy of the losing one.
   */
  private static long computeMillisWithoutOverrides(ClusterState state, String stream) {
    MetadataDelta.Builder removal = MetadataDelta.newBuilder().setVersion(state.version());
    state.listResources(Resource.Kind.INDEX_TEMPLATE).stream()
        .filter(template -> IndexTemplate.parse(template).priority() == Long.MAX_VALUE)
        .forEach(template -> removal.addRemovedResources(Resources.toKey(template)));
    ClusterState next = tryRollOver(state.apply(removal.build()), stream);
    return next == null
        ? Long.MAX_VALUE
        : getRetentionMillis(next, getWritePolicyName(next, stream));
  }

  /** Without a template, a write index inherits a hold, which no template has asked for. */
  private static String getWritePolicyName(ClusterState state, String stream) {
    return getPolicyName(state, getWriteIndex(state, stream)).replace(HOLD_PREFIX, "");
  }

  /**
   * Returns whether a template up to {@code maxSerial} has replaced that of {@code serial}, and the
   * leader of {@code state} has yet to merge a catalog that may hold it.
   */
  private boolean awaitsNewerTemplate(ClusterState state, int serial, int maxSerial) {
    String name = templateNamesBySerial.get(serial);
    return state.cluster().getFailover().getUnadoptedClustersCount() > 0
        && IntStream.rangeClosed(serial + 1, maxSerial)
            .anyMatch(later -> Objects.equals(templateNamesBySerial.get(later), name));
  }

  private void recordState(ClusterState state) {
    for (StreamInfo stream : state.streams().values()) {
      Target target = null;
      for (long uuid : stream.getIndexUuidsList()) {
        target = recordIndex(state, requireNonNull(state.indices().get(uuid)), target);
      }
      if (!stream.getTemplateProblem().isEmpty()) {
        // It has the serial of its predecessor.
        IndexRecord record = getRecord(getWriteIndex(state, stream.getName()));
        record.newestSerial =
            Math.max(record.newestSerial, getTemplateSerial(state, stream.getName()));
      }
    }
    listIndices(state).forEach(index -> recordIndex(state, index, null));
  }

  private Target recordIndex(ClusterState state, IndexInfo index, @Nullable Target streamTarget) {
    IndexRecord record =
        recordsByUuid.computeIfAbsent(
            index.getUuid(),
            uuid ->
                new IndexRecord(
                    streamTarget != null
                        ? streamTarget
                        : new Target(uuid, !Leadership.isLeader(state.cluster())),
                    latestSerial));
    record.heldMillis.add(getRetentionMillis(state, index));
    record.assignments.recordState(state, index.getUuid());
    return record.target;
  }

  private IndexRecord getRecord(IndexInfo index) {
    return requireNonNull(recordsByUuid.get(index.getUuid()));
  }

  /**
   * Returns the state after a rollover, which no invalid template prevents. Returns null if the
   * cluster may not change the stream.
   */
  private static @Nullable ClusterState tryRollOver(ClusterState state, String stream) {
    Controller controller =
        SimulatedMappings.createController(
            state.cluster().getName(), state, new SplittableRandom(0));
    try {
      controller.execute(
          Command.newBuilder()
              .setRollover(Rollover.newBuilder().setStream(stream).setForRecovery(true))
              .build(),
          1);
      return controller.getState();
    } catch (ConvoyException refusal) {
      return null;
    }
  }

  private static void check(boolean holds, ClusterState state, IndexInfo index, String problem) {
    Invariant.NO_EARLY_DELETION.check(
        holds,
        () -> "%s has %s and %s".formatted(state.cluster().getName(), index.getName(), problem));
  }

  private static List<IndexInfo> listIndices(ClusterState state) {
    return state.indices().values().stream()
        .filter(index -> ClusterState.getAccessName(index).startsWith(PolicyCommands.PREFIX))
        .toList();
  }

  private static IndexInfo getWriteIndex(ClusterState state, String stream) {
    long uuid = requireNonNull(state.streams().get(stream)).getIndexUuidsList().getLast();
    return requireNonNull(state.indices().get(uuid));
  }

  /** Returns the entry of {@code state} whose policy deletes the documents of {@code index}. */
  private static IndexInfo getVisibleIndex(ClusterState state, IndexInfo index) {
    IndexInfo entry = state.indices().getOrDefault(index.getUuid(), index);
    return state.indices().getOrDefault(entry.getMergedInto(), entry);
  }

  /** Returns the serial of the template of the write index, also if that template was invalid. */
  private static int getTemplateSerial(ClusterState state, String streamName) {
    StreamInfo stream = requireNonNull(state.streams().get(streamName));
    Resource template = state.findResource(Resource.Kind.INDEX_TEMPLATE, stream.getTemplate());
    return stream.getTemplateProblem().isEmpty() || template == null
        ? getSerial(getWriteIndex(state, streamName))
        : getSerial(template);
  }

  private static int getSerial(Resource template) {
    return Json.MAPPER
        .readTree(template.getJson())
        .at("/template/settings/" + PolicyCommands.SERIAL_SETTING)
        .asInt(0);
  }

  private static int getSerial(IndexInfo index) {
    return Integer.parseInt(index.getSettingsOrDefault(PolicyCommands.SERIAL_SETTING, "0"));
  }

  private static long getRetentionMillis(ClusterState state, IndexInfo index) {
    return getRetentionMillis(state, getPolicyName(state, index));
  }

  private static String getPolicyName(ClusterState state, IndexInfo index) {
    return LifecyclePolicies.getPolicyName(getVisibleIndex(state, index).getSettingsMap());
  }

  private static long getRetentionMillis(ClusterState state, String policyName) {
    Resource policy = state.findResource(Resource.Kind.LIFECYCLE_POLICY, policyName);
    String minAge =
        policy == null
            ? ""
            : Json.MAPPER
                .readTree(policy.getJson())
                .at("/policy/phases/delete/min_age")
                .asString("");
    return minAge.isEmpty() ? Long.MAX_VALUE : Long.parseLong(minAge.replace("ms", ""));
  }
}
