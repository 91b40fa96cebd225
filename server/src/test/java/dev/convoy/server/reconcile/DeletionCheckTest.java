package dev.convoy.server.reconcile;

import static dev.convoy.model.WriteItem.Type.INDEX;
import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.model.ShardId;
import dev.convoy.model.WriteItem;
import dev.convoy.model.proto.IndexInfo;
import dev.convoy.model.proto.ShardPlacement;
import dev.convoy.protocol.catalog.DeletionCheck;
import java.io.IOException;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** East deleted the index in epoch 2. West leads epoch 3, and home has a tail of epoch 1. */
class DeletionCheckTest extends ThreeRegionTestCase {
  private final IndexInfo.Builder deletedIndex = IndexInfo.newBuilder();

  @BeforeEach
  void deleteInSecondEpoch() throws IOException {
    home.startEpoch(1);
    home.write(INDEX, "tail", "{'v':1}");
    east.startEpoch(2);
    east.write(INDEX, "shared", "{'v':2}");
    deletedIndex
        .getPendingDeletionBuilder()
        .getOriginBuilder()
        .setEpoch(2)
        .setIncarnation(east.getState().cluster().getIncarnation());
    west.follow(east, ALL_RECORDS);
    west.startEpoch(3);
  }

  @Test
  void joinOfAnEarlierTailIsNoLaterWrite() throws IOException {
    west.importTail(home);

    assertThat(west.index.getLineage().getLastBranch().epoch()).isEqualTo(3);
    assertThat(isWrittenAfterDeletion(west)).isFalse();
  }

  @Test
  void mergeOfAnEarlierIndexIsNoLaterWrite() throws IOException {
    try (var hidden = new Region(directory, new ShardId(7, 0))) {
      hidden.startEpoch(1);
      hidden.write(INDEX, "hidden", "{'v':1}");
      west.importTail(hidden);
    }

    assertThat(west.findSource("hidden")).isNotNull();
    assertThat(isWrittenAfterDeletion(west)).isFalse();
  }

  @ParameterizedTest
  @EnumSource(names = {"INDEX", "UPDATE", "DELETE"})
  void laterWriteCountsOnItsLeaderAndAfterAJoin(WriteItem.Type type) throws IOException {
    west.write(type, "shared", type == WriteItem.Type.UPDATE ? "{'doc':{'v':3}}" : "{'v':3}");
    assertThat(isWrittenAfterDeletion(west)).isTrue();

    home.startEpoch(4);
    home.importTail(east);
    assertThat(isWrittenAfterDeletion(home)).isFalse();
    home.importTail(west);
    assertThat(isWrittenAfterDeletion(home)).isTrue();
  }

  @Test
  void laterWriteWithAGeneratedIdCounts() throws IOException {
    west.importTail(home);
    west.write(WriteItem.Type.CREATE, null, "{'v':3}");

    assertThat(isWrittenAfterDeletion(west)).isTrue();
  }

  private boolean isWrittenAfterDeletion(Region leader) throws IOException {
    return DeletionCheck.createReport(
            deletedIndex.build(), ShardPlacement.getDefaultInstance(), leader.index)
        .getWrittenAfterDeletion();
  }
}
