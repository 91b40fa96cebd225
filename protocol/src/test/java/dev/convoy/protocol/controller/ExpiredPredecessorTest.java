package dev.convoy.protocol.controller;

import static dev.convoy.protocol.controller.CatalogExchangeFixture.exchangeCatalogs;
import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.model.proto.IndexInfo;
import dev.convoy.model.proto.ShardReport;
import dev.convoy.protocol.controller.leadership.MemberReports;
import dev.convoy.protocol.controller.lifecycle.Retention;
import dev.convoy.protocol.controller.settings.IndexSettings;
import java.time.Duration;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An index that retention has deleted shares a branch with its successor, so they never merge. */
class ExpiredPredecessorTest extends TwoClusterTestCase {
  private final ControllerFixture west = new ControllerFixture("west", 3, "home", "east");
  private long expiredUuid;
  private long successorUuid;

  @BeforeEach
  void replaceIndexOnHome() {
    putPolicy(home, "expire", 1);
    putPlainTemplate(home, "stock", "expire");
    home.create("stock");
    home.create("other");
    expiredUuid = home.getIndex("stock").getUuid();
    east.follow(home, "*");
    home.advance(Duration.ofHours(2));
    home.create("stock");
    successorUuid = home.getIndex("stock").getUuid();
    assertThat(successorUuid).isNotEqualTo(expiredUuid);
  }

  @Test
  void successorReplacesTheExpiredIndex() {
    promoteEastAndMerge();
    finishDeletionCheck(/* isWritten= */ false);

    assertThat(east.getIndex("stock").getUuid()).isEqualTo(successorUuid);
    assertThat(east.getState().indices()).doesNotContainKey(expiredUuid);
  }

  @Test
  void bothStayIfTheNewLeaderHasWrittenToTheExpiredIndex() {
    promoteEastAndMerge();
    finishDeletionCheck(/* isWritten= */ true);

    assertKeptApart(east, expiredUuid, successorUuid);
  }

  @ParameterizedTest
  @ValueSource(strings = {"expire", "other"})
  void bothStayIfTheNewLeaderHasExtendedTheRetention(String policy) {
    east.promote(2);
    putPolicy(east, policy, 100);
    if (policy.equals("other")) {
      east.putIndexSetting("stock", IndexSettings.LIFECYCLE_NAME, policy);
    }

    exchangeCatalogs(east, home);

    assertKeptApart(east, expiredUuid, successorUuid);
  }

  @Test
  void bothStayIfAPartialFollowerReportsTheSuccessor() {
    west.follow(home, "stock");
    east.promote(2);
    east.update(transaction -> MemberReports.requestReport(transaction, "west"));

    east.adopt(west);

    assertKeptApart(east, expiredUuid, successorUuid);
  }

  @Test
  void bothStayIfAPartialLeaderHasTheSuccessor() {
    west.follow(home, "stock");
    west.promote(2);

    west.adopt(east);

    assertKeptApart(west, successorUuid, expiredUuid);
  }

  @Test
  void partialLeaderDoesNotAdoptWhatItsOwnRetentionHasDeleted() {
    west.follow(home, "stock");
    west.promote(2);
    west.update(transaction -> Retention.removeExpiredIndex(transaction, west.getIndex("stock")));

    west.adopt(home);

    assertThat(west.getState().indices()).doesNotContainKey(successorUuid);
  }

  private void finishDeletionCheck(boolean isWritten) {
    assertThat(east.getIndex("stock").hasPendingDeletion()).isTrue();
    east.report(
        east.getShard("stock"), ShardReport.newBuilder().setWrittenAfterDeletion(isWritten));
    exchangeCatalogs(east, home);
  }

  private static void assertKeptApart(ControllerFixture leader, long namedUuid, long renamedUuid) {
    IndexInfo index = leader.getIndex("stock");
    assertThat(index.getUuid()).isEqualTo(namedUuid);
    assertThat(index.getMergedUuidsList()).isEmpty();
    assertThat(index.hasPendingDeletion()).isFalse();
    assertThat(leader.getState().indices().get(renamedUuid).getName())
        .startsWith("stock-recovered-");
  }
}
