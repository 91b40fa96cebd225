package dev.convoy.server.admin;

import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.model.ClusterState;
import dev.convoy.model.ShardId;
import dev.convoy.model.proto.CopyStatus;
import dev.convoy.model.proto.IndexInfo;
import dev.convoy.model.proto.MetadataDelta;
import dev.convoy.server.admin.LocalSnapshotMonitor.Redundancy;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LocalSnapshotMonitorTest {
  /**
   * Each node is named after its answer. A node of 0.4.0 answers only that its copy has started.
   */
  @ParameterizedTest
  @CsvSource({
    "holds started,FULL",
    "holds lacks,REDUCED",
    "holds silent,REDUCED",
    "lacks silent,UNAVAILABLE",
    "lacks removed,LOST"
  })
  void shardIsLostOnlyIfNoNodeCanHaveIt(String answers, Redundancy expected) {
    MetadataDelta.Builder nodes = MetadataDelta.newBuilder();
    Stream.of("holds", "started", "lacks", "silent")
        .forEach(name -> nodes.addNodesBuilder().setName(name));
    List<CopyReport> reports =
        Stream.of(answers.split(" ", -1))
            .map(
                answer ->
                    new CopyReport(
                        IndexInfo.getDefaultInstance(),
                        new ShardId(1, 0),
                        answer,
                        CopyReport.Role.BACKUP,
                        createStatus(answer)))
            .toList();

    assertThat(LocalSnapshotMonitor.assessCopies(ClusterState.EMPTY.apply(nodes.build()), reports))
        .isEqualTo(expected);
  }

  private static CopyStatus createStatus(String answer) {
    CopyStatus.Builder status = CopyStatus.newBuilder();
    return (switch (answer) {
          case "holds", "lacks" -> status.setHasRequestedEnd(answer.equals("holds"));
          case "started" -> status.setState(CopyStatus.State.STARTED);
          default -> status.setError("no answer");
        })
        .build();
  }
}
