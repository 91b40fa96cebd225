package dev.convoy.server.metadata;

import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.model.proto.RaftIdentity;
import dev.convoy.model.proto.RaftRevival;
import dev.convoy.protocol.controller.RaftIdentities;
import dev.convoy.protocol.controller.VoteGuard;
import dev.convoy.protocol.controller.VoteGuard.LogEntryId;
import dev.convoy.server.config.ConfigParser;
import dev.convoy.server.config.NodeConfig;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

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
}
