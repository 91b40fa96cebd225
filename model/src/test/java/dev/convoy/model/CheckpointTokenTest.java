package dev.convoy.model;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.convoy.model.proto.IndexOrigin;
import java.util.List;
import java.util.Map;
import java.util.StringJoiner;
import org.junit.jupiter.api.Test;

class CheckpointTokenTest {
  private static final ShardId FIRST = new ShardId(-7, 0);
  private static final ShardId SECOND = new ShardId(42, 300);
  private static final CheckpointToken TOKEN =
      new CheckpointToken(1, Map.of(FIRST, 5L, SECOND, 1L << 40));

  @Test
  void parsesItsOwnUrlSafeText() {
    assertThat(TOKEN.toString()).matches("[\\w-]+");
    assertThat(CheckpointToken.parse(TOKEN.toString())).isEqualTo(TOKEN);
  }

  @Test
  void mergesSeveralTokensToTheHighestEnds() {
    var other = new CheckpointToken(1, Map.of(FIRST, 9L, SECOND, 1L));
    assertThat(CheckpointToken.parse(TOKEN + "," + other).committedEnds())
        .isEqualTo(Map.of(FIRST, 9L, SECOND, 1L << 40));
  }

  @Test
  void refusesEveryTruncationAndChangedCharacter() {
    String text = TOKEN.toString();
    // The last character may hold unused bits.
    for (int i = 0; i < text.length() - 1; i++) {
      String truncated = text.substring(0, i);
      String changed = truncated + (text.charAt(i) == 'A' ? 'B' : 'A') + text.substring(i + 1);
      assertThatThrownBy(() -> CheckpointToken.parse(truncated))
          .isInstanceOf(ConvoyException.class);
      assertThatThrownBy(() -> CheckpointToken.parse(changed)).isInstanceOf(ConvoyException.class);
    }
  }

  @Test
  void keepsOneMarkPerShardAndBranch() {
    var former = new Branch(1, Branch.MIN_INCARNATION);
    var current = new Branch(2, Branch.MIN_INCARNATION + 1);

    CheckpointToken token =
        CheckpointToken.parse(createToken(former, 9) + "," + createToken(current, 4));

    assertThat(token.hasPositions()).isFalse();
    assertThat(token.marks())
        .isEqualTo(Map.of(FIRST, HighWaterMarks.EMPTY.raise(former, 9).raise(current, 4)));
    assertThat(CheckpointToken.parse(token.toString())).isEqualTo(token);
    assertThat(HighWaterMarks.EMPTY.raise(current, 100).covers(token.marks().get(FIRST))).isFalse();
  }

  @Test
  void combinesTokensOfBothVersions() {
    CheckpointToken marked = createToken(new Branch(2, Branch.MIN_INCARNATION), 9);

    CheckpointToken token = CheckpointToken.parse(TOKEN + "," + marked);

    assertThat(token.hasPositions()).isTrue();
    assertThat(token.marks()).isEqualTo(marked.marks());
    assertThat(CheckpointToken.parse(token.toString())).isEqualTo(token);
  }

  @Test
  void keepsTheLatestIndexOriginOfEachCatalogBranch() {
    IndexOrigin released =
        IndexOrigin.newBuilder().setEpoch(1).setClusterUuid("home").setVersion(1L << 40).build();
    IndexOrigin local =
        IndexOrigin.newBuilder().setEpoch(1).setIncarnation(Branch.MIN_INCARNATION).build();
    IndexOrigin earlier = local.toBuilder().setVersion(3).build();
    IndexOrigin later = local.toBuilder().setVersion(8).build();
    var text = new StringJoiner(",");
    for (IndexOrigin origin : List.of(released, later, local, earlier)) {
      var builder = new CheckpointToken.Builder(1);
      builder.addToken(createToken(new Branch(1, Branch.MIN_INCARNATION), 1));
      builder.addIndexOrigin(origin);
      text.add(builder.build().toString());
    }

    assertThat(CheckpointToken.parse(text.toString()).indexOrigins())
        .containsExactly(released, later, local);
  }

  private static CheckpointToken createToken(Branch branch, long end) {
    var builder = new CheckpointToken.Builder(branch.epoch());
    builder.addShard(FIRST, branch, end);
    return builder.build();
  }
}
