package dev.convoy.protocol.failover;

import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.model.proto.FailoverMessage;
import dev.convoy.protocol.controller.ControllerFixture;
import org.junit.jupiter.api.Test;

class LeaderDiscoveryTest {
  @Test
  void clusterRestoredFromBeforeItsPromotionStartsALaterEpoch() {
    var home = new ControllerFixture("home", 1, "east");
    FailoverMessage followerStatus =
        Peers.createMessage(home.getState().cluster(), FailoverMessage.Kind.STATUS)
            .setCluster("east")
            .setEpoch(3)
            .build();

    home.getController()
        .update(0, transaction -> LeaderDiscovery.observeMessage(transaction, followerStatus));

    assertThat(home.getState().cluster().getLeader()).isEqualTo("home");
    assertThat(home.getState().cluster().getEpoch()).isEqualTo(4);
  }
}
