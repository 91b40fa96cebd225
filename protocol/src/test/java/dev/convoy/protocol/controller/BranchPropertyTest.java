package dev.convoy.protocol.controller;

import static dev.convoy.protocol.controller.CatalogExchangeFixture.exchangeCatalogs;
import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.model.Branch;
import dev.convoy.model.ClusterState;
import dev.convoy.model.ConvoyException;
import dev.convoy.model.ShardId;
import dev.convoy.model.proto.ClusterInfo;
import dev.convoy.model.proto.Command;
import dev.convoy.model.proto.IndexInfo;
import dev.convoy.model.proto.RemoteShard;
import dev.convoy.model.proto.Resource;
import dev.convoy.model.proto.ShardReport;
import dev.convoy.model.proto.Unfollow;
import dev.convoy.protocol.controller.leadership.Incarnations;
import dev.convoy.protocol.controller.leadership.Leadership;
import dev.convoy.protocol.controller.lifecycle.Retention;
import dev.convoy.protocol.controller.merge.TailSources;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Three clusters without a group write, unfollow, expire and delete plain indices, change their
 * patterns, and are promoted and merged in random order. A branch must have one writer, indices
 * that are merged must share none, and the last leader must have every index that nobody deleted.
 */
class BranchPropertyTest {
  private static final int STEP_COUNT = 120;
  private static final List<String> NAMES = List.of("orders", "stock");

  private final List<ControllerFixture> clusters =
      List.of(
          new ControllerFixture("home", 1, "east", "west"),
          new ControllerFixture("east", 1, "home", "west"),
          new ControllerFixture("west", 1, "home", "east"));
  private final Map<Branch, String> writersByBranch = new HashMap<>();
  private final Map<Copy, Set<Branch>> branchesByCopy = new HashMap<>();
  private final Map<Long, String> namesByUuid = new HashMap<>();
  private final Set<Long> expiredUuids = new HashSet<>();
  private final Set<String> deletedNames = new HashSet<>();
  private final StringBuilder trace = new StringBuilder();
  private ControllerFixture lastLeader = clusters.getFirst();

  private record Copy(ControllerFixture cluster, long uuid) {}

