package dev.convoy.protocol.read;

import static dev.convoy.protocol.read.ReadAdmission.isFailoverUnprocessed;
import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.model.ClusterState;
import dev.convoy.model.proto.IndexInfo;
import dev.convoy.model.proto.MetadataDelta;
import org.junit.jupiter.api.Test;

/** Readers see a state before replication has discarded the freshness marks that it outdates. */
class UnprocessedFailoverTest {
  private static final long INDEX_UUID = 7;

  private final IndexInfo.Builder index =
      IndexInfo.newBuilder().setUuid(INDEX_UUID).setName("orders").setIncomplete(true);
  private final ClusterState processed = applyIndex(ClusterState.EMPTY);

  @Test
  void newEpochVoidsFreshnessUntilItIsProcessed() {
    MetadataDelta.Builder delta = createDelta(processed);
    delta.getClusterBuilder().setEpoch(2);
    ClusterState newest = processed.apply(delta.build());

    assertThat(isFailoverUnprocessed(processed, newest, INDEX_UUID)).isTrue();
    assertThat(isFailoverUnprocessed(newest, newest, INDEX_UUID)).isFalse();
  }

  @Test
  void newEpochThatChangesAnIndexVoidsFreshnessOfEveryIndex() {
    MetadataDelta.Builder delta =
        createDelta(processed).addIndices(index.setMayHaveDuplicates(true));
    delta.getClusterBuilder().setEpoch(2);
    ClusterState newest = processed.apply(delta.build());

    assertThat(isFailoverUnprocessed(processed, newest, INDEX_UUID)).isTrue();
    assertThat(isFailoverUnprocessed(processed, newest, INDEX_UUID + 1)).isTrue();
  }

  @Test
  void changeWithoutAnIndexKeepsFreshness() {
    ClusterState newest = processed.apply(createDelta(processed).build());

    assertThat(isFailoverUnprocessed(processed, newest, INDEX_UUID)).isFalse();
  }

  @Test
  void recoveredTailVoidsFreshnessOfItsIndexOnly() {
    index.setIncomplete(false);
    ClusterState newest = applyIndex(processed);

    assertThat(isFailoverUnprocessed(processed, newest, INDEX_UUID)).isTrue();
    assertThat(isFailoverUnprocessed(processed, newest, INDEX_UUID + 1)).isFalse();
  }

  @Test
  void listingByANewLeaderVoidsFreshness() {
    index.getFollowBuilder().setListedEpoch(2);

    assertThat(isFailoverUnprocessed(processed, applyIndex(processed), INDEX_UUID)).isTrue();
  }

  @Test
  void otherChangeOfTheIndexKeepsFreshness() {
    index.setMayHaveDuplicates(true);

    assertThat(isFailoverUnprocessed(processed, applyIndex(processed), INDEX_UUID)).isFalse();
  }

  private ClusterState applyIndex(ClusterState base) {
    return base.apply(createDelta(base).addIndices(index).build());
  }

  private static MetadataDelta.Builder createDelta(ClusterState base) {
    return MetadataDelta.newBuilder().setBaseVersion(base.version()).setVersion(base.version() + 1);
  }
}
