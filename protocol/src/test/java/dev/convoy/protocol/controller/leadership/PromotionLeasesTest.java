package dev.convoy.protocol.controller.leadership;

import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.model.proto.RetentionLease;
import dev.convoy.model.proto.RetentionLeases;
import dev.convoy.model.proto.ShardReport;
import dev.convoy.model.proto.ShardSample;
import dev.convoy.protocol.controller.ControllerFixture;
import dev.convoy.protocol.controller.TwoClusterTestCase;
import dev.convoy.protocol.controller.merge.TailSources;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** East succeeds home in a group whose third member, west, has never subscribed to east. */
class PromotionLeasesTest extends TwoClusterTestCase {
  private static final String GENERATION = ".ds-events-0-000001";

  private final ControllerFixture west = new ControllerFixture("west", 3, "home", "east");

  @BeforeEach
  void promoteEast() {
    home.update(Completeness::trackLineage);
    putStreamPolicy(home, "policy", 1);
    putStreamTemplate(home, "events", "events-*", "policy");
    home.create("events-0");
    home.create("other");
    west.follow(home, "events-*");
    east.putSetting("cluster.remote.west.seeds", "west:9300");
    east.follow(home, "*");
    east.update(transaction -> Leadership.setGroup(transaction, List.of("home", "east", "west")));
    // The period of a missing lease must not count from the creation of the generation.
    east.advance(Duration.ofDays(1));
    east.promote(2);
    east.update(RoleChanges::finishChange);
    recordSample(1);
  }

  @Test
  void absentMemberDelaysExpiryAndCompactionForOnePeriod() {
    east.advance(Duration.ofHours(12).minusMinutes(1));
    assertThat(retainsHistory(GENERATION)).isTrue();

    east.advance(Duration.ofMinutes(2));
    assertThat(east.getIndex(GENERATION)).isNull();
    assertThat(retainsHistory("other")).isFalse();
  }

  @Test
  void acceptedLossEndsTheDelay() {
    east.update(TailSources::acceptLoss);
    east.advance(Duration.ofHours(2));

    assertThat(east.getIndex(GENERATION)).isNull();
    assertThat(retainsHistory("other")).isFalse();
  }

  @Test
  void reportGivesLeasesOnWhatTheMemberFollows() {
    east.adopt(west);

    assertThat(east.listBackingIndices("events-0"))
        .hasSize(2)
        .allSatisfy(name -> assertThat(listLeaseHolders(name)).containsExactly(getWestUuid()));
    assertThat(listLeaseHolders("other")).isEmpty();
    assertThat(retainsHistory("other")).isFalse();
  }

  @Test
  void earlierReportOfAPrimaryKeepsANewLease() {
    east.adopt(west);

    east.report(
        east.getShard(GENERATION),
        ShardReport.newBuilder()
            .setLeases(
                RetentionLeases.newBuilder()
                    .addLeases(RetentionLease.newBuilder().setClusterUuid("other"))));

    assertThat(listLeaseHolders(GENERATION)).containsExactlyInAnyOrder("other", getWestUuid());
  }

  @Test
  void predecessorHoldsAGenerationUntilItIsWrittenAgain() {
    assertThat(isHeldBy("home", 1)).isTrue();
    assertThat(isHeldBy("home", 2)).isFalse();
    assertThat(isHeldBy("west", 1)).isFalse();
  }

  private boolean isHeldBy(String member, long lastRecordEpoch) {
    return PromotionLeases.isHeldByPredecessor(
        east.getState().cluster(),
        member,
        east.getIndex(GENERATION),
        createSample(lastRecordEpoch));
  }

  private void recordSample(long lastRecordEpoch) {
    east.recordSamples(List.of(createSample(lastRecordEpoch)));
  }

  private ShardSample createSample(long lastRecordEpoch) {
    return ShardSample.newBuilder()
        .setKey(east.getShard(GENERATION).getKey())
        .setEnd(10)
        .setLastRecordEpoch(lastRecordEpoch)
        .build();
  }

  private boolean retainsHistory(String index) {
    return PromotionLeases.retainsHistory(east.getState().cluster(), east.getIndex(index));
  }

  private List<String> listLeaseHolders(String index) {
    return east.getShard(index).getLeasesList().stream()
        .map(RetentionLease::getClusterUuid)
        .toList();
  }

  private String getWestUuid() {
    return west.getState().cluster().getUuid();
  }
}
