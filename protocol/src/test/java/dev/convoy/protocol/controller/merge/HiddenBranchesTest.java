package dev.convoy.protocol.controller.merge;

import static dev.convoy.protocol.controller.CatalogExchangeFixture.exchangeCatalogs;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.model.Branch;
import dev.convoy.model.proto.IndexInfo;
import dev.convoy.model.proto.IndexOrigin;
import dev.convoy.protocol.controller.ControllerFixture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** East has hidden home's index in its own. West has a copy of home's, and has missed that. */
class HiddenBranchesTest {
  private final ControllerFixture home = new ControllerFixture("home", 3, "east", "west");
  private final ControllerFixture east = new ControllerFixture("east", 3, "home", "west");
  private final ControllerFixture west = new ControllerFixture("west", 3, "home", "east");
  private long homeUuid;

  @BeforeEach
  void adoptIndexOfHome() {
    home.create("other");
    east.follow(home, "*");
    home.create("orders");
    homeUuid = home.getIndex("orders").getUuid();
    west.follow(home, "*");
    east.promote(2);
    east.create("orders");
    exchangeCatalogs(east, home);
  }

  @Test
  void adoptionRecordsTheEpochFromTheCurrentIncarnationOn() {
    IndexInfo hidden = requireNonNull(east.getState().indices().get(homeUuid));
    long incarnation = east.getState().cluster().getIncarnation();

    assertThat(HiddenBranches.containsBranch(hidden, new Branch(2, incarnation + 1))).isTrue();
    assertThat(HiddenBranches.containsBranch(hidden, new Branch(2, 0))).isFalse();
    assertThat(HiddenBranches.containsBranch(hidden, new Branch(1, incarnation))).isFalse();
    assertThat(east.getIndex("orders").getHiddenBranchesList()).isEmpty();
  }

  @Test
  void leaderWithTheVisibleIndexInheritsTheEpochOfEachLeaderThatHidIt() {
    home.promote(3);
    west.promote(4);

    exchangeCatalogs(west, home);

    assertThat(west.getIndex("orders").getUuid()).isEqualTo(homeUuid);
    assertThat(west.getIndex("orders").getHiddenBranchesList())
        .extracting(IndexOrigin::getEpoch)
        .containsExactly(2L, 3L);
  }
}
