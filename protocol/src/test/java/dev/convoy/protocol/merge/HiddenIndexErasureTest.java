package dev.convoy.protocol.merge;

import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.model.Branch;
import dev.convoy.model.Origin;
import dev.convoy.model.merge.DocumentOrigins;
import dev.convoy.model.merge.EventVersion;
import dev.convoy.model.proto.IndexInfo;
import org.junit.jupiter.api.Test;

class HiddenIndexErasureTest {
  private final DocumentOrigins put =
      DocumentOrigins.NONE.applyPut(createOrigin(1, 1), EventVersion.NONE);

  @Test
  void documentOfAJoinerFollowsTheDeletesFromBeforeItsJoin() {
    IndexInfo.Builder hidden = IndexInfo.newBuilder().setFromJoiner(true);
    hidden.getJoinBranchBuilder().setEpoch(2).setIncarnation(5L << 40);

    Origin compared = HiddenIndexErasure.getOriginsInTarget(hidden.build(), put).base();

    assertThat(createOrigin(2, 4).isAfter(compared)).isFalse();
    assertThat(createOrigin(2, 6).isAfter(compared)).isTrue();
  }

  @Test
  void documentOfAFormerLeaderKeepsItsOrigins() {
    assertThat(HiddenIndexErasure.getOriginsInTarget(IndexInfo.getDefaultInstance(), put))
        .isEqualTo(put);
  }

  private static Origin createOrigin(int epoch, long incarnation) {
    return new Origin(new Branch(epoch, incarnation << 40), 7);
  }
}
