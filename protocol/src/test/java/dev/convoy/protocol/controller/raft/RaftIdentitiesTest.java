package dev.convoy.protocol.controller.raft;

import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.model.proto.RaftIdentity;
import dev.convoy.model.proto.RaftRevival;
import dev.convoy.protocol.controller.raft.RaftIdentities.Relation;
import dev.convoy.protocol.controller.raft.VoteGuard.LogEntryId;
import org.junit.jupiter.api.Test;

class RaftIdentitiesTest {
  private static final LogEntryId BASE_ENTRY = new LogEntryId(2, 40);

  @Test
  void laterLeaderSupersedesOnlyARevivalWithoutChanges() {
    RaftRevival original = RaftRevival.getDefaultInstance();
    var baseEntry = new LogEntryId(2, 40);
    RaftRevival first = RaftIdentities.createRevival(original, 1, 3, baseEntry);
    RaftRevival second = RaftIdentities.createRevival(first, 2, 4, baseEntry);

    assertThat(RaftIdentities.isSuperseded(first, baseEntry, original, 4)).isTrue();
    assertThat(RaftIdentities.isSuperseded(first, baseEntry, original, 3)).isFalse();
    assertThat(RaftIdentities.isSuperseded(first, new LogEntryId(3, 41), original, 4)).isFalse();
    assertThat(RaftIdentities.isSuperseded(first, LogEntryId.NONE, original, 4)).isFalse();
    assertThat(RaftIdentities.isSuperseded(second, baseEntry, original, 5)).isFalse();
  }

  @Test
  void peerIsSupersededOnlyByALaterTermAndWithoutChanges() {
    RaftRevival original = RaftRevival.getDefaultInstance();
    RaftRevival revival = createIdentity(1).getRevival();
    var laterEntry = new LogEntryId(4, 50);
    var termStart = new LogEntryId(3, 41);

    assertThat(RaftIdentities.isPeerSuperseded(original, laterEntry, revival, termStart)).isTrue();
    assertThat(
            RaftIdentities.isPeerSuperseded(original, laterEntry, revival, new LogEntryId(3, 42)))
        .isFalse();
    assertThat(RaftIdentities.isPeerSuperseded(original, new LogEntryId(3, 50), revival, termStart))
        .isFalse();
    assertThat(
            RaftIdentities.isPeerSuperseded(
                revival, laterEntry, createIdentity(2, 3).getRevival(), termStart))
        .isFalse();
  }

  @Test
  void divergedHistoriesAbandonEachOtherAtAnyRevivalCount() {
    assertThat(findRelation(createIdentity(3), createIdentity(1, 2)))
        .isEqualTo(Relation.LOCAL_ABANDONED);
    assertThat(findRelation(createIdentity(1, 2), createIdentity(3)))
        .isEqualTo(Relation.LOCAL_ABANDONED);
  }

  @Test
  void earlierRevivalOfTheSameHistoryIsOutdated() {
    assertThat(findRelation(createIdentity(1), createIdentity(1, 2)))
        .isEqualTo(Relation.LOCAL_OUTDATED);
    assertThat(findRelation(createIdentity(1, 2, 3), createIdentity(1)))
        .isEqualTo(Relation.PEER_OUTDATED);
    assertThat(findRelation(createIdentity(1, 2), createIdentity()))
        .isEqualTo(Relation.PEER_OUTDATED);
  }

  private static Relation findRelation(RaftIdentity local, RaftIdentity peer) {
    return RaftIdentities.findRelation(local, BASE_ENTRY, peer);
  }

  private static RaftIdentity createIdentity(long... revivalIds) {
    RaftRevival revival = RaftRevival.getDefaultInstance();
    for (long id : revivalIds) {
      revival = RaftIdentities.createRevival(revival, id, 3, BASE_ENTRY);
    }
    return RaftIdentity.newBuilder().setRevival(revival).build();
  }
}
