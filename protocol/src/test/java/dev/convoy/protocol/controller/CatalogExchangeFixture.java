package dev.convoy.protocol.controller;

import dev.convoy.model.ClusterState;
import dev.convoy.model.FollowScope;
import dev.convoy.model.proto.CatalogRequest;
import dev.convoy.model.proto.CatalogResponse;
import dev.convoy.model.proto.ClusterInfo;
import dev.convoy.protocol.catalog.CatalogPoll;
import dev.convoy.protocol.catalog.CatalogPoller;
import dev.convoy.protocol.catalog.FollowerCatalogs;
import dev.convoy.protocol.controller.leadership.RoleChanges;
import dev.convoy.protocol.controller.merge.RetainedDeletions;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;

/** Runs the catalog pollers of some clusters against each other, without delay or failures. */
public final class CatalogExchangeFixture implements CatalogPoller.Effects {
  private static final int ROUND_COUNT = 8;

  private final ControllerFixture cluster;
  private final Map<String, CatalogExchangeFixture> peers;
  private final CatalogPoller poller = new CatalogPoller(this);
  private final FollowerCatalogs followers = new FollowerCatalogs();
  private long nowNanos;

  private CatalogExchangeFixture(
      ControllerFixture cluster, Map<String, CatalogExchangeFixture> peers) {
    this.cluster = cluster;
    this.peers = peers;
  }

  /** Makes {@code members} follow {@code leader}, and polls until their catalogs are stable. */
  public static void exchangeCatalogs(ControllerFixture leader, ControllerFixture... members) {
    exchangeCatalogs(ROUND_COUNT, leader, members);
  }

  /** Each round takes one second. */
  static void exchangeCatalogs(
      int roundCount, ControllerFixture leader, ControllerFixture... members) {
    ClusterInfo info = leader.getState().cluster();
    Map<String, CatalogExchangeFixture> peers = new TreeMap<>();
    peers.put(info.getName(), new CatalogExchangeFixture(leader, peers));
    for (ControllerFixture member : members) {
      peers.put(member.getState().cluster().getName(), new CatalogExchangeFixture(member, peers));
      if (member.getState().cluster().getEpoch() < info.getEpoch()) {
        member.enterEpochOf(leader);
      }
    }
    for (int round = 0; round < roundCount; round++) {
      peers.values().forEach(CatalogExchangeFixture::tick);
    }
  }

  @Override
  public long getNanoTime() {
    return nowNanos;
  }

  @Override
  public long getWallTimeMillis() {
    return cluster.getNowMillis();
  }

  @Override
  public void runAfterCommit(Runnable callback) {
    cluster.getState();
    callback.run();
  }

  @Override
  public void scheduleTick(long delayNanos) {}

  @Override
  public void sendRequest(
      String name,
      CatalogRequest request,
      BiConsumer<Controller, Optional<CatalogResponse>> handler) {
    var poll =
        new CatalogPoll(
            cluster.getState().cluster().getName(), FollowScope.UNLIMITED, request, nowNanos);
    handler.accept(
        cluster.getController(),
        Optional.ofNullable(peers.get(name)).flatMap(peer -> peer.answerPoll(poll)));
  }

  private void tick() {
    nowNanos += TimeUnit.SECONDS.toNanos(1);
    cluster.update(RoleChanges::applyBatch);
    cluster.update(transaction -> followers.tick(transaction, nowNanos));
    cluster.update(new RetainedDeletions(cluster.getState())::releaseIfDue);
    poller.tick(cluster.getController());
  }

  private Optional<CatalogResponse> answerPoll(CatalogPoll poll) {
    followers.recordPoll(poll);
    ClusterState state = cluster.getState();
    return poll.isAnswerable(state.cluster())
        ? Optional.of(
            poll.createResponse(
                ClusterState.EMPTY, state, state.toSnapshot(), 0, OptionalLong.empty()))
        : Optional.empty();
  }
}
