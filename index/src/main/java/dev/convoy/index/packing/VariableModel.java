package dev.convoy.index.packing;

import static dev.convoy.index.document.DocumentVariables.GAMMA;

import dev.convoy.index.document.BitReader;
import dev.convoy.index.document.BitWriter;

/**
 * Predicts one variable. Its symbol says that it equals the referenced document's value, or is near
 * its own previous value, or else gives its high bits.
 */
final class VariableModel {
  static final long NO_REFERENCE = -1;

  private static final int HIGH_BIT_COUNT = 6;
  private static final int REFERENCE_SYMBOL = 1 << HIGH_BIT_COUNT;
  private static final int MAX_DELTA = 7;
  private static final int PREVIOUS_SYMBOL = REFERENCE_SYMBOL + 1 + MAX_DELTA;

  // A narrower variable would often match by chance, and two spellings of a value waste bits.
  private static final int MIN_REFERENCE_WIDTH = 7;
  private static final int MIN_DELTA_WIDTH = 10;

  private final int width;
  private final int lowBitCount;

  /** The largest distance from the previous value that has a symbol, or -1. */
  private final int maxDelta;

  private final FrequencyTable plainTable = new FrequencyTable();
  private final FrequencyTable referenceTable;
  private long previous;

  /**
   * @param isLast whether the variable ends its step. Any other gamma code selects an edge or a
   *     template with variables, which the step's widths mostly determine within one shard.
   */
  VariableModel(int width, boolean isLast) {
    this.width = width;
    lowBitCount = Math.max(0, width - HIGH_BIT_COUNT);
    if (width == GAMMA) {
      maxDelta = isLast ? -1 : 0;
    } else {
      maxDelta = width >= MIN_DELTA_WIDTH ? MAX_DELTA : -1;
    }
    referenceTable = usesReference() ? new FrequencyTable() : plainTable;
  }

  /** Returns the model of a number that mostly equals its previous value. */
  static VariableModel createRepeatingNumber() {
    return new VariableModel(GAMMA, /* isLast= */ false);
  }

  boolean usesReference() {
    return width >= MIN_REFERENCE_WIDTH && width != GAMMA;
  }

  void writePacked(SymbolWriter output, long value, long reference) {
    FrequencyTable table = reference == NO_REFERENCE ? plainTable : referenceTable;
    if (value == reference) {
      output.writeSymbol(table, REFERENCE_SYMBOL);
    } else if (Math.abs(value - previous) <= maxDelta) {
      output.writeSymbol(table, PREVIOUS_SYMBOL + (int) (value - previous));
    } else if (width == GAMMA) {
      output.writeNumber(table, (int) value);
    } else {
      output.writeSymbol(table, (int) (value >>> lowBitCount));
      output.bits.writeBits(value & ((1L << lowBitCount) - 1), lowBitCount);
    }
    previous = value;
  }

  long readPacked(SymbolReader input, long reference) {
    int symbol = input.readSymbol(reference == NO_REFERENCE ? plainTable : referenceTable);
    if (symbol == REFERENCE_SYMBOL) {
      previous = reference;
    } else if (symbol > REFERENCE_SYMBOL) {
      previous += symbol - PREVIOUS_SYMBOL;
    } else if (width == GAMMA) {
      previous = input.completeNumber(symbol);
    } else {
      previous = (long) symbol << lowBitCount | input.bits.readBits(lowBitCount);
    }
    return previous;
  }

  long readLogged(BitReader input) {
    return width == GAMMA ? input.readGamma() : input.readBits(width);
  }

  void writeLogged(BitWriter output, long value) {
    if (width == GAMMA) {
      output.writeGamma((int) value);
    } else {
      output.writeBits(value, width);
    }
  }
}
