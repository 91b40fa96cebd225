package dev.convoy.cli.bench;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.convoy.cli.bench.oracle.CountRange;
import dev.convoy.cli.bench.oracle.Oracle;
import dev.convoy.cli.bench.oracle.WriteLedger;
import dev.convoy.cli.bench.workload.Workload;
import java.io.IOException;
import java.nio.file.Path;
import java.util.BitSet;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RunStateTest {
  private static final int BULK_SIZE = 10;

  @TempDir Path directory;

  @Test
  void laterRunRequiresAcknowledgedEventsAndPermitsFailedAndPlannedOnes() throws IOException {
    var ledger = new WriteLedger(BULK_SIZE, 5);
    for (int bulk = 0; bulk < 3; bulk++) {
      ledger.recordSend(bulk, bulk);
    }
    ledger.recordResponse(0, 10, new BitSet());
    ledger.recordResponse(2, 10, BitSet.valueOf(new long[] {0b111}));
    Path path = directory.resolve("state.json");
    new RunState("--seed 1", 0, 20, 1, ledger.exportOutcomes(4)).writeFile(path);

    var resumed = new WriteLedger(BULK_SIZE, 5);
    resumed.importOutcomes(RunState.readFile(path, "--seed 1").outcomes(), 20);

    var oracle = new Oracle(Workload.createFreight(1, 1, 20), 5 * BULK_SIZE);
    assertThat(oracle.computeCountRange(0, resumed)).isEqualTo(new CountRange(17, 40));
  }

  @Test
  void refusesTheFileOfOtherEvents() throws IOException {
    Path path = directory.resolve("state.json");
    assertThat(RunState.readFile(path, "--seed 1")).isNull();
    new RunState("--seed 1", 0, 20, 0, new WriteLedger(BULK_SIZE, 1).exportOutcomes(0))
        .writeFile(path);

    assertThatThrownBy(() -> RunState.readFile(path, "--seed 2"))
        .hasMessageContaining("is of a run with --seed 1, but this run has --seed 2");
  }
}
