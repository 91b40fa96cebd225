package dev.convoy.index.engine.segment;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.convoy.index.document.SplitSource;
import dev.convoy.index.rows.Row;
import dev.convoy.index.rows.RowBlockWriter;
import dev.convoy.model.Branch;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class RowVerifierTest {
  private final RowBlockWriter writer = new RowBlockWriter();
  private final RowVerifier verifier = new RowVerifier(writer);

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3, 4})
  void differentRowIsRejectedBeforeAndAfterDictionaryChanges(int wrongIndex) {
    // A new epoch adds a branch to the dictionary.
    long[] epochs = {1, 1, 2, 2, 3};
    assertThatThrownBy(
            () -> {
              for (int index = 0; index < epochs.length; index++) {
                addBlock(
                    createRow(epochs[index], 1),
                    createRow(epochs[index], index == wrongIndex ? 2 : 1));
                if (index % 2 == 0) {
                  verifier.verifyWithDictionary(writer.finishDictionary());
                }
              }
            })
        .hasMessageContaining("differs from its source");
  }

  @Test
  void dictionaryThatChangesAnEntryOfVerifiedRowsIsRejected() {
    addBlock(createRow(1, 1), createRow(1, 1));
    verifier.verifyWithDictionary(writer.finishDictionary());
    var otherWriter = new RowBlockWriter();
    otherWriter.addRow(createRow(2, 1));
    assertThatThrownBy(() -> verifier.verifyWithDictionary(otherWriter.finishDictionary()))
        .hasMessageContaining("changed an entry");
  }

  private void addBlock(Row written, Row expected) {
    writer.addRow(written);
    verifier.addRow(expected);
    verifier.addBlock(writer.finishBlock());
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
