package dev.convoy.protocol.failover;

import static dev.convoy.model.proto.Resource.Kind.CREDENTIAL;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.model.ClusterState;
import dev.convoy.model.proto.CatalogRequest;
import dev.convoy.model.proto.Command;
import dev.convoy.model.proto.ControllerHeartbeat;
import dev.convoy.model.proto.ControllerStatus;
import dev.convoy.model.proto.FailoverMessage;
import dev.convoy.model.proto.Resource;
import dev.convoy.protocol.controller.ControllerFixture;
import dev.convoy.protocol.controller.catalog.Revocations;
import dev.convoy.protocol.controller.leadership.Completeness;
import dev.convoy.protocol.controller.leadership.Members;
import dev.convoy.protocol.replication.CopyStatus;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Home and east hold the revocation of a key, and west lacks it. */
class KeyLeaseTest {
  private final ControllerFixture home = new ControllerFixture("home", 1, "east", "west");
  private final ControllerFixture east = new ControllerFixture("east", 1, "home", "west");
  private final ControllerFixture west = new ControllerFixture("west", 1, "home", "east");
  private final KeyLease lease = new KeyLease();
  private final RevocationBarrier barrier = new RevocationBarrier(new CatalogLeases(0, 0));
  private final List<List<String>> releases = new ArrayList<>();

  @BeforeEach
  void revokeKey() {
    home.update(Completeness::trackLineage);
    home.putResource(CREDENTIAL, "revoked", "1");
    home.putResource(CREDENTIAL, "valid", "2");
    for (String name : List.of("east", "west")) {
      home.update(transaction -> Members.updateMember(transaction, name, member -> member));
    }
    east.follow(home, "*");
    west.follow(home, "*");
    home.execute(
        Command.newBuilder()
            .setDeleteResource(Resource.newBuilder().setKind(CREDENTIAL).setName("revoked")));
    east.mirror(home);
  }

  @Test
  void confirmationByAFollowerCarriesItsRevocations() {
    setGroup();
    requestConfirmation(west, east);

    assertThat(lease.getConfirmedAtNanos(west.getState().cluster())).isEqualTo(7);
    assertThat(isSuperseded(west, "revoked")).isTrue();
    assertThat(isSuperseded(west, "valid")).isFalse();
  }

  @Test
  void newKeyOfARevokedNameIsAccepted() {
    setGroup();
    requestConfirmation(west, east);
    home.putResource(CREDENTIAL, "revoked", "3");
    west.mirror(home);
    assertThat(isSuperseded(west, "revoked")).isFalse();

    west.update(KeyLease::removeArrivedChanges);
    assertThat(west.getState().cluster().getFailover().getMissingKeyChangesMap()).isEmpty();
  }

  @Test
  void restoredOrEmptyMemberConfirmsNothing() {
    setGroup();
    east.update(transaction -> Revocations.setMayLackRevocation(transaction, true));
    requestConfirmation(west, east);
    east.update(
        transaction -> {
          Revocations.setMayLackRevocation(transaction, false);
          transaction.updateCluster(cluster -> cluster.getCatalogBuilder().clearAppliedVersion());
        });
    requestConfirmation(west, east);

    assertThat(lease.getConfirmedAtNanos(west.getState().cluster())).isEqualTo(CopyStatus.NEVER);
  }

  @Test
  void fallbackCountsAResponseOnlyOnceItsChangesAreStored() {
    setGroup();
    west.update(
        transaction ->
            Members.recordBoot(
                transaction,
                "east",
                MemberDiscovery.getSenderBoot(
                    Peers.createMessage(
                            east.getState().cluster(), "west", FailoverMessage.Kind.KEYS)
                        .build()),
                false,
                true));
    assertThat(runFallbackOnWest()).isEqualTo(CopyStatus.NEVER);

    requestConfirmation(west, east);
    assertThat(runFallbackOnWest()).isEqualTo(9);
  }

