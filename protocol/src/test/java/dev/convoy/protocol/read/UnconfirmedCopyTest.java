package dev.convoy.protocol.read;

import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.model.ClusterState;
import dev.convoy.model.proto.IndexInfo;
import dev.convoy.model.proto.MetadataDelta;
import dev.convoy.protocol.replication.CopyStatus;
import org.junit.jupiter.api.Test;

/** A former leader reads a generation of its own after a switchover, which kept it complete. */
class UnconfirmedCopyTest {
  @Test
  void generationIsIncompleteUntilTheSuccessorConfirmsTheCopy() {
    MetadataDelta.Builder snapshot = MetadataDelta.newBuilder().setVersion(1);
    snapshot.getClusterBuilder().setName("home").setLeader("east").setEpoch(2);
    var admission =
        new ReadAdmission(0, ClusterState.EMPTY.apply(snapshot.build()), CopyStatus.NEVER, 0);
    IndexInfo.Builder index = IndexInfo.newBuilder().setStream("events");
    index.getFollowBuilder().setRemoteCluster("east");
    index.getOriginBuilder().setEpoch(1);

    Freshness unconfirmed =
        admission.assessCopy(index.build(), Freshness.UNBOUNDED, false, FreshnessPromise.NONE);
    Freshness confirmed = admission.assessCopy(index.build(), 0, false, FreshnessPromise.NONE);

    assertThat(unconfirmed.incomplete()).isTrue();
    assertThat(confirmed.incomplete()).isFalse();
  }

  @Test
  void copyThatAwaitsATailIsIncompleteOnANodeThatMayLackItsFlag() {
    MetadataDelta.Builder snapshot = MetadataDelta.newBuilder().setVersion(1);
    snapshot.getClusterBuilder().setName("east").setLeader("east").setEpoch(2);
    ClusterState state = ClusterState.EMPTY.apply(snapshot.build());
    long nowNanos = ReadAdmission.FLAG_DELAY_NANOS;
    var lagging = new ReadAdmission(0, state, CopyStatus.NEVER, nowNanos);
    var current = new ReadAdmission(nowNanos, state, CopyStatus.NEVER, nowNanos);
    IndexInfo merged = IndexInfo.newBuilder().setStream("events").build();
    IndexInfo waiting = merged.toBuilder().setMayHaveDuplicates(true).build();
    var promise = new FreshnessPromise(Freshness.UNBOUNDED, true, false);

    assertThat(lagging.assessCopy(waiting, 0, false, promise).incomplete()).isTrue();
    assertThat(lagging.assessCopy(merged, 0, false, promise).incomplete()).isFalse();
    assertThat(current.assessCopy(waiting, 0, false, promise).incomplete()).isFalse();
  }
}
