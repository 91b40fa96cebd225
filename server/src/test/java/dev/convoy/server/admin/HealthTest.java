package dev.convoy.server.admin;

import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.model.ShardId;
import dev.convoy.model.proto.CopyStatus;
import dev.convoy.model.proto.IndexInfo;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class HealthTest {
  @ParameterizedTest
  @CsvSource({
    "PRIMARY:ACTIVE BACKUP:STARTED BACKUP:STARTED,                    GREEN,  3, 0, 0",
    "PRIMARY:ACTIVE BACKUP:STARTED BACKUP:STARTED LEARNER:RECOVERING, GREEN,  3, 1, 0",
    "PRIMARY:ACTIVE BACKUP:STARTED BACKUP:DOWN LEARNER:STARTED,       YELLOW, 2, 1, 0",
    "PRIMARY:ACTIVE BACKUP:STARTED BACKUP:STALE,                      YELLOW, 3, 0, 0",
    "PRIMARY:ACTIVE,                                                  YELLOW, 1, 0, 2",
    "PRIMARY:ACTIVE BACKUP:DOWN BACKUP:DOWN SEARCH:STARTED,           RED,    2, 0, 1",
    "PRIMARY:STARTED BACKUP:STARTED BACKUP:STARTED,                   RED,    3, 0, 0"
  })
  void assessesAShardOfThreeCopies(
      String copies, Health.Status status, int active, int initializing, int unassigned) {
    assertThat(
            Health.assessShard(
                Stream.of(copies.split(" ", -1)).map(HealthTest::parseCopy).toList(), 3))
        .extracting(Health::status, Health::active, Health::initializing, Health::unassigned)
        .containsExactly(status, active, initializing, unassigned);
  }

  private static CopyReport parseCopy(String text) {
    String[] roleAndState = text.split(":", -1);
    CopyStatus.Builder status = CopyStatus.newBuilder();
    switch (roleAndState[1]) {
      case "DOWN" -> status.setError("down");
      case "ACTIVE" -> status.setState(CopyStatus.State.STARTED).setActivePrimary(true);
      default -> status.setState(CopyStatus.State.valueOf(roleAndState[1]));
    }
    return new CopyReport(
        IndexInfo.getDefaultInstance(),
        new ShardId(1, 0),
        "node",
        CopyReport.Role.valueOf(roleAndState[0]),
        status.build());
  }
}
