package dev.convoy.server.metadata.raft;

import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.model.proto.ClusterInfo;
import dev.convoy.model.proto.RaftIdentity;
import dev.convoy.model.proto.RaftRevival;
import dev.convoy.protocol.controller.raft.RaftIdentities;
import dev.convoy.protocol.controller.raft.VoteGuard;
import dev.convoy.protocol.controller.raft.VoteGuard.LogEntryId;
import dev.convoy.server.config.ConfigParser;
import dev.convoy.server.config.NodeConfig;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RaftPeerGuardTest {
  @Test
  void joiningARevivalRequiresItsBaseEntryOfEveryCandidate(@TempDir Path root) throws IOException {
    NodeConfig config = ConfigParser.parse("{cluster_name: home, node_name: a, data_dir: a}", root);
    var baseEntry = new LogEntryId(2, 40);
    RaftRevival revival =
        RaftIdentities.createRevival(RaftRevival.getDefaultInstance(), 1, 3, baseEntry);
    var voteGuard = new VoteGuard("a");
    voteGuard.requireExistingLog();
    voteGuard.trustDisk();

    try (var directory = new RaftDirectory(config, "", Set.of("a", "b", "c"))) {
      new RaftPeerGuard(directory, voteGuard)
          .admitPeer(RaftIdentity.newBuilder().setRevival(revival).build(), true, LogEntryId.NONE);
    }

    assertThat(voteGuard.maySupport(new LogEntryId(2, 39), 4, false)).isFalse();
    assertThat(voteGuard.maySupport(baseEntry, 4, false)).isTrue();
  }

  /** The local revival is of term 3. A candidate with {@code hasRevival} has a diverged one. */
  @ParameterizedTest
  @CsvSource({
    "-1, 4, true, false, SAME",
    "-1, 4, true, true, SAME",
    "-1, 3, true, false, PEER_OUTDATED",
    "-1, 4, false, false, PEER_OUTDATED",
    "-1, 4, false, true, LOCAL_ABANDONED",
    "41, 4, true, false, PEER_OUTDATED"
  })
  void onlyAnEmptyLogLeavesItsRevivalAndOnlyForATrustedCandidate(
      long lastIndex,
      long term,
      boolean isTrusted,
      boolean hasRevival,
      RaftIdentities.Relation expected,
      @TempDir Path root)
      throws IOException {
    NodeConfig config = ConfigParser.parse("{cluster_name: home, node_name: a, data_dir: a}", root);
    RaftRevival none = RaftRevival.getDefaultInstance();
    var baseEntry = new LogEntryId(2, 40);
    RaftIdentity candidate =
        RaftIdentity.newBuilder()
            .setReliesOnTrust(isTrusted)
            .setRevival(hasRevival ? RaftIdentities.createRevival(none, 2, 3, baseEntry) : none)
            .build();

    try (var directory = new RaftDirectory(config, "", Set.of("a", "b", "c"))) {
      directory.writeRevival(RaftIdentities.createRevival(none, 1, 3, baseEntry));
      var guard = new RaftPeerGuard(directory, new VoteGuard("a"));

      assertThat(guard.admitCandidate(candidate, term, new LogEntryId(0, lastIndex)))
          .isEqualTo(expected);
    }
  }

  /** The log ends in term 3 after the restart, and another controller led {@code otherTerm}. */
  @ParameterizedTest
  @CsvSource({"2, true", "3, false"})
  void restartBeginsAProposedRevivalUnlessAnotherControllerWonItsTerm(
      long otherTerm, boolean expectsRevival, @TempDir Path root) throws IOException {
    NodeConfig config = ConfigParser.parse("{cluster_name: home, node_name: a, data_dir: a}", root);
    Set<String> members = Set.of("a", "b", "c");
    try (var directory = new RaftDirectory(config, "", members)) {
      directory.writeMembers(directory.getConfiguredGroup().uuid(), members);
      directory.writeCluster(ClusterInfo.newBuilder().setUuid("uuid").setFeatureLevel(3).build());
      var guard = new RaftPeerGuard(directory, new VoteGuard("a"));
      guard.recordTrustedVote(3, new LogEntryId(2, 40));
      guard.recordLeaderTerm(otherTerm);
      guard.recordTrustedVote(3, new LogEntryId(2, 41));
    }

    try (var directory = new RaftDirectory(config, "", members)) {
      assertThat(directory.findGroup()).isNotNull();
      var guard = new RaftPeerGuard(directory, new VoteGuard("a"));
      guard.loadProposedRevival();
      guard.beginRevivalIfElected(3);

      assertThat(guard.getIdentity().hasRevival()).isEqualTo(expectsRevival);
      assertThat(directory.readProposedRevival()).isNull();
    }
  }
}