  /** Only east answers. Returns the time of the confirmation. */
  private long runFallbackOnWest() {
    var fallback = new FallbackKeyLease();
    ClusterState state = west.getState();
    for (PeerRequest request : fallback.tick(state.cluster(), LeaderAuthority.NONE, 9)) {
      fallback.handleResponse(
          state,
          request,
          request.cluster().equals("east")
              ? FallbackKeyLease.answerRequest(east.getState(), request.message(), 0, 0)
              : null);
    }
    return fallback
        .extendAuthority(LeaderAuthority.NONE, state.cluster(), CopyStatus.NEVER)
        .keysConfirmedAtNanos();
  }

  @Test
  void revocationWaitsForEveryNodeOfEveryMember() {
    setGroup();
    var westLeases = new CatalogLeases(0, 0);
    var westBarrier = new RevocationBarrier(westLeases);
    westLeases.grantLease(
        ControllerHeartbeat.newBuilder()
            .setLeaseHolderId(1)
            .setStateVersion(west.getState().version())
            .build(),
        0,
        0,
        ControllerStatus::newBuilder);
    startWaitWithEastConfirmed();
    sendPoll(west, westBarrier);
    west.mirror(home);
    sendPoll(west, westBarrier);
    assertThat(releases).isEmpty();

    westLeases.recordAppliedVersion(1, west.getState().version(), 0);
    sendPoll(west, westBarrier);
    assertThat(releases).containsExactly(List.of());
  }

  @Test
  void revocationOutwaitsTheLeaseOfASilentMember() {
    setGroup();
    startWaitWithEastConfirmed();
    barrier.tick(home.getState(), KeyLease.DURATION.toNanos());
    assertThat(releases).isEmpty();

    barrier.tick(home.getState(), RevocationBarrier.TIMEOUT.toNanos());
    assertThat(releases).containsExactly(List.of());
  }

  @Test
  void revocationNamesASilentFollowerThatNeedsNoLease() {
    startWaitWithEastConfirmed();
    barrier.tick(home.getState(), RevocationBarrier.TIMEOUT.toNanos());

    assertThat(releases).containsExactly(List.of("west"));
  }

  @Test
  void revocationBeforeTheLevelRisesNamesASilentMemberButNoneOfAnEarlierRelease() {
    setGroup();
    home.update(transaction -> transaction.updateCluster(cluster -> cluster.setFeatureLevel(4)));
    barrier.waitForMembers(0, releases::add);
    barrier.recordPoll("east", CatalogRequest.getDefaultInstance());
    sendPoll(west, new RevocationBarrier(new CatalogLeases(0, 0)));
    barrier.tick(home.getState(), RevocationBarrier.TIMEOUT.toNanos());

    assertThat(releases).containsExactly(List.of("west"));
  }

  private void startWaitWithEastConfirmed() {
    barrier.waitForMembers(0, releases::add);
    sendPoll(east, new RevocationBarrier(new CatalogLeases(0, 0)));
  }

  private void sendPoll(ControllerFixture follower, RevocationBarrier followerBarrier) {
    followerBarrier.tick(follower.getState(), 0);
    barrier.recordPoll(
        follower.getState().cluster().getName(),
        followerBarrier.describeAppliedKeys(CatalogRequest.getDefaultInstance()));
    barrier.tick(home.getState(), 0);
  }

  private void setGroup() {
    for (ControllerFixture member : List.of(home, east, west)) {
      member.update(
          transaction ->
              transaction.updateCluster(
                  cluster ->
                      cluster
                          .getFailoverBuilder()
                          .setGroupConfirmed(true)
                          .addAllGroup(List.of("home", "east", "west"))));
    }
  }

  private void requestConfirmation(ControllerFixture sender, ControllerFixture receiver) {
    String receiverName = receiver.getState().cluster().getName();
    FailoverMessage request =
        KeyLease.addMarks(
                sender.getState().cluster(),
                receiverName,
                FailoverMessage.newBuilder().setCluster(sender.getState().cluster().getName()))
            .build();
    FailoverMessage.Builder response = FailoverMessage.newBuilder();
    KeyLease.answerRequest(receiver.getState(), request, response, 0, 0);
    sender.update(
        transaction ->
            lease.recordResponse(
                transaction, new PeerRequest(receiverName, request, 7), response.build()));
  }

  private static boolean isSuperseded(ControllerFixture cluster, String name) {
    ClusterState state = cluster.getState();
    return KeyLease.isSuperseded(state, requireNonNull(state.findResource(CREDENTIAL, name)));
  }
}
