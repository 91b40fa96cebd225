package dev.convoy.protocol.controller.placement;

import dev.convoy.model.ClusterState;
import dev.convoy.model.format.Capability;
import dev.convoy.model.proto.ImpairmentSurvey;
import dev.convoy.model.proto.ImpairmentSurveyRequest;
import dev.convoy.model.proto.NodeInfo;
import dev.convoy.model.proto.NodeInfo.Impairment;
import dev.convoy.model.proto.NodeLoad;
import dev.convoy.model.proto.ShardPlacement;
import dev.convoy.protocol.controller.leadership.Leadership;
import dev.convoy.protocol.controller.settings.ClusterSettings;
import dev.convoy.protocol.controller.state.Transaction;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Finds the nodes whose heartbeats arrive although their disk or one of their links does not work,
 * or that are {@linkplain SlowNodeDetector slow}, and records {@link NodeInfo#getImpairment}, which
 * makes their primaries hand over.
 *
 * <p>It works in rounds, in each of which all live nodes answer the same survey. A symptom counts
 * only if other nodes lack it in that round, so general overload or a dead peer impairs no node.
 * One instance serves one Raft term. Not thread-safe.
 */
public final class ImpairmentDetector {
  private static final long SLOW_LOG_WAIT_MILLIS = 2_000;
  private static final long NORMAL_LOG_WAIT_MILLIS = 1_000;
  private static final long HUNG_LOG_WAIT_MILLIS = 10_000;

  /** A survey sees only the age of the current fsync, so a slow disk passes some of them. */
  private static final int LOG_WINDOW_ROUNDS = 8;

  private static final int MIN_SLOW_ROUNDS = 4;
  private static final int MIN_FAILED_PROBES = 3;

  /** The rounds without a symptom that end an impairment. This limits the rate of handovers. */
  static final int RECOVERY_ROUNDS = 20;

  /** The rounds that a node without progress gets for its handovers. */
  static final int HANDOVER_ROUNDS = 5;

  /**
   * An address is itself at fault if more nodes miss it, and either more than a tenth of them or
   * its node is busy.
   */
  private static final int MAX_UNRELATED_FAILURES = 2;

  /** A node with this much steal delays every bulk that it coordinates. */
  private static final double MIN_URGENT_STOLEN_SHARE = 0.35;

  private static final int ROUNDS_PER_SEED_PROBE = 5;
  private static final int MAX_SUSPECTED_ADDRESSES = 32;

  /** By session id, so that a restarted node starts without symptoms. */
  private final Map<Long, History> histories = new HashMap<>();

  private final SlowNodeDetector slowNodes = new SlowNodeDetector();

  private Set<String> suspectedAddresses = Set.of();
  private long round;
  private long nextTransferRound;

  /** Returns the request of the next round. */
  public ImpairmentSurveyRequest createRequest(ClusterState state) {
    Set<String> seeds = new TreeSet<>();
    // A node that has never reached another cluster sees no connection to it close.
    if (round % ROUNDS_PER_SEED_PROBE == 0) {
      for (List<String> addresses : ClusterSettings.getRemoteSeeds(state.cluster()).values()) {
        if (!addresses.isEmpty()) {
          seeds.add(addresses.get(Math.floorMod(round / ROUNDS_PER_SEED_PROBE, addresses.size())));
        }
      }
    }
    Set<String> addresses = new TreeSet<>(suspectedAddresses);
    addresses.addAll(seeds);
    return ImpairmentSurveyRequest.newBuilder()
        .addAllProbeAddresses(addresses)
        .addAllSeedAddresses(seeds)
        .build();
  }

  /** Evaluates the answers to {@code request}, by node name. A silent node keeps its impairment. */
  public void finishRound(
      Transaction transaction,
      ImpairmentSurveyRequest request,
      Map<String, ImpairmentSurvey> surveys) {
    round++;
    ClusterState state = transaction.getState();
    Map<NodeInfo, ImpairmentSurvey> answers = new HashMap<>();
    Set<Long> liveSessions = new HashSet<>();
    for (NodeInfo node : state.nodes().values()) {
      ImpairmentSurvey survey = surveys.get(node.getName());
      if (node.getAlive()) {
        liveSessions.add(node.getSessionId());
        if (survey != null) {
          answers.put(node, survey);
        }
      }
    }
    histories.keySet().retainAll(liveSessions);
    Set<String> disputed = findDisputedAddresses(state, request, answers);
    recordLogWaits(answers);
    recordLoads(transaction, answers, liveSessions);
    answers.forEach((node, survey) -> getHistory(node).recordProbes(survey, disputed));
    Map<String, Set<String>> failedLinks = findFailedLinks(answers.keySet());
    Set<String> faultyAddresses =
        findFaultyAddresses(answers, transaction.getSamples().getNodeLoads());
    for (NodeInfo node : state.nodes().values()) {
      ImpairmentSurvey survey = answers.get(node);
      if (survey != null) {
        updateNode(
            transaction,
            node,
            findSymptom(transaction, node, survey, failedLinks, faultyAddresses),
            survey);
      }
    }
    updateSuspectedAddresses(state, disputed, surveys);
  }

  /**
   * Returns the controller that should replace the Raft leader after this round, or null. The
   * leader alone exchanges catalogs with other clusters, so it needs all of its links. Every lease
   * and election waits for it, so it must not be throttled.
   */
  public @Nullable String selectRaftSuccessor(
      ClusterState state, String leader, Set<String> members) {
    NodeInfo self = state.nodes().get(leader);
    if (self == null
        || (self.getImpairment() != Impairment.FAILED_LINK
            && self.getImpairment() != Impairment.THROTTLED)
        || getHistory(self).healthyRounds > 0
        || round < nextTransferRound) {
      return null;
    }
    List<String> candidates =
        state.nodes().values().stream()
            .filter(node -> node.getAlive() && node.getImpairment() == Impairment.NONE)
            .map(NodeInfo::getName)
            .filter(members::contains)
            .toList();
    if (candidates.isEmpty()) {
      return null;
    }
    nextTransferRound = round + RECOVERY_ROUNDS;
    return candidates.get(Math.floorMod(round / RECOVERY_ROUNDS, candidates.size()));
  }

  /** Returns the addresses that some nodes reach and others do not. */
  private static Set<String> findDisputedAddresses(
      ClusterState state,
      ImpairmentSurveyRequest request,
      Map<NodeInfo, ImpairmentSurvey> answers) {
    Set<String> disputed = new LinkedHashSet<>();
    for (String address : request.getProbeAddressesList()) {
      Set<Boolean> outcomes = new HashSet<>();
      answers.forEach(
          (node, survey) -> {
            if (!node.getTransportAddress().equals(address)) {
              outcomes.add(survey.getUnreachableAddressesList().contains(address));
            }
          });
      if (outcomes.size() == 2) {
        disputed.add(address);
      }
    }
    // A local node that is dead or silent is a matter for the failure detector.
    state.nodes().values().stream()
        .filter(node -> !answers.containsKey(node))
        .forEach(node -> disputed.remove(node.getTransportAddress()));
    return disputed;
  }

  private void recordLogWaits(Map<NodeInfo, ImpairmentSurvey> answers) {
    List<Long> waits =
        answers.entrySet().stream()
            .filter(answer -> answer.getKey().getHoldsData())
            .map(answer -> answer.getValue().getLogWaitMillis())
            .toList();
    boolean isMajorityNormal =
        waits.stream().filter(millis -> millis < NORMAL_LOG_WAIT_MILLIS).count() > waits.size() / 2;
    answers.forEach(
        (node, survey) -> {
          History history = getHistory(node);
          boolean isSlow = survey.getLogWaitMillis() >= SLOW_LOG_WAIT_MILLIS;
          history.slowRoundBits =
              (history.slowRoundBits << 1 | (isSlow && isMajorityNormal ? 1 : 0))
                  & ((1 << LOG_WINDOW_ROUNDS) - 1);
        });
  }

  private void recordLoads(
      Transaction transaction, Map<NodeInfo, ImpairmentSurvey> answers, Set<Long> liveSessions) {
    Map<NodeInfo, NodeLoad> loads = new HashMap<>();
    answers.forEach(
        (node, survey) -> {
          if (node.getHoldsData()) {
            loads.put(node, survey.getLoad());
          }
        });
    NodeLoads nodeLoads = transaction.getSamples().getNodeLoads();
    nodeLoads.recordRound(transaction.getState().nodes(), loads);
    transaction.getSamples().getStartingNodes().recordRound(transaction, liveSessions);
    slowNodes.recordRound(
        loads, nodeLoads, liveSessions, Leadership.isLeader(transaction.getCluster()));
  }

  /**
   * Returns the addresses that many nodes of several zones miss in this round, as they do an
   * overloaded node. Failures within one zone point to that zone's link instead.
   */
  private static Set<String> findFaultyAddresses(
      Map<NodeInfo, ImpairmentSurvey> answers, NodeLoads nodeLoads) {
    Map<String, List<String>> zonesByAddress = new HashMap<>();
    answers.forEach(
        (node, survey) ->
            survey
                .getUnreachableAddressesList()
                .forEach(
                    address ->
                        zonesByAddress
                            .computeIfAbsent(address, _ -> new ArrayList<>())
                            .add(node.getZone())));
    Set<String> busyAddresses =
        answers.keySet().stream()
            .filter(node -> nodeLoads.isBusy(node.getName()))
            .map(NodeInfo::getTransportAddress)
            .collect(Collectors.toSet());
    zonesByAddress
        .entrySet()
        .removeIf(
            entry -> {
              List<String> zones = entry.getValue();
              return zones.size() <= MAX_UNRELATED_FAILURES
                  || (zones.size() <= answers.size() / 10
                      && !busyAddresses.contains(entry.getKey()))
                  || Set.copyOf(zones).size() == 1;
            });
    return zonesByAddress.keySet();
  }

  /** Returns, for the address of each of {@code nodes}, the other ends of its failed links. */
  private Map<String, Set<String>> findFailedLinks(Set<NodeInfo> nodes) {
    Map<String, Set<String>> links = new HashMap<>();
    nodes.forEach(node -> links.put(node.getTransportAddress(), new HashSet<>()));
    for (NodeInfo node : nodes) {
      String address = node.getTransportAddress();
      getHistory(node)
          .failedProbeCounts
          .forEach(
              (peer, count) -> {
                if (count >= MIN_FAILED_PROBES) {
                  links.getOrDefault(address, new HashSet<>()).add(peer);
                  links.getOrDefault(peer, new HashSet<>()).add(address);
                }
              });
    }
    return links;
  }

  /**
   * Both ends of a failed link give up their primaries, because each coordinates writes for the
   * other's. The peers of an isolated or faulty node keep theirs, or few nodes would be left to
   * take them.
   */
  private Impairment findSymptom(
      Transaction transaction,
      NodeInfo node,
      ImpairmentSurvey survey,
      Map<String, Set<String>> failedLinks,
      Set<String> faultyAddresses) {
    ClusterState state = transaction.getState();
    String address = node.getTransportAddress();
    if (isIsolated(address, failedLinks)) {
      return Impairment.ISOLATED;
    }
    if (Integer.bitCount(getHistory(node).slowRoundBits) >= MIN_SLOW_ROUNDS) {
      return Impairment.SLOW_LOG;
    }
    boolean hasFailedLink =
        failedLinks.getOrDefault(address, Set.of()).stream()
            .anyMatch(peer -> !isIsolated(peer, failedLinks) && !faultyAddresses.contains(peer));
    Impairment symptom =
        hasFailedLink
            ? Impairment.FAILED_LINK
            : Capability.SLOW_NODES.isActive(state.cluster())
                ? slowNodes.findSymptom(node)
                : Impairment.NONE;
    boolean isUrgent =
        NodeLoads.hasWrites(survey.getLoad())
            || transaction.getSamples().getNodeLoads().getStolenShare(node.getName())
                >= MIN_URGENT_STOLEN_SHARE;
    return node.getImpairment() != Impairment.NONE
            || Impairments.admitsNode(state, symptom, isUrgent)
        ? symptom
        : Impairment.NONE;
  }

  /** Returns whether {@code address} is a local node without a link to most of the other ones. */
  private static boolean isIsolated(String address, Map<String, Set<String>> failedLinks) {
    long localPeerCount =
        failedLinks.getOrDefault(address, Set.of()).stream()
            .filter(failedLinks::containsKey)
            .count();
    return 2 * localPeerCount > failedLinks.size() - 1;
  }

  private void updateNode(
      Transaction transaction, NodeInfo node, Impairment symptom, ImpairmentSurvey survey) {
    History history = getHistory(node);
    boolean isSlow = survey.getLogWaitMillis() >= SLOW_LOG_WAIT_MILLIS;
    history.healthyRounds = symptom == Impairment.NONE && !isSlow ? history.healthyRounds + 1 : 0;
    boolean hasRecovered =
        history.healthyRounds >= RECOVERY_ROUNDS
            && (!SlowNodeDetector.isSlow(node.getImpairment()) || slowNodes.hasRecovered(node));
    if (symptom != node.getImpairment() && (symptom != Impairment.NONE || hasRecovered)) {
      transaction.putNode(node.toBuilder().setImpairment(symptom).build());
    }
    boolean lacksProgress =
        symptom == Impairment.ISOLATED
            || (symptom == Impairment.SLOW_LOG
                && survey.getLogWaitMillis() >= HUNG_LOG_WAIT_MILLIS);
    history.roundsWithoutProgress = lacksProgress ? history.roundsWithoutProgress + 1 : 0;
    // Each step of a handover waits for a throttled node to run, so an election is faster.
    if (history.roundsWithoutProgress > HANDOVER_ROUNDS
        || (symptom == Impairment.THROTTLED
            && transaction.getCounts().getPrimaryCount(node.getName()) > 0)) {
      boolean isFinished = replacePrimaries(transaction, node.getName());
      history.roundsWithoutProgress = isFinished ? 0 : history.roundsWithoutProgress;
    }
  }

  /**
   * Starts an election, as for a dead node, wherever a majority can hold it without the node.
   * Returns false if frozen shards remain, of which one call takes a limited number.
   */
  private static boolean replacePrimaries(Transaction transaction, String name) {
    Topology topology = transaction.getTopology();
    ClusterState state = transaction.getState();
    int frozenCount = 0;
    for (ShardPlacement shard :
        state.shardTable().selectByOutline(outline -> outline.getPrimary().equals(name))) {
      List<String> candidates = shard.getVotersList().stream().filter(topology::isUsable).toList();
      if (shard.getRepairTerm() == 0
          && candidates.size() > shard.getVotersCount() / 2
          && (!state.indexTable().isFrozen(shard.getKey().getIndexUuid())
              || ++frozenCount <= ShardReconciler.MAX_SHARDS_PER_TICK)) {
        String successor = Allocator.selectSuccessor(transaction, shard, candidates);
        transaction.getSamples().recordFailover(transaction, shard);
        PlacementLog.recordElection(
            transaction, shard, successor, PlacementLog.describeUnusableNode(transaction, name));
        transaction.putShard(ShardReconciler.startTerm(shard.toBuilder(), successor));
      }
    }
    return frozenCount <= ShardReconciler.MAX_SHARDS_PER_TICK;
  }

  /** A disputed address stays suspected, because the handovers end the traffic that revealed it. */
  private void updateSuspectedAddresses(
      ClusterState state, Set<String> disputed, Map<String, ImpairmentSurvey> surveys) {
    Set<String> suggested = new TreeSet<>();
    surveys.values().forEach(survey -> suggested.addAll(survey.getSuggestedAddressesList()));
    state.nodes().values().stream()
        .filter(node -> !node.getAlive())
        .forEach(node -> suggested.remove(node.getTransportAddress()));
    Set<String> addresses = new LinkedHashSet<>(disputed);
    addresses.addAll(suggested);
    suspectedAddresses = Set.copyOf(addresses.stream().limit(MAX_SUSPECTED_ADDRESSES).toList());
  }

  private History getHistory(NodeInfo node) {
    return histories.computeIfAbsent(node.getSessionId(), _ -> new History());
  }

  private static final class History {
    /** The consecutive rounds in which other nodes reached an address and this node did not. */
    final Map<String, Integer> failedProbeCounts = new HashMap<>();

    /** One bit per recent round, the newest lowest. */
    int slowRoundBits;

    int healthyRounds;
    int roundsWithoutProgress;

    void recordProbes(ImpairmentSurvey survey, Set<String> disputed) {
      Set<String> failed = new HashSet<>(survey.getUnreachableAddressesList());
      failed.retainAll(disputed);
      failedProbeCounts.keySet().retainAll(failed);
      failed.forEach(address -> failedProbeCounts.merge(address, 1, Integer::sum));
    }
  }
}