  static LongStream listSeeds() {
    return LongStream.rangeClosed(1, 500);
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void historiesStayApartAndNoIndexIsLost(long seed) {
    var random = new SplittableRandom(seed);
    lastLeader.update(transaction -> Incarnations.beginAbove(transaction, 0));
    for (ControllerFixture follower : clusters.subList(1, clusters.size())) {
      follower.follow(lastLeader, samplePattern(random));
    }
    for (int step = 0; step < STEP_COUNT; step++) {
      runRandomStep(random);
      branchesByCopy
          .keySet()
          .removeIf(copy -> !copy.cluster().getState().indices().containsKey(copy.uuid()));
      clusters.forEach(this::checkMergedIndices);
    }
    for (int round = 0; round < 4; round++) {
      clusters.forEach(member -> exchange(lastLeader, member, 8));
    }

    checkMergedIndices(lastLeader);
    for (var index : namesByUuid.entrySet()) {
      boolean isKept =
          lastLeader.getState().indices().containsKey(index.getKey())
              || clusters.stream().anyMatch(cluster -> isLocal(cluster, index.getKey()));
      assertThat(
              isKept
                  || expiredUuids.contains(index.getKey())
                  || deletedNames.contains(index.getValue()))
          .as("index %s is kept after%s", index, trace)
          .isTrue();
    }
  }

  private void runRandomStep(SplittableRandom random) {
    ControllerFixture cluster = clusters.get(random.nextInt(clusters.size()));
    String name = NAMES.get(random.nextInt(NAMES.size()));
    IndexInfo index = cluster.getIndex(name);
    int choice = random.nextInt(20);
    if (choice < 8) {
      tryStep(cluster, "writes " + name, () -> writeDocument(cluster, name));
    } else if (choice < 10 && index != null && !index.hasFollow()) {
      tryStep(cluster, "expires " + name, () -> expireIndex(cluster, index));
    } else if (choice == 10 && index != null && name.equals(NAMES.getLast())) {
      tryStep(cluster, "deletes " + name, () -> cluster.deleteIndex(name));
      deletedNames.add(name);
    } else if (choice == 11 && index != null) {
      var request = Unfollow.newBuilder().addIndexUuids(index.getUuid());
      tryStep(
          cluster,
          "unfollows " + name,
          () -> cluster.execute(Command.newBuilder().setUnfollow(request)));
    } else if (choice == 12 && !Leadership.isLeader(getInfo(cluster))) {
      String json =
          "{'remote_cluster':'home','leader_index_patterns':'%s'}".formatted(samplePattern(random));
      tryStep(
          cluster,
          "puts " + json,
          () -> cluster.putResource(Resource.Kind.AUTO_FOLLOW_PATTERN, "pattern", json));
    } else if (choice == 13) {
      tryStep(cluster, "is promoted", () -> cluster.promote(getInfo(lastLeader).getEpoch() + 1));
      lastLeader = cluster;
    } else if (Leadership.isLeader(getInfo(cluster))) {
      exchange(cluster, clusters.get(random.nextInt(clusters.size())), 1 + random.nextInt(6));
    }
  }

  /** The cluster may refuse {@code step}. */
  private void tryStep(ControllerFixture cluster, String description, Runnable step) {
    trace.append("\n").append(getInfo(cluster).getName()).append(" ").append(description);
    try {
      step.run();
    } catch (ConvoyException refusal) {
      trace.append(": refused");
    }
  }

  private void writeDocument(ControllerFixture cluster, String name) {
    cluster.create(name);
    IndexInfo index = cluster.getIndex(name);
    if (index.hasFollow() || index.hasPendingDeletion()) {
      trace.append(": no effect");
      return;
    }
    ClusterInfo info = getInfo(cluster);
    Branch branch = Branch.of(info, 1);
    trace.append(" ").append(index.getUuid()).append(" in ").append(branch);
    assertThat(writersByBranch.computeIfAbsent(branch, _ -> info.getName()))
        .as("the writer of %s after%s", branch, trace)
        .isEqualTo(info.getName());
    getBranches(cluster, index.getUuid()).add(branch);
    namesByUuid.put(index.getUuid(), name);
  }

  private void expireIndex(ControllerFixture cluster, IndexInfo index) {
    cluster.update(transaction -> Retention.removeExpiredIndex(transaction, index));
    expiredUuids.add(index.getUuid());
    expiredUuids.addAll(index.getMergedUuidsList());
  }

  /**
   * Ends after {@code roundCount} polls, and then lets the leader's primaries finish their work.
   */
  private void exchange(ControllerFixture leader, ControllerFixture member, int roundCount) {
    if (member.equals(leader) || getInfo(member).getEpoch() > getInfo(leader).getEpoch()) {
      return;
    }
    String name = getInfo(member).getName();
    trace.append("\n%s polls %s %d times".formatted(getInfo(leader).getName(), name, roundCount));
    exchangeCatalogs(roundCount, leader, member);
    for (IndexInfo index : leader.getState().indices().values()) {
      if (member
          .getState()
          .indices()
          .getOrDefault(index.getUuid(), IndexInfo.getDefaultInstance())
          .hasFollow()) {
        getBranches(leader, index.getUuid()).addAll(getBranches(member, index.getUuid()));
        getBranches(member, index.getUuid()).addAll(getBranches(leader, index.getUuid()));
      }
      var shardId = new ShardId(index.getUuid(), 0);
      for (RemoteShard source : leader.getState().shards().get(shardId).getTailSourcesList()) {
        if (source.getIndexUuid() != 0
            || (source.getCluster().equals(name) && !source.getTransportAddress().isEmpty())) {
          leader.update(
              transaction ->
                  TailSources.remove(
                      transaction, transaction.getShard(shardId), source.getCluster()));
        }
      }
      if (index.hasPendingDeletion() && ClusterState.isVisible(index)) {
        var origin = index.getPendingDeletion().getOrigin();
        var deletionBranch = new Branch(origin.getEpoch(), origin.getIncarnation());
        boolean isWritten =
            streamParts(index)
                .flatMap(uuid -> getBranches(leader, uuid).stream())
                .anyMatch(branch -> branch.compareTo(deletionBranch) > 0);
        leader.report(
            leader.getShard(index.getName()),
            ShardReport.newBuilder().setWrittenAfterDeletion(isWritten));
      }
    }
  }

  private void checkMergedIndices(ControllerFixture cluster) {
    for (IndexInfo target : cluster.getState().indicesByName().values()) {
      Set<Branch> branches = new HashSet<>();
      for (long uuid : streamParts(target).toList()) {
        assertThat(Collections.disjoint(branches, getBranches(cluster, uuid)))
            .as("%s merges %d without a shared branch after%s", target.getUuid(), uuid, trace)
            .isTrue();
        branches.addAll(getBranches(cluster, uuid));
      }
    }
  }

  private Set<Branch> getBranches(ControllerFixture cluster, long uuid) {
    return branchesByCopy.computeIfAbsent(new Copy(cluster, uuid), _ -> new HashSet<>());
  }

  private static Stream<Long> streamParts(IndexInfo target) {
    return Stream.concat(Stream.of(target.getUuid()), target.getMergedUuidsList().stream());
  }

  private static boolean isLocal(ControllerFixture cluster, long uuid) {
    IndexInfo index = cluster.getState().indices().get(uuid);
    return index != null && !index.hasFollow();
  }

  private static String samplePattern(SplittableRandom random) {
    return random.nextBoolean() ? "*" : NAMES.get(random.nextInt(NAMES.size()));
  }

  private static ClusterInfo getInfo(ControllerFixture cluster) {
    return cluster.getState().cluster();
  }
}
