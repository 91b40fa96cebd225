package dev.convoy.protocol.failover;

import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.model.Epochs;
import dev.convoy.model.proto.ClusterInfo;
import dev.convoy.model.proto.Command;
import dev.convoy.model.proto.EpochRecord;
import dev.convoy.model.proto.FailoverGroup;
import dev.convoy.model.proto.FailoverMessage;
import dev.convoy.model.proto.ShardSurvey;
import dev.convoy.protocol.controller.ControllerFixture;
import dev.convoy.protocol.controller.leadership.Boots;
import dev.convoy.protocol.controller.leadership.Completeness;
import dev.convoy.protocol.controller.leadership.EpochProofs;
import dev.convoy.protocol.controller.leadership.Leadership;
import dev.convoy.protocol.controller.leadership.MemberReports;
import dev.convoy.protocol.controller.merge.CatalogMarks;
import dev.convoy.protocol.controller.state.Transaction;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs agents over a lossy network and checks at every step that at most one holds a lease. */
class FailoverAgentTest {
  private static final long STEP_NANOS = TimeUnit.MILLISECONDS.toNanos(50);
  private static final List<String> NAMES = List.of("home", "east", "west", "north", "south");

  private final Map<String, Region> regions = new LinkedHashMap<>();
  private final Set<List<String>> cutLinks = new HashSet<>();
  private final Map<Long, List<Runnable>> eventsByStep = new HashMap<>();
  private SplittableRandom random;
  private long step;
  private int maxDelaySteps;

  @Test
  void electsTheNextClusterOnlyAfterTheLeaseHasExpired() {
    startGroup(3, 0);
    isolate("home");
    runSeconds(13);
    assertThat(listWritable()).containsExactly("home");
    runSeconds(4);
    assertThat(listWritable()).containsExactly("east");

    cutLinks.clear();
    runSeconds(5);
    assertAllFollow("east", 2);
  }

  @Test
  void suspectedSuspensionsDiscardTheHeldLeaseAndDelayNoElection() {
    startGroup(3, 0);
    Region home = regions.get("home");
    home.agent.recordResumption(home.getNanos() + 1);
    isolate("home");
    runSeconds(1);
    assertThat(home.agent.getAuthority().holdsWriteLease(home.getCluster(), home.getNanos()))
        .isFalse();

    for (int second = 0; second < 18; second++) {
      regions.values().forEach(region -> region.agent.recordResumption(region.getNanos()));
      runSeconds(1);
    }

    assertThat(listWritable()).containsExactly("east");
  }

  @ParameterizedTest
  @CsvSource({"false, 12", "false, 6", "true, 12", "true, 6"})
  void changesOfTheControllersDoNotRestartTheWaitForTheLeader(boolean isBoot, int intervalSeconds) {
    startGroup(3, 0);
    regions.get("east").promote(false);
    runSeconds(5);
    isolate("east");
    regions.get("west").restartController(isBoot);

    for (int second = 1; second <= 30; second++) {
      runSeconds(1);
      if (second % intervalSeconds == 0) {
        List.of("home", "west").forEach(name -> regions.get(name).restartController(false));
      }
    }

    assertThat(listWritable()).containsExactly("home");
  }

