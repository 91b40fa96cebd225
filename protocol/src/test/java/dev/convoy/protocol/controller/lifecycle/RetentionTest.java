package dev.convoy.protocol.controller.lifecycle;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.convoy.model.ClusterState;
import dev.convoy.model.format.FeatureLevel;
import dev.convoy.model.proto.ClusterInfo;
import dev.convoy.model.proto.Command;
import dev.convoy.model.proto.CommandBatch;
import dev.convoy.model.proto.Resource;
import dev.convoy.model.proto.ShardPlacement;
import dev.convoy.model.proto.ShardReport;
import dev.convoy.model.proto.StoreCommand;
import dev.convoy.model.proto.StoredCommit;
import dev.convoy.protocol.controller.ControllerFixture;
import dev.convoy.protocol.controller.catalog.Resources;
import dev.convoy.protocol.controller.leadership.Completeness;
import dev.convoy.protocol.controller.leadership.Leadership;
import dev.convoy.protocol.controller.leadership.RoleChanges;
import dev.convoy.protocol.controller.merge.TailSources;
import dev.convoy.protocol.controller.settings.IndexSettings;
import dev.convoy.protocol.failover.CatalogLeases;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class RetentionTest {
  private static final String ROLLOVER = "'hot':{'actions':{'rollover':{'max_age':'1h'}}}";
  private static final String FIRST = ".ds-events-0-000001";
  private static final String SECOND = ".ds-events-0-000002";

  private final ControllerFixture home = new ControllerFixture("home", 3, "east");

  @BeforeEach
  void createStream() {
    putPolicy(home, "policy", ROLLOVER, formatDeletePhase("60h"));
    home.putStreamTemplate("{'lifecycle.name':'policy'}");
    home.createStreams(1);
  }

  @ParameterizedTest
  @ValueSource(ints = {-3650, -3, 3, 3650})
  void clockJumpNeitherHastensNorStopsRolloverAndDeletion(int offsetDays) {
    home.shiftWallClock(Duration.ofDays(offsetDays));
    home.rollOver("events-0");
    home.recordSample(SECOND, 1);
    home.advance(Duration.ofMinutes(30));
    home.shiftWallClock(Duration.ofDays(-offsetDays));
    home.advance(Duration.ofMinutes(29));
    assertThat(home.listBackingIndices("events-0")).hasSize(2);
    home.advance(Duration.ofMinutes(1));
    assertThat(home.listBackingIndices("events-0")).hasSize(3);
    assertDeletedAfter(home, FIRST, Duration.ofHours(59));
  }

  @ParameterizedTest
  @ValueSource(ints = {-3650, 0, 3650})
  void newRaftLeaderContinuesTheAgesWhateverItsClock(int offsetDays) {
    home.rollOver("events-0");
    home.advance(Duration.ofHours(20));
    restartWithOffset(Duration.ofDays(offsetDays));
    assertDeletedAfter(home, FIRST, Duration.ofHours(40));
  }

  @Test
  void jumpOfTheMonotonicClockCountsAsTenSeconds() {
    home.rollOver("events-0");
    home.advance(Duration.ZERO);
    home.getController().advanceTime(Duration.ofDays(30).toNanos());
    assertDeletedAfter(home, FIRST, Duration.ofHours(60).minusSeconds(10));
  }

  @ParameterizedTest
  @ValueSource(ints = {-3650, 0, 3650})
  void promotedFollowerContinuesTheAgesWhateverItsRunningTime(int offsetDays) {
    ControllerFixture east = createFollower(Duration.ofDays(offsetDays));
    home.rollOver("events-0");
    home.advance(Duration.ofHours(20));
    east.follow(home, "*");
    east.advance(Duration.ofHours(10));
    east.promote(2);
    east.update(RoleChanges::finishChange);
    putPolicy(east, "policy", ROLLOVER, formatDeletePhase("60h"));
    assertDeletedAfter(east, FIRST, Duration.ofHours(30));
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 72, -72})
  void retentionOfAnIndexOfTheFirstReleaseStartsAtTheUpgrade(int offsetHours) {
    home.rollOver("events-0");
    home.advance(Duration.ofHours(20));
    home.rollOver("events-0");
    convertToFirstRelease(home);
    restartWithOffset(Duration.ofHours(offsetHours));
    home.advance(Duration.ofHours(10));
    restartWithOffset(Duration.ZERO);
    assertDeletedAfter(home, FIRST, Duration.ofHours(50));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void clockJumpBetweenTwoCreationsOfTheFirstReleaseAddsNoAge(boolean isMirrored) {
    updateCluster(home, ClusterInfo.Builder::clearFeatureLevel);
    home.rollOver("events-0");
    home.shiftWallClock(Duration.ofHours(50));
    home.rollOver("events-0");
    convertToFirstRelease(home);
    ControllerFixture cluster = isMirrored ? createFollower(Duration.ofHours(50)) : home;

    restartWithOffset(Duration.ZERO);
    if (isMirrored) {
      cluster.follow(home, "*");
      promoteAndResumeRetention(cluster);
    }

    assertDeletedAfter(cluster, FIRST, Duration.ofHours(60));
  }

  @Test
  void generationOutlastsTheCatalogLeaseOfAnIsolatedVoter() {
    putPolicy(home, "policy", ROLLOVER, formatDeletePhase("0s"));

    home.rollOver("events-0");

    assertDeletedAfter(home, FIRST, Duration.ofNanos(CatalogLeases.DURATION_NANOS).plusSeconds(1));
  }

  @Test
  void writeIndexOfTheFirstReleaseRollsOverOnTime() {
    convertToFirstRelease(home);
    restartWithOffset(Duration.ofMinutes(50));
    home.recordSample(FIRST, 1);
    home.advance(Duration.ofMinutes(10));
    assertThat(home.listBackingIndices("events-0")).hasSize(2);
  }

  @Test
  void clockThatWasAheadAtTheLeadersUpgradeDoesNotShortenAFollowersRetention() {
    home.rollOver("events-0");
    convertToFirstRelease(home);
    restartWithOffset(Duration.ofHours(1));
    updateCluster(home, cluster -> cluster.setFeatureLevel(FeatureLevel.BRANCHES.getNumber()));
    var east = new ControllerFixture("east", 3, "home");
    east.follow(home, "*");
    promoteAndResumeRetention(east);
    assertDeletedAfter(east, FIRST, Duration.ofHours(60));
  }

  @ParameterizedTest
  @CsvSource({"0,false", "1,false", "72,false", "87600,false", "1,true", "72,true"})
  void followerWithAFastClockAddsNoAgeToAnIndexOfTheFirstRelease(
      int offsetHours, boolean restartsAtFirstLevel) {
    updateCluster(home, ClusterInfo.Builder::clearFeatureLevel);
    home.rollOver("events-0");
    home.advance(Duration.ofHours(20));
    home.rollOver("events-0");
    convertToFirstRelease(home);
    restartWithOffset(Duration.ZERO);
    ControllerFixture east = createFollower(Duration.ofHours(20 + offsetHours));
    east.follow(home, "*");
    east.advance(Duration.ofHours(10));
    if (restartsAtFirstLevel) {
      updateCluster(east, ClusterInfo.Builder::clearFeatureLevel);
      east.restartController();
    }
    promoteAndResumeRetention(east);
    assertDeletedAfter(east, FIRST, Duration.ofHours(50));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void rolloverUnderASlowClockAtTheFirstLevelDoesNotShortenAFollowersRetention(
      boolean isLeaderUpgraded) {
    convertToFirstRelease(home);
    restartWithOffset(Duration.ZERO);
    ControllerFixture east = createFollower(Duration.ZERO);
    east.follow(home, "*");
    home.shiftWallClock(Duration.ofHours(-50));
    home.rollOver("events-0");
    if (!isLeaderUpgraded) {
      convertToFirstRelease(home);
      restartWithOffset(Duration.ZERO);
    }
    east.mirror(home);
    promoteAndResumeRetention(east);
    assertDeletedAfter(east, FIRST, Duration.ofHours(60));
  }

  @Test
  void localIndexOfAFollowerWithAFastClockDoesNotAgeFollowedIndicesAtTheUpgrade() {
    home.rollOver("events-0");
    convertToFirstRelease(home);
    ControllerFixture east = createFollower(Duration.ZERO);
    east.follow(home, "events-*");
    east.shiftWallClock(Duration.ofHours(50));
    east.create("local");
    convertToFirstRelease(east);
    east.restartController();
    promoteAndResumeRetention(east);
    assertDeletedAfter(east, FIRST, Duration.ofHours(60));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void writeIndexOfACutOffLeaderIsKeptUntilItReturnsOrItsLossIsAccepted(boolean returns) {
    home.rollOver("events-0");
    ControllerFixture east = createFollower(Duration.ZERO);
    east.follow(home, "*");
    east.promote(2);
    east.update(RoleChanges::finishChange);
    putPolicy(east, "policy", ROLLOVER, formatDeletePhase("60h"));
    assertDeletedAfter(east, FIRST, Duration.ofHours(60));
    east.advance(Duration.ofHours(40));
    home.advance(Duration.ofHours(100));
    assertThat(east.getIndex(SECOND)).isNotNull();

    if (returns) {
      east.adopt(home);
      finishTailRecovery(east, SECOND);
      assertDeletedAfter(east, SECOND, Duration.ofHours(60));
    } else {
      east.update(TailSources::acceptLoss);
      east.getState();
      east.advance(Duration.ZERO);
      assertThat(east.getIndex(SECOND)).isNull();
    }
  }

  @Test
  void writeIndexOfALeaderThatReturnedEmptyIsKeptWhileItsEpochIsUnproven() {
    home.update(Completeness::trackLineage);
    ControllerFixture east = createFollower(Duration.ZERO);
    east.follow(home, "*");
    east.promote(2);
    putPolicy(east, "policy", ROLLOVER, formatDeletePhase("60h"));
    finishTailRecovery(east, FIRST);
    east.advance(Duration.ofHours(100));
    assertThat(east.getIndex(FIRST)).isNotNull();

    east.update(TailSources::acceptLoss);
    east.getState();
    east.advance(Duration.ZERO);
    assertThat(east.getIndex(FIRST)).isNull();
  }

  @Test
  void writeIndexOfALeaderWhoseLeaseExpiredAgesFromThePromotion() {
    home.update(Completeness::trackLineage);
    var east = new ControllerFixture("east", 3, "home", "west");
    east.follow(home, "*");
    east.update(transaction -> Leadership.setGroup(transaction, List.of("home", "east", "west")));
    east.promote(2);
    assertDeletedAfter(east, FIRST, Duration.ofHours(60));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void generationThatAFormerLeaderKeptWritingAgesFromItsEnd(boolean formerLeaderRollsOver) {
    var east = new ControllerFixture("east", 3, "home");
    east.follow(home, "*");
    east.promote(2);
    east.update(RoleChanges::finishChange);
    home.advance(Duration.ofHours(50));
    east.advance(Duration.ofHours(50));
    if (formerLeaderRollsOver) {
      home.rollOver("events-0");
    }
    east.adopt(home);
    finishTailRecovery(east, FIRST);
    putPolicy(east, "policy", ROLLOVER, formatDeletePhase("60h"));

    east.advance(Duration.ofHours(59));
    assertThat(east.listBackingIndices("events-0")).hasSize(formerLeaderRollsOver ? 3 : 2);
    assertDeletedAfter(east, FIRST, Duration.ofHours(1));
  }

  @Test
  void localIndexKeepsItsRetentionWhenTheLeaderHasAShorterPolicyOfThatName() {
    putPolicy(home, "audit", formatDeletePhase("1h"));
    ControllerFixture east = createFollower(Duration.ZERO);
    putPolicy(east, "audit", formatDeletePhase("100h"));
    east.create("local");
    east.putIndexSetting("local", IndexSettings.LIFECYCLE_NAME, "audit");
    east.follow(home, "events-*");
    assertDeletedAfter(east, "local", Duration.ofHours(100));
  }

  @Test
  void eachGenerationObeysItsOwnPolicy() {
    putPolicy(home, "short", formatDeletePhase("1h"));
    home.rollOver("events-0");
    home.rollOver("events-0");
    home.putIndexSetting(SECOND, IndexSettings.LIFECYCLE_NAME, "short");
    assertDeletedAfter(home, SECOND, Duration.ofHours(1));
    assertDeletedAfter(home, FIRST, Duration.ofHours(59));
  }

  @Test
  void policyChangeInTheSameBatchPreventsADueDeletion() {
    home.rollOver("events-0");
    Resource policy = home.getState().findResource(Resource.Kind.LIFECYCLE_POLICY, "policy");
    home.update(
        transaction ->
            Resources.put(
                transaction,
                policy.toBuilder().setJson(policy.getJson().replace("60h", "70h")).build()));
    home.advance(Duration.ofHours(65));
    assertDeletedAfter(home, FIRST, Duration.ofHours(5));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void retentionPausesWhileAPolicyChangeMayBeMissing(boolean putsPolicyAgain) {
    home.rollOver("events-0");
    long incarnation = home.getState().cluster().getIncarnation() + 1;
    updateCluster(
        home,
        cluster ->
            cluster
                .setIncarnation(incarnation)
                .getLeadershipBuilder()
                .setCatalogUnverifiedSince(incarnation));
    home.advance(Duration.ofHours(61));
    assertThat(home.getIndex(FIRST)).isNotNull();
    assertThat(new LifecyclePolicies(home.getState()).countPausedPolicies()).isOne();

    if (putsPolicyAgain) {
      putPolicy(home, "policy", ROLLOVER, formatDeletePhase("60h"));
    } else {
      updateCluster(home, cluster -> cluster.getLeadershipBuilder().clearCatalogUnverifiedSince());
    }
    home.advance(Duration.ofSeconds(1));
    assertThat(home.getIndex(FIRST)).isNull();
  }

  @Test
  void policyThatCannotWorkIsRefusedInEitherOrder() {
    assertThatThrownBy(() -> putPlainTemplate("policy"))
        .hasMessageContaining("requires a data stream");
    assertThatThrownBy(() -> putPolicy(home, "policy", formatDeletePhase("1h")))
        .hasMessageContaining("requires a [rollover] action");

    putPlainTemplate("later");
    assertThatThrownBy(() -> putPolicy(home, "later", ROLLOVER))
        .hasMessageContaining("index template [plain]");
    home.create("plain");
    assertThat(new LifecyclePolicies(home.getState()).findProblem(home.getIndex("plain")))
        .contains("[later]", "does not exist");
    assertThatThrownBy(() -> home.putIndexSetting("plain", IndexSettings.LIFECYCLE_NAME, "policy"))
        .hasMessageContaining("index [plain]");

    putPolicy(home, "later", formatDeletePhase("1h"));
    assertThatThrownBy(() -> home.putStreamTemplate("{'lifecycle.name':'later'}"))
        .hasMessageContaining("requires a [rollover] action");
    assertDeletedAfter(home, "plain", Duration.ofHours(1));
  }

  @Test
  void storedRolloverPolicyNeverDeletesAPlainIndex() {
    putPlainTemplate("stored");
    Resource policy = home.getState().findResource(Resource.Kind.LIFECYCLE_POLICY, "policy");
    home.update(
        transaction -> transaction.putResource(policy.toBuilder().setName("stored").build()));
    home.create("plain");
    home.advance(Duration.ofDays(10));
    assertThat(new LifecyclePolicies(home.getState()).findProblem(home.getIndex("plain")))
        .contains("requires a data stream");
  }

  @Test
  void failedCommandUndoesItsBatch() {
    home.rollOver("events-0");
    ClusterState before = home.getState();
    CommandBatch.Builder batch = CommandBatch.newBuilder();
    batch.addCommandsBuilder().setDeleteIndex(home.getIndex(FIRST).getUuid());
    batch
        .addCommandsBuilder()
        .getDeleteResourceBuilder()
        .setKind(Resource.Kind.LIFECYCLE_POLICY)
        .setName("policy");
    assertThatThrownBy(() -> home.execute(Command.newBuilder().setBatch(batch)))
        .hasMessageContaining("while indices use it");
    assertThat(home.getState()).isEqualTo(before);
  }

  @ParameterizedTest
  @ValueSource(longs = {1, Long.MAX_VALUE})
  void leasesAndPinsExpireByRunningTime(long primaryWallMillis) {
    ShardPlacement shard = home.getShard(FIRST);
    ShardReport.Builder idleLease = ShardReport.newBuilder();
    idleLease
        .getLeasesBuilder()
        .addLeasesBuilder()
        .setClusterUuid("east")
        .setIdleSinceMillis(primaryWallMillis);
    home.report(shard, idleLease);
    home.report(
        shard, ShardReport.newBuilder().setCommit(StoredCommit.newBuilder().setManifestKey("key")));
    home.execute(
        Command.newBuilder()
            .setStore(StoreCommand.newBuilder().setKey(shard.getKey()).setAcquirePin("reader")));
    home.advance(Duration.ZERO);
    restartWithOffset(Duration.ofDays(365));

    home.advance(Duration.ofMinutes(9));
    assertThat(home.getShard(FIRST).getCommitPinsList()).hasSize(1);
    home.advance(Duration.ofMinutes(1));
    assertThat(home.getShard(FIRST).getCommitPinsList()).isEmpty();
    home.advance(Duration.ofHours(11).plusMinutes(49));
    assertThat(home.getShard(FIRST).getLeasesList()).hasSize(1);
    home.advance(Duration.ofMinutes(1));
    assertThat(home.getShard(FIRST).getLeasesList()).isEmpty();
  }

  @Test
  void nodeThatDiedDuringAClockJumpIsReplaced() {
    home.shiftWallClock(Duration.ofDays(365));
    home.setAlive("home-0", false);
    home.shiftWallClock(Duration.ofDays(-365));
    home.advance(Duration.ofSeconds(59));
    assertThat(home.getState().nodes().get("home-0").getLost()).isFalse();
    home.advance(Duration.ofSeconds(1));
    assertThat(home.getState().nodes().get("home-0").getLost()).isTrue();
  }

  /** Returns a cluster whose running time began {@code offset} ahead of that of {@link #home}. */
  private static ControllerFixture createFollower(Duration offset) {
    var east = new ControllerFixture("east", 3, "home");
    updateCluster(
        east, cluster -> cluster.setRunningMillis(cluster.getRunningMillis() + offset.toMillis()));
    east.restartController();
    return east;
  }

  private static void convertToFirstRelease(ControllerFixture cluster) {
    cluster.update(
        transaction ->
            transaction
                .getState()
                .indices()
                .values()
                .forEach(index -> transaction.putIndex(IndexAges.clearRunningTimes(index))));
    updateCluster(cluster, info -> info.clearRunningMillis().clearFeatureLevel());
  }

  private static void promoteAndResumeRetention(ControllerFixture follower) {
    follower.promote(2);
    follower.update(TailSources::acceptLoss);
  }

  private static void finishTailRecovery(ControllerFixture leader, String index) {
    ShardPlacement shard = leader.getShard(index);
    leader.update(transaction -> TailSources.remove(transaction, shard, "home"));
  }

  private void restartWithOffset(Duration offset) {
    home.getState();
    home.shiftWallClock(offset);
    home.restartController();
    home.advance(Duration.ZERO);
  }

  private void putPlainTemplate(String policy) {
    home.putResource(
        Resource.Kind.INDEX_TEMPLATE,
        "plain",
        "{'index_patterns':'plain','template':{'settings':{'lifecycle.name':'%s'}}}"
            .formatted(policy));
  }

  private static void assertDeletedAfter(ControllerFixture cluster, String index, Duration delay) {
    assertThat(cluster.getIndex(index)).isNotNull();
    cluster.advance(delay.minusSeconds(1));
    assertThat(cluster.getIndex(index)).as("one second before its expiry").isNotNull();
    cluster.advance(Duration.ofSeconds(1));
    assertThat(cluster.getIndex(index)).isNull();
  }

  private static void updateCluster(
      ControllerFixture cluster, Consumer<ClusterInfo.Builder> change) {
    cluster.update(transaction -> transaction.updateCluster(change));
    cluster.getState();
  }

  private static void putPolicy(ControllerFixture cluster, String name, String... phases) {
    cluster.putResource(
        Resource.Kind.LIFECYCLE_POLICY,
        name,
        "{'policy':{'phases':{" + String.join(",", phases) + "}}}");
  }

  private static String formatDeletePhase(String minAge) {
    return "'delete':{'min_age':'%s','actions':{'delete':{}}}".formatted(minAge);
  }
}
