package dev.convoy.protocol.controller;

import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.model.ClusterState;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/**
 * East has had home's {@code orders} under a recovered name, beside its own. West has only home's,
 * and must not merge the two when it leads.
 */
class SeparateIndicesTest {
  private final ControllerFixture home = new ControllerFixture("home", 3, "east", "west");
  private final ControllerFixture east = new ControllerFixture("east", 3, "home", "west");
  private final ControllerFixture west = new ControllerFixture("west", 3, "home", "east");

  @BeforeEach
  void promoteEastWithLocalIndex() {
    home.update(Completeness::trackLineage);
    east.follow(home, "other");
    east.create("orders");
    home.create("orders");
    west.follow(home, "*");
    east.promote(2);
  }

  @Test
  void successorAdoptsTheOtherIndexUnderARecoveredName() {
    east.update(transaction -> MemberReports.requestReport(transaction, "home"));
    east.adopt(home);
    replaceIndexOfEast();
    west.promote(3);

    mergeReportOfEast();

    assertIndicesAreSeparate();
  }

  private void mergeReportOfEast() {
    west.update(transaction -> MemberReports.requestReport(transaction, "east"));
    west.adopt(east);
  }

  private void replaceIndexOfEast() {
    east.deleteIndex("orders");
    east.create("orders");
  }

  private void assertIndicesAreSeparate() {
    assertThat(west.getState().indices().values()).hasSize(2).allMatch(ClusterState::isVisible);
  }
}
