package dev.convoy.protocol.controller.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.model.RetryWindow;
import dev.convoy.model.proto.Command;
import dev.convoy.model.proto.IndexInfo;
import dev.convoy.model.proto.Rollover;
import dev.convoy.protocol.controller.ControllerFixture;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class GenerationsTest {
  private final ControllerFixture home = new ControllerFixture("home", 3);

  @BeforeEach
  void createStream() {
    home.putStreamTemplate("{}");
    home.createStreams(1);
  }

  @Test
  void generationStaysInTheWindowUntilItsEndHasCommitted() {
    home.execute(Command.newBuilder().setRollover(Rollover.newBuilder().setStream("events-0")));
    for (int i = 0; i < 12; i++) {
      home.rollOver("events-0");
    }
    assertThat(listWindow(14)).hasSize(1 + RetryWindow.MAX_ROLLOVER_COUNT);

    home.advance(RetryWindow.DURATION.plusSeconds(2));
    assertThat(listWindow(14)).containsExactly(getGeneration(1));

    Command.Builder report = Command.newBuilder();
    report
        .getRecordTimeRangesBuilder()
        .addEntriesBuilder()
        .setIndexUuid(getGeneration(1).getUuid())
        .setFinishedShard(0);
    home.execute(report);
    home.advance(Duration.ofSeconds(2));
    assertThat(listWindow(14)).isEmpty();
  }

  @Test
  void generationsCountAsCheckedOnlyIfEveryCreateInTheLaterOneWas() {
    home.rollOver("events-0");
    home.rollOver("events-0");

    home.advance(RetryWindow.DURATION.plusSeconds(2));

    assertThat(RetryWindow.areCheckedById(home.getState(), getGeneration(1), getGeneration(2)))
        .isTrue();
    assertThat(RetryWindow.areCheckedById(home.getState(), getGeneration(2), getGeneration(3)))
        .isFalse();
  }

  private List<IndexInfo> listWindow(int generation) {
    return RetryWindow.listWindow(home.getState(), getGeneration(generation));
  }

  private IndexInfo getGeneration(int generation) {
    return home.getIndex(home.listBackingIndices("events-0").get(generation - 1));
  }
}
