package dev.convoy.index.search.match;

import dev.convoy.index.engine.column.InvertedIndex;
import dev.convoy.index.engine.column.LongArray;
import dev.convoy.index.search.common.ColumnValues;
import dev.convoy.index.search.common.SearchBudget;
import dev.convoy.index.search.common.Slices;
import dev.convoy.index.search.query.PatternQuery;
import java.util.Arrays;
import java.util.function.Supplier;
import org.apache.lucene.internal.hppc.IntArrayList;
import org.apache.lucene.util.ArrayUtil;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.BytesRefBuilder;
import org.apache.lucene.util.automaton.ByteRunnable;
import org.apache.lucene.util.automaton.CompiledAutomaton;
import org.apache.lucene.util.automaton.Transition;
import org.apache.lucene.util.automaton.TransitionAccessor;

/**
 * Finds the sorted terms that an automaton accepts, and skips those with a rejected prefix.
 * Thread-safe.
 */
final class PatternSearch {
  private static final int PART_SIZE = 4 * ColumnValues.BATCH_SIZE;

  private final CompiledAutomaton automaton;
  private final ByteRunnable runner;

  /** Ascending terms, as one thread reads them. */
  interface Cursor extends InvertedIndex.TermReader {
    /** Returns an ordinal from {@code from} to {@code to}, before which no term can match. */
    default int skipTerms(int from, int to) {
      return from;
    }
  }

  PatternSearch(PatternQuery pattern) {
    automaton = pattern.getCompiled();
    runner = automaton.getByteRunnable();
  }

  /** Returns the ascending ordinals of the matches. */
  int[] findMatches(int termCount, Supplier<Cursor> cursors, SearchBudget budget) {
    int[][] parts = new int[Math.ceilDiv(termCount, PART_SIZE)][];
    Slices.runLoop(
        parts.length,
        budget.getIdleCores(),
        part -> {
          budget.checkDeadline();
          parts[part] =
              findMatches(
                  cursors.get(), part * PART_SIZE, Math.min(termCount, (part + 1) * PART_SIZE));
          budget.reserveBytes((long) Long.BYTES * parts[part].length);
        });
    return Arrays.stream(parts).flatMapToInt(Arrays::stream).toArray();
  }

  private int[] findMatches(Cursor terms, int from, int to) {
    var ordinals = new IntArrayList(0);
    var transition = new Transition();
    // The accepted prefix of the last term, and the state after each of its bytes.
    var prefix = new BytesRefBuilder();
    int[] states = new int[1];
    for (int ordinal = from; ordinal < to; ) {
      BytesRef term = terms.readTerm(ordinal);
      states = ArrayUtil.grow(states, term.length + 1);
      int depth =
          Arrays.mismatch(
              prefix.bytes(),
              0,
              prefix.length(),
              term.bytes,
              term.offset,
              term.offset + term.length);
      depth = depth < 0 ? term.length : depth;
      for (int state = states[depth];
          depth < term.length
              && (state = runner.step(state, term.bytes[term.offset + depth] & 0xFF)) >= 0; ) {
        states[++depth] = state;
      }
      prefix.copyBytes(term.bytes, term.offset, depth);
      if (depth == term.length) {
        if (runner.isAccept(states[depth])) {
          ordinals.add(ordinal);
        }
        ordinal = terms.skipTerms(ordinal + 1, to);
        continue;
      }
      int label = -1;
      for (; depth >= 0 && label < 0; depth--) {
        label = findNextLabel(states[depth], term.bytes[term.offset + depth] & 0xFF, transition);
      }
      if (label < 0) {
        break;
      }
      prefix.setLength(depth + 1);
      prefix.append((byte) label);
      ordinal = countBelow(terms, prefix.get(), ordinal + 1, to);
      prefix.setLength(depth + 1);
    }
    return ordinals.toArray();
  }

  /**
   * Returns the first ordinal from {@code from} up to {@code to} whose term is not below {@code
   * term}, or {@code to}.
   */
  static int countBelow(InvertedIndex.TermReader terms, BytesRef term, int from, int to) {
    LongArray signs = ordinal -> terms.readTerm(ordinal).compareTo(term);
    return signs.findLowerBound(from, to, 0);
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
}
