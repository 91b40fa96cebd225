package dev.convoy.protocol.controller;

import static dev.convoy.protocol.controller.CatalogExchangeFixture.exchangeCatalogs;
import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.model.proto.Command;
import dev.convoy.model.proto.Unfollow;
import dev.convoy.protocol.controller.leadership.Completeness;
import dev.convoy.protocol.controller.leadership.Members;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Nodes delete the files of an index only if some committed state lacks it. */
class ReadoptedIndexTest extends TwoClusterTestCase {
  @Test
  void retainedCopiesAreRemovedBeforeAnUnfollowedCopyIsAdopted() {
    home.update(Completeness::trackLineage);
    home.create("orders");
    long uuid = home.getIndex("orders").getUuid();
    east.follow(home, "*");
    east.execute(Command.newBuilder().setUnfollow(Unfollow.newBuilder().addIndexUuids(uuid)));
    home.update(transaction -> Members.updateMember(transaction, "west", member -> member));
    home.deleteIndex("orders");
    assertThat(home.getState().listDeletedIndices()).hasSize(1);
    int deletionVersion = home.listStates().size() - 1;
    east.update(
        transaction ->
            transaction.updateCluster(
                cluster ->
                    cluster
                        .getFailoverBuilder()
                        .addAllGroup(List.of("home", "east", "west"))
                        .setGroupConfirmed(true)));

    exchangeCatalogs(16, home, east);

    assertThat(home.getIndex("orders").getUuid()).isEqualTo(uuid);
    assertThat(home.listStates().stream().skip(deletionVersion))
        .anyMatch(state -> !state.indices().containsKey(uuid));
  }
}
