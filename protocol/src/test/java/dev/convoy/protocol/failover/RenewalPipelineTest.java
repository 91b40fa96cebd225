package dev.convoy.protocol.failover;

import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.model.proto.ClusterInfo;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class RenewalPipelineTest {
  private static final ClusterInfo COMMITTED =
      ClusterInfo.newBuilder().setName("home").setLeader("home").setEpoch(1).build();

  private final List<Runnable> commitCallbacks = new ArrayList<>();
  private final List<String> outputs = new ArrayList<>();
  private final RenewalPipeline pipeline =
      new RenewalPipeline(() -> COMMITTED, commitCallbacks::add);

  @Test
  void renewalDoesNotWaitForTheCommitOfARollover() {
    ClusterInfo.Builder pending = COMMITTED.toBuilder().setRunningMillis(5);
    pending.getCatalogBuilder().putSeenVersions("branch", 9);

    pipeline.releaseOutput(pending.build(), true, () -> outputs.add("renewal"));

    assertThat(outputs).containsExactly("renewal");
  }

  @Test
  void firstGrantWaitsForItsCommitAndLaterOutputsKeepTheirOrder() {
    ClusterInfo.Builder pending = COMMITTED.toBuilder();
    pending.getLeadershipBuilder().getGrantBuilder().setHolder("east");

    pipeline.releaseOutput(pending.build(), true, () -> outputs.add("grant"));
    pipeline.releaseOutput(COMMITTED, true, () -> outputs.add("renewal"));

    assertThat(outputs).isEmpty();
    commitCallbacks.forEach(Runnable::run);
    assertThat(outputs).containsExactly("grant", "renewal");
    assertThat(pipeline.isIndependentOfCommit(COMMITTED)).isTrue();
  }
}
