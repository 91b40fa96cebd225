package dev.convoy.index.rows;

import dev.convoy.index.document.Digits;
import dev.convoy.index.document.IsoTimestamps;
import dev.convoy.index.document.SplitSource.TemplatePart;
import dev.convoy.index.document.SplitSource.TemplatePart.Kind;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Converts the variables of a logged template to those of a row template, without the text between
 * them. If it succeeds, {@link ValueTemplates#parseValue} would give the same variables.
 */
final class TemplateTranscoder {
  /** The most variables that a logged template may have. */
  static final int MAX_INPUT_COUNT = 2 * ValueTemplates.MAX_VARIABLE_COUNT;

  /** The result of {@link #convertVariables} if the row template cannot spell the value. */
  static final int MISMATCH = -1;

  private final Step[] steps;
  private final int fixedLength;
  private final boolean isNegative;

  /**
   * Makes one variable of the row template from the logged variables {@code from} up to {@code to}.
   * The fraction of a number starts at {@code fractionFrom}.
   */
  private record Step(byte kind, int argument, int from, int fractionFrom, int to) {}

  private TemplateTranscoder(Aligner aligned) {
    steps = aligned.steps.toArray(Step[]::new);
    fixedLength = aligned.fixedLength;
    isNegative = aligned.isNegative;
  }

  /** Returns null unless both templates have the same characters and kinds of variables in turn. */
  static @Nullable TemplateTranscoder compile(List<TemplatePart> logged, byte[] rowTemplate) {
    var aligner = new Aligner(logged);
    for (int index = 0; index < rowTemplate.length; ) {
      byte symbol = rowTemplate[index++];
      if (!(ValueTemplates.isVariable(symbol)
          ? aligner.tryAlignVariable(symbol, rowTemplate[index++])
          : aligner.tryTakeCharacter(symbol))) {
        return null;
      }
    }
    return aligner.next == logged.size() && aligner.inputCount <= MAX_INPUT_COUNT
        ? new TemplateTranscoder(aligner)
        : null;
  }

  /** Sets {@code variables}, and returns the length of the value's text or {@link #MISMATCH}. */
  int convertVariables(long[] inputs, int[] digitCounts, long[] variables) {
    int length = fixedLength;
    for (int index = 0; index < steps.length; index++) {
      Step step = steps[index];
      long value = inputs[step.from];
      if (step.kind == ValueTemplates.NUMBER || step.kind == ValueTemplates.DECIMAL) {
        int digitCount = digitCounts[step.from];
        int fractionCount = 0;
        for (int input = step.from + 1; input < step.to; input++) {
          value = value * Digits.getPowerOfTen(digitCounts[input]) + inputs[input];
          digitCount += digitCounts[input];
          fractionCount += input >= step.fractionFrom ? digitCounts[input] : 0;
        }
        boolean isNumber = step.kind == ValueTemplates.NUMBER;
        // Only the padding of the row template may consist of zeros.
        int paddedCount = isNumber ? step.argument + 1 : step.argument;
        if (digitCount > Digits.MAX_DECIMAL_COUNT
            || (isNumber && fractionCount != step.argument)
            || digitCount < paddedCount
            || (digitCount > paddedCount && value < Digits.getPowerOfTen(digitCount - 1))) {
          return MISMATCH;
        }
        length += digitCount;
        value = isNegative ? ~value : value;
      } else if (step.kind >= ValueTemplates.TIME_SECONDS) {
        value =
            value * 1000 + (step.kind == ValueTemplates.TIME_MILLIS ? inputs[step.from + 1] : 0);
      }
      variables[index] = value;
    }
    return length <= ValueTemplates.MAX_VALUE_BYTES ? length : MISMATCH;
  }

  /** Consumes the parts of a logged template. */
  private static final class Aligner {
    final List<TemplatePart> parts;
    final List<Step> steps = new ArrayList<>();
    int next;
    int inputCount;
    int fixedLength;
    boolean isNegative;

    Aligner(List<TemplatePart> parts) {
      this.parts = parts;
    }

    boolean tryAlignVariable(byte kind, byte argument) {
      int from = inputCount;
      int fractionFrom = Integer.MAX_VALUE;
      boolean isAligned;
      switch (kind) {
        case ValueTemplates.NUMBER -> {
          isNegative = tryTakeCharacter((byte) '-');
          isAligned = tryTakeDigits();
          fractionFrom = inputCount;
          isAligned &= argument == 0 || (tryTakeCharacter((byte) '.') && tryTakeDigits());
        }
        case ValueTemplates.DECIMAL -> isAligned = tryTakeDigits();
        case ValueTemplates.LOWER_HEX -> isAligned = tryTake(Kind.LOWER_HEX, argument, argument);
        case ValueTemplates.UPPER_HEX -> isAligned = tryTake(Kind.UPPER_HEX, argument, argument);
        default ->
            isAligned =
                tryTake(Kind.DATE_TIME, argument, IsoTimestamps.LENGTH)
                    && (kind == ValueTemplates.TIME_SECONDS
                        || (tryTakeCharacter((byte) '.')
                            && tryTake(
                                Kind.DECIMAL,
                                ValueTemplates.MILLIS_DIGITS,
                                ValueTemplates.MILLIS_DIGITS)));
      }
      steps.add(new Step(kind, argument, from, fractionFrom, inputCount));
      return isAligned;
    }

    boolean tryTakeCharacter(byte character) {
      return tryTake(Kind.CHARACTER, character, 1);
    }

    private boolean tryTake(Kind kind, int argument, int length) {
      if (next == parts.size()
          || !parts.get(next).equals(new TemplatePart(kind, (byte) argument))) {
        return false;
      }
      next++;
      inputCount += kind == Kind.CHARACTER ? 0 : 1;
      fixedLength += length;
      return true;
    }

    /** Takes adjacent decimal variables, which no further digit may follow. */
    private boolean tryTakeDigits() {
      int start = next;
      while (next < parts.size() && parts.get(next).kind() == Kind.DECIMAL) {
        next++;
        inputCount++;
      }
      return next > start
          && (next == parts.size()
              || (parts.get(next).kind() == Kind.CHARACTER
                  && !Digits.isDigit(parts.get(next).argument())));
    }
  }
}
