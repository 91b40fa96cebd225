package dev.convoy.protocol.controller.placement;

import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.model.proto.ImpairmentSurvey;
import dev.convoy.model.proto.ImpairmentSurveyRequest;
import dev.convoy.model.proto.NodeInfo;
import dev.convoy.model.proto.NodeInfo.Impairment;
import dev.convoy.model.proto.NodeLoad;
import dev.convoy.model.proto.ShardPlacement;
import dev.convoy.protocol.controller.ControllerFixture;
import dev.convoy.protocol.failover.WriteObstacle;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ImpairmentDetectorTest {
  private static final String EAST_SEED = "east:9300";

  private final ImpairmentDetector detector = new ImpairmentDetector();
  private final Map<String, Long> logWaitsMillis = new HashMap<>();
  private final Set<Set<String>> failedLinks = new HashSet<>();
  private ControllerFixture home = createCluster(3);
  private String busyNode = "";
  private boolean reportsDisconnects = true;
  private boolean primariesHandOver = true;

  @Test
  void nodeWithHungLogReleasesItsPrimariesUntilItHasRecovered() {
    logWaitsMillis.put("home-1", 6_000L);
    runRounds(6);
    assertThat(listPrimaries()).containsExactlyInAnyOrder("home-0", "home-2");

    logWaitsMillis.clear();
    runRounds(ImpairmentDetector.RECOVERY_ROUNDS - 1);
    assertThat(listPrimaries()).doesNotContain("home-1");
    runRounds(20);
    assertThat(listPrimaries()).contains("home-1");
  }

  @Test
  void logWithFiveSecondFsyncsCountsAsSlow() {
    for (int round = 0; round < 10; round++) {
      logWaitsMillis.put("home-1", round % 5 * 1_000L + 100);
      runRounds(1);
    }
    assertThat(listPrimaries()).doesNotContain("home-1");
  }

  @Test
  void hungPrimaryThatDoesNotHandOverIsReplaced() {
    primariesHandOver = false;
    logWaitsMillis.put("home-1", 60_000L);
    runRounds(ImpairmentDetector.HANDOVER_ROUNDS);
    assertThat(listPrimaries()).contains("home-1");
    runRounds(6);
    assertThat(listPrimaries()).doesNotContain("home-1");
  }

  @Test
  void overloadOfAllDisksMovesNothing() {
    var random = new SplittableRandom(1);
    List<Long> terms = listTerms();
    for (int round = 0; round < 500; round++) {
      for (String node : home.getState().nodes().keySet()) {
        logWaitsMillis.put(node, random.nextLong(8_000));
      }
      runRounds(1);
    }
    assertThat(listTerms()).isEqualTo(terms);
  }

  @Test
  void bothEndsOfFailedLinkReleaseTheirPrimariesForAsLongAsItFails() {
    failedLinks.add(Set.of("home:1", "home:2"));
    runRounds(6);
    assertThat(listPrimaries()).containsExactly("home-0");

    reportsDisconnects = false;
    runRounds(3 * ImpairmentDetector.RECOVERY_ROUNDS);
    assertThat(listPrimaries()).containsExactly("home-0");
    failedLinks.clear();
    runRounds(2 * ImpairmentDetector.RECOVERY_ROUNDS);
    assertThat(listPrimaries()).hasSize(3);
  }

  @Test
  void peersOfIsolatedNodeKeepTheirPrimaries() {
    home = createCluster(6);
    primariesHandOver = false;
    for (int peer = 1; peer < 5; peer++) {
      failedLinks.add(Set.of("home:5", "home:" + peer));
    }
    runRounds(12);
    assertThat(listImpairments()).isEqualTo(Map.of("home-5", Impairment.ISOLATED));
    assertThat(listPrimaries()).hasSize(5).doesNotContain("home-5");
    assertThat(WriteObstacle.findNodeObstacle(home.getState(), "home-5")).isNotNull();
    assertThat(WriteObstacle.findNodeObstacle(home.getState(), "home-4")).isNull();
  }

  @Test
  void nodeThatNeverReachedAnotherClusterReleasesItsPrimaries() {
    reportsDisconnects = false;
    failedLinks.add(Set.of("home:1", EAST_SEED));
    runRounds(10);
    assertThat(listPrimaries()).containsExactlyInAnyOrder("home-0", "home-2");
  }

  @Test
  void raftLeaderWithFailedLinkTransfersItsRoleToAnUnimpairedController() {
    Set<String> members = home.getState().nodes().keySet();
    failedLinks.add(Set.of("home:0", EAST_SEED));
    failedLinks.add(Set.of("home:1", EAST_SEED));
    runRounds(10);
    assertThat(detector.selectRaftSuccessor(home.getState(), "home-2", members)).isNull();
    assertThat(detector.selectRaftSuccessor(home.getState(), "home-0", members))
        .isEqualTo("home-2");
    runRounds(1);
    assertThat(detector.selectRaftSuccessor(home.getState(), "home-0", members)).isNull();
  }

  @Test
  void addressThatNoNodeReachesImpairsNoNode() {
    for (int node = 0; node < 3; node++) {
      failedLinks.add(Set.of("home:" + node, EAST_SEED));
    }
    runRounds(30);
    assertThat(listImpairments()).isEmpty();
  }

  @Test
  void remoteNodeThatManyNodesMissImpairsNone() {
    home = createCluster(30);
    IntStream.range(0, 14).forEach(node -> failedLinks.add(Set.of("home:" + node, EAST_SEED)));
    runRounds(30);
    assertThat(listImpairments()).isEmpty();
  }

  @Test
  void localNodeThatManyNodesMissIsImpairedAlone() {
    home = createCluster(30);
    IntStream.range(0, 10).forEach(node -> failedLinks.add(Set.of("home:" + node, "home:29")));
    runRounds(30);
    assertThat(listImpairments()).containsOnlyKeys("home-29");
  }

  @Test
  void busyNodeThatAFewNodesMissIsImpairedAlone() {
    home = createCluster(60);
    busyNode = "home-59";
    runRounds(5);
    IntStream.range(0, 4).forEach(node -> failedLinks.add(Set.of("home:" + node, "home:59")));
    runRounds(10);
    assertThat(listImpairments()).containsOnlyKeys("home-59");

    busyNode = "";
    runRounds(10);
    assertThat(listImpairments()).hasSize(5);
  }

  @Test
  void zoneWithoutALinkToAnotherClusterIsImpaired() {
    home = createCluster(30);
    IntStream.range(0, 10).forEach(node -> failedLinks.add(Set.of("home:" + 3 * node, EAST_SEED)));
    runRounds(10);
    assertThat(listImpairments()).hasSize(10);
  }

  @Test
  void aboutHalfOfTheNodesStayUnimpaired() {
    home = createCluster(30);
    IntStream.range(0, 15)
        .forEach(pair -> failedLinks.add(Set.of("home:" + 2 * pair, "home:" + (2 * pair + 1))));
    runRounds(10);
    assertThat(listImpairments()).hasSize(16);
  }

  @Test
  void briefLinkFailuresImpairNoNode() {
    for (int cycle = 0; cycle < 10; cycle++) {
      failedLinks.add(Set.of("home:1", "home:2"));
      runRounds(2);
      failedLinks.clear();
      runRounds(1);
      assertThat(listImpairments()).isEmpty();
    }
  }

  private static ControllerFixture createCluster(int nodeCount) {
    var cluster = new ControllerFixture("home", nodeCount, "east");
    for (int index = 0; index < 4 * nodeCount; index++) {
      cluster.create("index-" + index);
    }
    cluster.runUntilStable();
    return cluster;
  }

  private void runRounds(int roundCount) {
    for (int round = 0; round < roundCount; round++) {
      ImpairmentSurveyRequest request = detector.createRequest(home.getState());
      Map<String, ImpairmentSurvey> surveys = new HashMap<>();
      home.getState().nodes().forEach((name, node) -> surveys.put(name, answer(node, request)));
      home.update(transaction -> detector.finishRound(transaction, request, surveys));
      home.advance(Duration.ofSeconds(1));
      if (primariesHandOver) {
        home.stepPrimaries();
      }
    }
  }

  private ImpairmentSurvey answer(NodeInfo node, ImpairmentSurveyRequest request) {
    String address = node.getTransportAddress();
    List<String> unreachable =
        failedLinks.stream()
            .filter(link -> link.contains(address))
            .flatMap(Set::stream)
            .filter(peer -> !peer.equals(address))
            .toList();
    return ImpairmentSurvey.newBuilder()
        .setLoad(
            NodeLoad.newBuilder()
                .setIntervalMillis(1_000)
                .setCoreCount(2)
                .setCpuMillis(node.getName().equals(busyNode) ? 1_900 : 0))
        .setLogWaitMillis(logWaitsMillis.getOrDefault(node.getName(), 0L))
        .addAllSuggestedAddresses(reportsDisconnects ? unreachable : List.of())
        .addAllUnreachableAddresses(
            unreachable.stream().filter(request.getProbeAddressesList()::contains).toList())
        .build();
  }

  private Set<String> listPrimaries() {
    return home.getState().shards().values().stream()
        .map(ShardPlacement::getPrimary)
        .collect(Collectors.toSet());
  }

  private List<Long> listTerms() {
    return home.getState().shards().values().stream().map(ShardPlacement::getTerm).toList();
  }

  private Map<String, Impairment> listImpairments() {
    return home.getState().nodes().values().stream()
        .filter(node -> node.getImpairment() != Impairment.NONE)
        .collect(Collectors.toMap(NodeInfo::getName, NodeInfo::getImpairment));
  }
}
