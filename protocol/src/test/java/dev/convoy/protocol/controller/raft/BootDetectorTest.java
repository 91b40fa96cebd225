package dev.convoy.protocol.controller.raft;

import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.model.proto.ControllerStatus;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class BootDetectorTest {
  @ParameterizedTest
  @CsvSource({
    "1, 1, 0, true",
    "3, 2, 0, true",
    "3, 1, 0, false",
    "3, 2, 2, false",
    "1, 0, 0, false"
  })
  void bootIsFromCopiesOnlyIfAMajorityHasCopiedFiles(
      int memberCount, int copyCount, int witnessCount, boolean isFromCopies) {
    var detector = new BootDetector(memberCount);
    for (int index = 0; index < memberCount; index++) {
      detector.recordAnswer(
          ControllerStatus.newBuilder()
              .setHasCopiedFiles(index < copyCount)
              .setBootWitnessed(index < witnessCount)
              .build());
    }

    assertThat(detector.isBootFromCopies()).isEqualTo(isFromCopies);
  }
}
