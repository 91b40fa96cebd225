package dev.convoy.index.engine.segment;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.convoy.index.document.SplitSource;
import dev.convoy.index.rows.Row;
import dev.convoy.index.rows.RowBlockWriter;
import dev.convoy.model.Branch;
import org.junit.jupiter.api.Test;

final class RowVerifierTest {
  private final RowBlockWriter writer = new RowBlockWriter();
  private final RowVerifier verifier = new RowVerifier(writer);

  @Test
  void rowsUpToTheLastDictionaryChangeRemainUnverified() {
    // A new epoch adds a branch to the dictionary.
    for (long epoch : new long[] {1, 1, 2, 2, 2}) {
      addBatch(createRow(epoch, 1), createRow(epoch, 1));
    }
    assertThat(verifier.getUnverifiedCount()).isEqualTo(3);
  }

  @Test
  void differentRowIsRejected() {
    addBatch(createRow(1, 1), createRow(1, 1));
    assertThatThrownBy(() -> addBatch(createRow(1, 1), createRow(1, 2)))
        .hasMessageContaining("differs from its source");
  }

  private void addBatch(Row written, Row expected) {
    writer.addRow(written);
    verifier.addRow(expected);
    verifier.addBlock(writer.finishBlock(), true);
  }

  private static Row createRow(long epoch, long version) {
    return new Row(
        0,
        new Branch(epoch, 1),
        version,
        null,
        new SplitSource.Builder().build(new byte[] {'{', '}'}));
  }
}
