package dev.convoy.protocol.controller.catalog;

import static dev.convoy.model.proto.Resource.Kind.CREDENTIAL;
import static dev.convoy.protocol.controller.CatalogExchangeFixture.exchangeCatalogs;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.convoy.model.ClusterState;
import dev.convoy.model.Epochs;
import dev.convoy.model.proto.ClusterInfo;
import dev.convoy.model.proto.ForwardedCredential;
import dev.convoy.model.proto.Resource;
import dev.convoy.protocol.controller.ControllerFixture;
import dev.convoy.protocol.controller.TwoClusterTestCase;
import dev.convoy.protocol.controller.leadership.Boots;
import dev.convoy.protocol.controller.leadership.Completeness;
import dev.convoy.protocol.controller.leadership.Leadership;
import dev.convoy.protocol.controller.leadership.Members;
import dev.convoy.protocol.controller.merge.TailSources;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Home and west hold the revocation of a key, and east lacks it. */
class RevocationsTest {
  private final ControllerFixture home = new ControllerFixture("home", 1, "east", "west");
  private final ControllerFixture east = new ControllerFixture("east", 1, "home", "west");
  private final ControllerFixture west = new ControllerFixture("west", 1, "home", "east");
  private ClusterState homeBackup;
  private ClusterState westBackup;

  @BeforeEach
  void revokeKeyAfterTheBackups() {
    home.update(Completeness::trackLineage);
    home.putResource(CREDENTIAL, "key", "1");
    for (String name : List.of("east", "west")) {
      home.update(transaction -> Members.updateMember(transaction, name, member -> member));
    }
    east.follow(home, "*");
    west.follow(home, "*");
    homeBackup = home.getState();
    westBackup = west.getState();
    TwoClusterTestCase.deleteResource(home, CREDENTIAL, "key");
    west.mirror(home);
  }

  @Test
  void restoredLeaderAcceptsNoKeyUntilEveryMemberHasReported() {
    restoreCluster(home, homeBackup);
    assertThat(isInDoubt(home)).isTrue();

    home.promote(Epochs.pack(2, 1));
    exchangeCatalogs(home, east);
    assertThat(isInDoubt(home)).isTrue();

    exchangeCatalogs(home, west);
    assertThat(isInDoubt(home)).isFalse();
    assertThat(home.getState().findResource(CREDENTIAL, "key")).isNull();
  }

  @Test
  void leaderRefusesAForwardedKeyThatItHasRevokedOrReplaced() {
    ForwardedCredential revoked =
        requireNonNull(Revocations.findForwardedCredential(east.getState(), "key"));
    assertThatThrownBy(() -> Revocations.checkForwardedCredential(home.getState(), revoked))
        .hasMessageContaining("revoked");

    home.putResource(CREDENTIAL, "key", "2");
    east.mirror(home);

    assertThatThrownBy(() -> Revocations.checkForwardedCredential(home.getState(), revoked))
        .hasMessageContaining("revoked");
    Revocations.checkForwardedCredential(
        home.getState(),
        requireNonNull(Revocations.findForwardedCredential(east.getState(), "key")));
  }

  @Test
  void successorDoesNotCallAKeyRevokedThatItHasYetToMerge() {
    home.putResource(CREDENTIAL, "new", "1");
    west.mirror(home);
    east.promote(Epochs.pack(2, 1));
    ForwardedCredential key =
        requireNonNull(Revocations.findForwardedCredential(west.getState(), "new"));

    assertThatThrownBy(() -> Revocations.checkForwardedCredential(east.getState(), key))
        .hasMessageContaining("cannot confirm");
  }

  @Test
  void acceptedLossEndsTheWait() {
    restoreCluster(home, homeBackup);
    home.update(TailSources::acceptLoss);

    assertThat(isInDoubt(home)).isFalse();
  }

  @Test
  void restoredFollowerAcceptsOnlyItsLocalKeysUntilItHasMirroredTheLeader() {
    restoreCluster(west, westBackup);
    assertThat(isInDoubt(west)).isTrue();
    assertThat(Revocations.mayBeOutdated(west.getState().cluster(), Resource.getDefaultInstance()))
        .isFalse();

    exchangeCatalogs(home, west);

    assertThat(isInDoubt(west)).isFalse();
    assertThat(isInDoubt(home)).isFalse();
    assertThat(west.getState().findResource(CREDENTIAL, "key")).isNull();
  }

  @Test
  void newLeaderDoesNotRelyOnTheChangesOfARestoredMember() {
    restoreCluster(home, homeBackup);
    east.update(transaction -> Members.updateMember(transaction, "home", member -> member));
    east.promote(Epochs.pack(2, 1));

    exchangeCatalogs(east, home);
    assertThat(isInDoubt(east)).isTrue();
    assertThat(isInDoubt(home)).isTrue();

    exchangeCatalogs(east, west);
    assertThat(isInDoubt(east)).isFalse();
    assertThat(east.getState().findResource(CREDENTIAL, "key")).isNull();
  }

  private static void restoreCluster(ControllerFixture cluster, ClusterState backup) {
    cluster.restoreState(backup);
    cluster.update(transaction -> Boots.beginBoot(transaction, false));
    cluster.update(Boots::markRestored);
  }

  private static boolean isInDoubt(ControllerFixture cluster) {
    if (Leadership.isLeader(cluster.getState().cluster())) {
      cluster.update(Completeness::verifyCatalog);
    }
    ClusterInfo info = cluster.getState().cluster();
    return Revocations.mayBeOutdated(info, cluster.getState().findResource(CREDENTIAL, "key"));
  }
}
