package dev.convoy.server.admin;

import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.model.proto.HealthProblem;
import dev.convoy.model.proto.NodeInfo;
import dev.convoy.model.proto.NodeStatistics;
import dev.convoy.server.admin.NodeStatisticsService.NodeReport;
import org.junit.jupiter.api.Test;

final class NodeReportTest {
  @Test
  void missingAnswerIsAProblemOnlyForALiveNode() {
    NodeInfo.Builder node = NodeInfo.newBuilder().setName("home-1");
    var noAnswer = NodeStatistics.getDefaultInstance();

    assertThat(new NodeReport(node.setAlive(false).build(), noAnswer).listProblems()).isEmpty();
    assertThat(new NodeReport(node.setAlive(true).build(), noAnswer).listProblems())
        .extracting(HealthProblem::getNode)
        .containsExactly("home-1");
  }
}
