package dev.convoy.index.search.match;

import dev.convoy.index.search.common.ColumnValues;
import dev.convoy.index.search.common.SearchBudget;
import dev.convoy.index.search.common.Slices;
import dev.convoy.index.search.query.PatternQuery;
import java.util.Arrays;
import org.apache.lucene.internal.hppc.IntArrayList;
import org.apache.lucene.util.ArrayUtil;
import org.apache.lucene.util.BitUtil;
import org.apache.lucene.util.BytesRefBuilder;
import org.apache.lucene.util.automaton.ByteRunnable;
import org.apache.lucene.util.automaton.CompiledAutomaton;
import org.apache.lucene.util.automaton.Transition;
import org.apache.lucene.util.automaton.TransitionAccessor;

/**
 * Finds the {@link MergedTerms} that an automaton accepts. It skips the terms with a rejected
 * prefix, and those without the pattern's literal. Thread-safe.
 */
final class PatternSearch {
  private static final int PART_SIZE = 4 * ColumnValues.BATCH_SIZE;

  private final MergedTerms terms;
  private final byte[] bytes;
  private final int[] offsets;
  private final CompiledAutomaton automaton;
  private final ByteRunnable runner;
  private final byte[] literal;

  /** Term {@code i} has the {@code bytes} from {@code offsets[i]} up to the next offset. */
  PatternSearch(MergedTerms terms, byte[] bytes, int[] offsets, PatternQuery pattern) {
    this.terms = terms;
    this.bytes = bytes;
    this.offsets = offsets;
    automaton = pattern.getCompiled();
    runner = automaton.getByteRunnable();
    literal = pattern.getLiteral();
  }

  int[] findMatches(SearchBudget budget) {
    int[][] parts = new int[Math.ceilDiv(terms.getCount(), PART_SIZE)][];
    Slices.runLoop(
        parts.length,
        budget.getIdleCores(),
        part -> {
          budget.checkDeadline();
          parts[part] =
              findMatches(part * PART_SIZE, Math.min(terms.getCount(), (part + 1) * PART_SIZE));
          budget.reserveBytes((long) Long.BYTES * parts[part].length);
        });
    return Arrays.stream(parts).flatMapToInt(Arrays::stream).toArray();
  }

  private int[] findMatches(int from, int to) {
    var ordinals = new IntArrayList(0);
    var next = new BytesRefBuilder();
    var transition = new Transition();
    int[] states = new int[1];
    for (int ordinal = from; ordinal < to; ) {
      int start = offsets[ordinal];
      int length = offsets[ordinal + 1] - start;
      states = ArrayUtil.grow(states, length + 1);
      int depth = 0;
      for (int state = 0;
          depth < length && (state = runner.step(state, bytes[start + depth] & 0xFF)) >= 0; ) {
        states[++depth] = state;
      }
      if (depth == length) {
        if (runner.isAccept(states[depth])) {
          ordinals.add(ordinal);
        }
        ordinal = skipToLiteral(ordinal + 1, to);
        continue;
      }
      int label = -1;
      for (; depth >= 0 && label < 0; depth--) {
        label = findNextLabel(states[depth], bytes[start + depth] & 0xFF, transition);
      }
      if (label < 0) {
        break;
      }
      next.copyBytes(bytes, start, depth + 1);
      next.append((byte) label);
      ordinal = terms.countBelow(next.get(), ordinal + 1);
    }
    return ordinals.toArray();
  }

  /** Returns the lowest byte above {@code label} with a transition from {@code state}, or -1. */
  private int findNextLabel(int state, int label, Transition transition) {
    TransitionAccessor transitions = automaton.getTransitionAccessor();
    for (int remaining = transitions.initTransition(state, transition);
        remaining > 0;
        remaining--) {
      transitions.getNextTransition(transition);
      if (transition.max > label) {
        return Math.max(transition.min, label + 1);
      }
    }
    return -1;
  }

  /** Returns an ordinal from {@code from} to {@code to}, before which no term has the literal. */
  private int skipToLiteral(int from, int to) {
    int ordinal = from;
    int end = literal.length == 0 ? 0 : findCandidate(offsets[from], offsets[to]) + literal.length;
    while (ordinal < to && offsets[ordinal + 1] < end) {
      ordinal++;
    }
    return ordinal;
  }

  /**
   * Returns a position from {@code from} on before which {@code literal} does not start. It
   * compares the first, the middle and the last byte at eight positions at once.
   */
  private int findCandidate(int from, int end) {
    long ones = 0x0101010101010101L;
    int middle = literal.length / 2;
    int last = literal.length - 1;
    long firstBytes = ones * (literal[0] & 0xFF);
    long middleBytes = ones * (literal[middle] & 0xFF);
    long lastBytes = ones * (literal[last] & 0xFF);
    int position = from;
    for (; position + last + Long.BYTES <= end; position += Long.BYTES) {
      long differences =
          ((long) BitUtil.VH_LE_LONG.get(bytes, position) ^ firstBytes)
              | ((long) BitUtil.VH_LE_LONG.get(bytes, position + middle) ^ middleBytes)
              | ((long) BitUtil.VH_LE_LONG.get(bytes, position + last) ^ lastBytes);
      long zeroBytes = (differences - ones) & ~differences & (ones << 7);
      if (zeroBytes != 0) {
        return position + Long.numberOfTrailingZeros(zeroBytes) / Byte.SIZE;
      }
    }
    return position;
  }
}