  @Test
  void renewalRestoresTheDurationThatTheNextControllerWaits() {
    startGroup(3, 0);
    isolate("home");
    runSeconds(12);
    cutLinks.clear();
    runSeconds(4);
    isolate("home");
    List.of("east", "west").forEach(name -> regions.get(name).restartController(false));

    runSeconds(13);
    assertThat(listWritable()).containsExactly("home");
    runSeconds(4);
    assertThat(listWritable()).containsExactly("east");
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 5})
  void membersConfirmTheirKeysWhileTheyReachAMajority(int regionCount) {
    startGroup(regionCount, 0);
    cutLinks.addAll(List.of(List.of("home", "west"), List.of("west", "home")));
    runSeconds(100);
    assertThat(regions.values()).allMatch(Region::holdsKeyLease);

    isolate("west");
    runSeconds(16);
    assertThat(regions.values().stream().filter(region -> !region.holdsKeyLease()))
        .containsExactly(regions.get("west"));
  }

  @Test
  void skipsAClusterThatIsBehind() {
    startGroup(3, 0);
    regions.get("east").isBehind = true;
    isolate("home");
    runSeconds(25);
    assertThat(listWritable()).containsExactly("west");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void leaderThatCannotWriteYieldsToTheMemberThatCan(boolean isSuccessorBehind) {
    startGroup(3, 0);
    regions.get("home").canWrite = false;
    regions.get("east").canWrite = false;
    regions.get("west").isBehind = isSuccessorBehind;

    runSeconds(35);
    assertThat(listWritable()).containsExactly("west");
    runSeconds(120);
    assertAllFollow("west", 2);
  }

  @Test
  void leaderThatCannotWriteKeepsItsLeaseUnlessAReachableMemberCan() {
    startGroup(3, 0);
    regions.get("home").canWrite = false;
    regions.get("east").canWrite = false;
    runSeconds(5);
    isolate("west");

    for (int second = 0; second < 120; second++) {
      runSeconds(1);
      assertThat(listWritable()).containsExactly("home");
    }
  }

  @Test
  void leaderThatRecoversBeforeItsLeaseEndsKeepsItsEpoch() {
    startGroup(3, 0);
    regions.get("home").canWrite = false;
    runSeconds(20);
    regions.get("home").canWrite = true;
    runSeconds(60);

    assertAllFollow("home", 1);
  }

  @Test
  void loadThatStallsEveryLeaderMovesAtGrowingIntervals() {
    startGroup(3, 0);
    long epochNumber = 0;
    for (int second = 0; second < 30 * 60; second++) {
      regions
          .values()
          .forEach(region -> region.canWrite = !Leadership.isLeader(region.getCluster()));
      runSeconds(1);
      if (second == 15 * 60) {
        epochNumber = Epochs.getNumber(regions.get("home").getCluster().getEpoch());
      }
    }

    assertThat(Epochs.getNumber(regions.get("home").getCluster().getEpoch()) - epochNumber)
        .isLessThanOrEqualTo(3);
  }

  @Test
  void losingEitherFollowerNeverStopsTheLeader() {
    startGroup(3, 0);
    for (String follower : List.of("east", "west")) {
      cutLinks.clear();
      isolate(follower);
      for (int second = 0; second < 60; second++) {
        runSeconds(1);
        assertThat(listWritable()).containsExactly("home");
      }
    }
    assertAllFollow("home", 1);
  }

  @Test
  void replacesALeaderThatSendsButCannotReceive() {
    startGroup(3, 0);
    cutLinks.addAll(List.of(List.of("east", "home"), List.of("west", "home")));
    runSeconds(22);
    assertThat(listWritable()).containsExactly("east");
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 5})
  void switchoverDoesNotWaitForTheLease(int regionCount) {
    startGroup(regionCount, 0);
    regions.get("west").promote(false);
    runSeconds(2);
    assertThat(listWritable()).containsExactly("west");
    assertAllFollow("west", 2);
  }

  @Test
  void leaderResumesWhenItsSuccessorDisappears() {
    startGroup(3, 0);
    regions.get("west").promote(false);
    while (!listWritable().isEmpty()) {
      runStep();
    }
    isolate("west");
    runSeconds(5);
    assertThat(listWritable()).containsExactly("home");
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void leaderSucceedsItselfOnlyOnceItsNodesHaveStoppedWrites(boolean nodeReconnects) {
    startGroup(3, 0);
    Region home = regions.get("home");
    home.nodeAnswersSurveys = false;
    regions.get("west").promote(false);
    runSeconds(1);
    regions.get("west").restartController(false);
    home.promote(false);
    runSeconds(8);
    assertAllFollow("home", 1);

    home.nodeAnswersSurveys = nodeReconnects;
    runSeconds(nodeReconnects ? 1 : 10);
    assertThat(listWritable()).hasSize(1);
    assertThat(Epochs.getNumber(home.getCluster().getEpoch())).isGreaterThan(1);
  }

  @Test
  void onlyAForcedPromotionSucceedsWithoutAMajority() {
    startGroup(3, 0);
    regions.keySet().forEach(this::isolate);
    regions.get("west").promote(false);
    runSeconds(60);
    assertThat(listWritable()).isEmpty();

    regions.get("west").promote(true);
    runSeconds(1);
    assertThat(listWritable()).containsExactly("west");
  }

  @Test
  void switchoverKeepsReadsComplete() {
    startGroup(3, 0);
    regions.get("west").promote(false);

    for (int i = 0; i < 200; i++) {
      runStep();
      assertThat(regions.values()).noneMatch(Region::isIncomplete);
    }
    assertAllFollow("west", 2);
  }

  @Test
  void bootedLeaderResumesEarlyIfEveryMemberRulesOutARival() {
    startGroup(3, 0);
    Region home = regions.get("home");

    home.restartController(true);
    runSeconds(3);
    assertThat(home.getCluster()).matches(Leadership::isFenced);
    runSeconds(4);

    assertThat(home.isIncomplete()).isFalse();
    assertAllFollow("home", 1);
  }

  @Test
  void bootedLeaderWaitsOneLeaseForAnUnreachableMemberAndKeepsItsEpoch() {
    startGroup(3, 0);
    Region home = regions.get("home");
    cutLinks.addAll(List.of(List.of("home", "west"), List.of("west", "home")));

    home.restartController(true);
    runSeconds(14);
    assertThat(home.getCluster())
        .matches(Leadership::isFenced)
        .matches(Completeness::mayLackWrites);
    cutLinks.clear();
    runSeconds(3);

    assertThat(home.isIncomplete()).isFalse();
    assertAllFollow("home", 1);
    assertThat(regions.get("east").getCluster().getLeadership().getBaseIncarnation())
        .isEqualTo(home.getCluster().getIncarnation());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void bootedMemberWaitsOneLeaseIfAReachableMemberIsACandidate(boolean isCandidate) {
    startGroup(3, 0);
    Region west = regions.get("west");
    if (isCandidate) {
      cutLinks.addAll(List.of(List.of("home", "east"), List.of("east", "home")));
    }
    runSeconds(20);

    west.restartController(true);
    runSeconds(14);

    assertThat(Boots.isWaiting(west.getCluster())).isEqualTo(isCandidate);
  }

  @ParameterizedTest
  @ValueSource(strings = {"home", "east"})
  void bootedLeaderWaitsOneLeaseIfAReachableMemberHasGrantedToARival(String holder) {
    startGroup(3, 0);
    Region home = regions.get("home");
    Region west = regions.get("west");
    west.fixture
        .getController()
        .update(
            0,
            transaction ->
                transaction.updateCluster(
                    cluster -> cluster.getLeadershipBuilder().getGrantBuilder().setHolder(holder)));
    west.fixture.getState();
    west.restartController(false);

    home.restartController(true);
    runSeconds(14);

    assertThat(Boots.isWaiting(home.getCluster())).isEqualTo(holder.equals("east"));
  }

  @Test
  void simultaneousBootsOfAllRegionsKeepTheLeader() {
    for (int seed = 0; seed < 20; seed++) {
      startGroup(3, seed);
      regions.values().forEach(region -> region.restartController(true));
      runSeconds(25);
      assertAllFollow("home", 1);
    }
  }

  @Test
  void switchoverStopsNoWritesWhileTheSuccessorsReportIsUnmerged() {
    startGroup(3, 0);
    Region home = regions.get("home");
    home.mergesReports = false;
    home.fixture
        .getController()
        .update(0, transaction -> MemberReports.requestReport(transaction, "west"));

    regions.get("west").promote(false);
    runSeconds(5);
    assertThat(listWritable()).containsExactly("home");
    home.mergesReports = true;
    runSeconds(2);
    assertThat(listWritable()).containsExactly("west");
  }

  @Test
  void reportOfABootedMemberCountsOnlyAfterItsWait() {
    startGroup(3, 0);
    isolate("home");
    runSeconds(20);
    regions.get("home").restartController(true);
    cutLinks.removeIf(link -> !link.contains("west"));

    runSeconds(14);
    assertAllFollow("east", 2);
    assertThat(regions.get("east").isIncomplete()).isTrue();
    cutLinks.clear();
    runSeconds(3);
    assertThat(regions.get("east").isIncomplete()).isFalse();
  }

  @Test
  void exclusionOutlastsBootsAndPromotionsUntilTheMemberReturns() {
    startGroup(3, 0);
    Region east = regions.get("east");
    Region west = regions.get("west");
    isolate("home");
    runSeconds(20);
    assertThat(east.isIncomplete()).isTrue();

    east.fixture.execute(Command.newBuilder().setAcceptLoss(true));
    runSeconds(1);
    west.promote(false);
    runSeconds(3);
    east.restartController(true);
    west.restartController(true);
    assertThat(west.getCluster()).matches(Completeness::mayLackCatalogChange);
    runSeconds(20);

    assertThat(listWritable()).hasSize(1);
    assertThat(List.of(east, west))
        .noneMatch(Region::isIncomplete)
        .map(Region::getCluster)
        .noneMatch(Completeness::mayLackCatalogChange);
    cutLinks.clear();
    runSeconds(5);
    assertThat(west.getCluster().getLeadership().getExcludedMembersList()).isEmpty();
  }

  @Test
  void acceptedLossExcludesAFollowerOutsideTheGroupOnlyWhileItIsSilent() {
    startGroup(5, 0);
    Region home = regions.get("home");
    for (String name : NAMES) {
      ControllerFixture fixture = regions.get(name).fixture;
      fixture.execute(Command.newBuilder().setSetFailoverGroup(FailoverGroup.getDefaultInstance()));
      if (NAMES.indexOf(name) < 3) {
        fixture.execute(
            Command.newBuilder()
                .setSetFailoverGroup(
                    FailoverGroup.newBuilder().addAllClusters(NAMES.subList(0, 3))));
      }
    }
    isolate("south");
    runSeconds(5);

    home.fixture.execute(Command.newBuilder().setAcceptLoss(true));
    runSeconds(3);
    assertThat(home.getCluster().getLeadership().getExcludedMembersList()).containsExactly("south");
    home.restartController(true);
    runSeconds(20);
    assertThat(home.getCluster().getLeadership().getExcludedMembersList()).containsExactly("south");

    cutLinks.clear();
    runSeconds(5);
    assertThat(home.getCluster().getLeadership().getExcludedMembersList()).isEmpty();
  }

  @Test
  void leaderOfAGroupHasAChangeToAwaitAfterItsPromotion() {
    startGroup(3, 0);
    Region west = regions.get("west");
    west.promote(false);
    runSeconds(3);
    assertThat(CatalogMarks.findLastChange(west.getCluster())).isEmpty();

    for (int count = 0; count < 2; count++) {
      west.fixture.getController().update(0, CatalogMarks::ensureLastChange);
    }

    assertThat(CatalogMarks.findLastChange(west.getCluster()).orElseThrow().getVersion())
        .isEqualTo(1);
  }

  @Test
  void leaderAwaitsTheProofOfAnEpochThatItNeverFollowed() {
    startGroup(3, 0);
    isolate("home");
    runSeconds(20);
    Region east = regions.get("east");
    east.fixture.execute(
        Command.newBuilder()
            .setCheckBoot(Boots.createRestoreEvidence(east.getCluster().getUuid())));
    runSeconds(20);
    assertThat(listWritable()).containsExactly("east");

    cutLinks.clear();
    isolate("east");
    runSeconds(25);

    assertThat(listWritable()).hasSize(1);
    assertThat(EpochProofs.listUnproven(regions.get("home").getCluster()))
        .map(EpochRecord::getLeader)
        .containsExactly("east", "east");
  }

  @Test
  void proposedEpochExceedsOneThatIsKnownOnlyFromItsRecord() {
    ClusterInfo.Builder cluster = ClusterInfo.newBuilder().setEpoch(Epochs.FIRST);
    cluster.getLeadershipBuilder().addEpochsBuilder().setEpoch(Epochs.pack(3, 7));

    assertThat(Election.proposeEpoch(cluster.build(), 0)).isEqualTo(Epochs.pack(4, 0));
  }

  @Test
  void voteExpiresOneLeaseAfterItsRequest() {
    startGroup(3, 0);
    ClusterInfo east = regions.get("east").getCluster();
    var election = new Election(Election.proposeEpoch(east, 0));
    var peers = new Peers(0);
    var vote = FailoverMessage.newBuilder().setCluster("west").setGranted(true).build();
    for (int round = 0; round < 2; round++) {
      election.advance(east, peers, true, 0, request -> request);
      for (PeerRequest request : peers.takeRequests()) {
        peers.completeRequest(request, true);
        election.recordResponse(east, request, vote);
      }
    }
    assertThat(election.advance(east, peers, true, 0, request -> request)).isTrue();

    election.removeExpiredVotes(east, WriteLease.DURATION_NANOS);

    assertThat(election.advance(east, peers, true, WriteLease.DURATION_NANOS, request -> request))
        .isFalse();
  }

  @Test
  void leasesNeverOverlapAndOneLeaderEmergesAfterRandomFaults() {
    for (int seed = 0; seed < Integer.getInteger("seeds", 40); seed++) {
      startGroup(seed % 2 == 0 ? 3 : 5, seed);
      maxDelaySteps = random.nextInt(2, 20);
      for (int round = 0; round < 40; round++) {
        Region region = regions.get(NAMES.get(random.nextInt(regions.size())));
        switch (random.nextInt(6)) {
          case 0 -> isolate(region.name);
          case 1 -> cutLinks.clear();
          case 2 -> region.restartController(random.nextInt(4) == 0);
          case 3 -> region.promote(false);
          case 4 -> region.crashesOnNextChange = true;
          default -> cutLinks.add(List.of(region.name, NAMES.get(random.nextInt(regions.size()))));
        }
        runSeconds(random.nextInt(3) == 0 ? random.nextInt(20) : random.nextInt(2));
      }
      cutLinks.clear();
      maxDelaySteps = 2;
      runSeconds(80);
      assertThat(listWritable()).as("seed %d", seed).hasSize(1);
      ClusterInfo leader = regions.get(listWritable().getFirst()).getCluster();
      assertAllFollow(leader.getName(), Epochs.getNumber(leader.getEpoch()));
    }
  }

  private void startGroup(int regionCount, int seed) {
    random = new SplittableRandom(seed);
    maxDelaySteps = 2;
    regions.clear();
    eventsByStep.clear();
    List<String> group = NAMES.subList(0, regionCount);
    group.forEach(name -> regions.put(name, new Region(name, group)));
    runSeconds(3);
    assertThat(listWritable()).containsExactly("home");
  }

  private void isolate(String name) {
    regions
        .keySet()
        .forEach(other -> cutLinks.addAll(List.of(List.of(name, other), List.of(other, name))));
  }

  private void runSeconds(int seconds) {
    for (long i = 0; i < TimeUnit.SECONDS.toNanos(seconds) / STEP_NANOS; i++) {
      runStep();
    }
  }

  private void runStep() {
    Objects.requireNonNullElse(eventsByStep.remove(++step), List.<Runnable>of())
        .forEach(Runnable::run);
    regions.values().forEach(Region::tick);
    assertThat(listWritable()).hasSizeLessThan(2);
  }

  private void schedule(long delaySteps, Runnable event) {
    eventsByStep.computeIfAbsent(step + delaySteps, _ -> new ArrayList<>()).add(event);
  }

  private List<String> listWritable() {
    return regions.values().stream().filter(Region::isWritable).map(region -> region.name).toList();
  }

  private void assertAllFollow(String leader, long epochNumber) {
    assertThat(regions.values())
        .map(Region::getCluster)
        .allMatch(
            cluster ->
                cluster.getLeader().equals(leader)
                    && Epochs.getNumber(cluster.getEpoch()) == epochNumber);
  }

  private final class Region {
    private static final int TIMEOUT_STEPS = 40;

    final String name;
    final ControllerFixture fixture;
    final double clockRate = random.nextDouble(0.98, 1.02);
    final long clockOffsetNanos = random.nextLong(-1L << 50, 1L << 50);
    FailoverAgent agent;
    boolean isBehind;
    boolean canWrite = true;
    boolean mergesReports = true;
    boolean nodeAnswersSurveys = true;
    boolean crashesOnNextChange;

    /** The lease of a data node that hears of a fence only when the fence is confirmed. */
    long nodeLeaseExpiryNanos = Long.MIN_VALUE;

    Region(String name, List<String> group) {
      this.name = name;
      fixture = new ControllerFixture(name, 1, group.toArray(String[]::new));
      fixture.execute(
          Command.newBuilder()
              .setSetFailoverGroup(FailoverGroup.newBuilder().addAllClusters(group)));
      restartController(false);
    }

    long getNanos() {
      return clockOffsetNanos + (long) (step * clockRate * STEP_NANOS);
    }

    ClusterInfo getCluster() {
      return fixture.getState().cluster();
    }

    boolean holdsKeyLease() {
      return agent.getAuthority().keysConfirmedAtNanos()
          >= getNanos() - KeyLease.DURATION.toNanos();
    }

    boolean isIncomplete() {
      return Completeness.mayLackWrites(getCluster());
    }

    boolean isWritable() {
      return getNanos() < nodeLeaseExpiryNanos
          || (Leadership.isLeader(getCluster()) && !Leadership.hasGroup(getCluster()));
    }

    void promote(boolean force) {
      agent.requestPromotion(force, getNanos());
    }

    void restartController(boolean isBoot) {
      fixture.restartController();
      agent =
          fixture
              .getController()
              .compute(0, transaction -> new FailoverAgent(transaction, isBoot, getNanos()));
      fixture.getState();
    }

    /** Returns the result of {@code change}, unless the controller crashes around its commit. */
    <T> Optional<T> commit(Function<Transaction, T> change) {
      long version = fixture.getState().version();
      T result = fixture.getController().compute(0, change);
      if (!crashesOnNextChange || fixture.getController().getState().version() == version) {
        fixture.getState();
        return Optional.of(result);
      }
      crashesOnNextChange = false;
      if (random.nextBoolean()) {
        fixture.getState();
      }
      restartController(false);
      return Optional.empty();
    }

    void tick() {
      agent.recordWriteAbility(canWrite, /* awaitsCommit= */ false, getNanos());
      commit(transaction -> agent.tick(transaction, getNanos(), () -> isBehind))
          .orElse(List.of())
          .forEach(this::send);
      if (!Leadership.isFenced(getCluster())) {
        nodeLeaseExpiryNanos =
            Math.max(
                nodeLeaseExpiryNanos,
                agent.getAuthority().writeLease().getExpiryNanos(getCluster()));
      }
      EndSurvey survey = agent.planEndSurvey(fixture.getState());
      if (survey != null
          && nodeAnswersSurveys
          && random.nextInt(maxDelaySteps * maxDelaySteps) < 4) {
        if (Leadership.isFenced(getCluster())) {
          nodeLeaseExpiryNanos = Long.MIN_VALUE;
        }
        survey.finishSurvey(List.of(ShardSurvey.getDefaultInstance()));
      }
      for (Region other : regions.values()) {
        if (!cutLinks.contains(List.of(name, other.name))
            && !cutLinks.contains(List.of(other.name, name))) {
          fixture.getController().update(0, transaction -> readCatalog(transaction, other));
        }
      }
    }

    /** The regions have no index, so a catalog is a whole report. */
    void readCatalog(Transaction transaction, Region other) {
      ClusterInfo own = transaction.getCluster();
      ClusterInfo source = other.getCluster();
      if (source.getEpoch() != own.getEpoch()
          || !source.getCatalog().getLineage().equals(own.getCatalog().getLineage())) {
        return;
      }
      if (mergesReports && own.getFailover().getUnadoptedClustersList().contains(other.name)) {
        MemberReports.onCatalogMerged(transaction, source);
      } else if (!Leadership.isLeader(own) && Leadership.isLeader(source)) {
        Completeness.copyFromLeader(transaction, source);
        transaction.updateCluster(
            cluster ->
                cluster
                    .getCatalogBuilder()
                    .setAppliedEpoch(own.getEpoch())
                    .setAppliedVersion(other.fixture.getState().version()));
      }
    }

    void send(PeerRequest request) {
      FailoverAgent sender = agent;
      Region target = regions.get(request.cluster());
      schedule(
          random.nextInt(1, maxDelaySteps),
          () -> {
            Optional<FailoverMessage> response =
                Optional.of(request.message())
                    .filter(_ -> !cutLinks.contains(List.of(name, target.name)))
                    .flatMap(
                        message ->
                            target.commit(
                                transaction ->
                                    target.agent.handleRequest(
                                        transaction,
                                        message,
                                        target.getNanos(),
                                        target.getNanos())))
                    .filter(_ -> !cutLinks.contains(List.of(target.name, name)));
            schedule(
                response.isEmpty() ? TIMEOUT_STEPS : random.nextInt(1, maxDelaySteps),
                () -> {
                  if (sender.equals(agent)) {
                    fixture
                        .getController()
                        .update(
                            0,
                            transaction ->
                                agent.handleResponse(
                                    transaction, request, response.orElse(null), getNanos()));
                  }
                });
          });
    }
  }
}
