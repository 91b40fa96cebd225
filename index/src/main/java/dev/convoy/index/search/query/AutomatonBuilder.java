package dev.convoy.index.search.query;

import dev.convoy.index.search.common.SearchLimits;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.apache.lucene.util.automaton.Automaton;
import org.apache.lucene.util.automaton.Operations;
import org.apache.lucene.util.automaton.RegExp;
import org.apache.lucene.util.automaton.Transition;

/**
 * Builds the automaton of one regular expression operator by operator. {@link RegExp#toAutomaton}
 * has no work limit, and each operator can multiply the size. So this charges an upper bound of
 * each result, computed from its operands, before Lucene builds it.
 */
final class AutomatonBuilder {
  /** The sum of the states and transitions of all intermediate automata. */
  private static final long MAX_SIZE = 1_000_000;

  /** Lucene's work limit for determinizing counts in units of this many visited states. */
  private static final int STATES_PER_WORK_UNIT = 10;

  /** A visit of a transition that allocates nothing costs about this much less than adding one. */
  private static final int VISITS_PER_TRANSITION = 32;

  /** The same for a transition that a sequential scan skips. */
  private static final int SCANNED_PER_TRANSITION = 1_024;

  /** The entries of the table that matches terms, which has one per state and class of bytes. */
  private static final long MAX_TABLE_SIZE = 16 << 20;

  /**
   * A range outside ASCII takes about this many states, and a bound this many classes, in UTF-8.
   */
  private static final int UTF8_FACTOR = 4;

  private final String option;
  private long chargedSize;

  /** {@code option} names the pattern in errors. */
  AutomatonBuilder(String option) {
    this.option = option;
  }

  /** Returns a deterministic automaton. Throws a 400, or one of Lucene's exceptions. */
  Automaton compile(RegExp expression) {
    Automaton automaton = determinize(buildNode(expression));
    long byteStateCount =
        automaton.getNumStates() + UTF8_FACTOR * countNonAsciiTransitions(automaton);
    int byteClassCount = Math.min(256, UTF8_FACTOR * automaton.getStartPoints().length);
    SearchLimits.checkLimit(
        "the table of [" + option + "] with its repetitions",
        byteStateCount * byteClassCount,
        MAX_TABLE_SIZE);
    return automaton;
  }

  @SuppressWarnings("deprecation") // Elasticsearch's syntax has the complement operator.
  private Automaton buildNode(RegExp node) {
    return switch (node.kind) {
      case REGEXP_UNION -> unite(buildOperands(node));
      case REGEXP_CONCATENATION -> concatenate(buildOperands(node));
      case REGEXP_INTERSECTION -> intersect(buildNode(node.exp1), buildNode(node.exp2));
      case REGEXP_OPTIONAL -> Operations.optional(chargeCopy(buildNode(node.exp1)));
      case REGEXP_REPEAT -> repeat(buildNode(node.exp1));
      case REGEXP_REPEAT_MIN -> repeatAtLeast(buildNode(node.exp1), node.min);
      case REGEXP_REPEAT_MINMAX -> repeatBetween(buildNode(node.exp1), node.min, node.max);
      case REGEXP_COMPLEMENT, REGEXP_DEPRECATED_COMPLEMENT ->
          Operations.complement(chargeCopy(determinize(buildNode(node.exp1))), 0);
      default -> node.toAutomaton();
    };
  }

  /** Returns the automata below a chain of operators of the kind of {@code root}, in order. */
  private List<Automaton> buildOperands(RegExp root) {
    List<Automaton> operands = new ArrayList<>();
    var pending = new ArrayDeque<>(List.of(root));
    while (!pending.isEmpty()) {
      RegExp node = pending.pop();
      if (node.kind == root.kind) {
        pending.push(node.exp2);
        pending.push(node.exp1);
      } else {
        operands.add(buildNode(node));
      }
    }
    return operands;
  }

  private Automaton unite(List<Automaton> operands) {
    operands.forEach(this::chargeCopy);
    return Operations.union(operands);
  }

  private Automaton concatenate(List<Automaton> operands) {
    chargeConcatenation(operands);
    return Operations.concatenate(operands);
  }

  /** An accepting state gets the first transitions of each later operand that it can reach. */
  private void chargeConcatenation(List<Automaton> operands) {
    long reachableCount = 0;
    for (Automaton operand : operands.reversed()) {
      chargeSize(getSize(operand) + countAcceptingStates(operand) * reachableCount);
      reachableCount = countFirstTransitions(operand) + (operand.isAccept(0) ? reachableCount : 0);
    }
  }

  private Automaton intersect(Automaton left, Automaton right) {
    chargeSize(
        (long) left.getNumStates() * right.getNumStates()
            + (long) left.getNumTransitions() * right.getNumTransitions());
    return Operations.intersection(left, right);
  }

  private Automaton repeat(Automaton operand) {
    chargeSize(
        getSize(operand) + (countAcceptingStates(operand) + 1) * countFirstTransitions(operand));
    return Operations.repeat(operand);
  }

  private Automaton repeatAtLeast(Automaton operand, int minCount) {
    if (minCount == 0) {
      return repeat(operand);
    }
    chargeSize(minCount);
    List<Automaton> operands = new ArrayList<>(Collections.nCopies(minCount, operand));
    operands.add(repeat(operand));
    return concatenate(operands);
  }

  /** Lucene scans all transitions so far for each accepting state before an optional copy. */
  private Automaton repeatBetween(Automaton operand, int minCount, int maxCount) {
    chargeSize(maxCount);
    long earlierSize = chargedSize;
    chargeConcatenation(Collections.nCopies(Math.min(minCount, maxCount), operand));
    long optionalCount = Math.max(0, maxCount - minCount);
    long linkCount =
        countAcceptingStates(operand) * (operand.isAccept(0) ? maxCount : optionalCount);
    chargeSize(optionalCount * getSize(operand) + linkCount * countFirstTransitions(operand));
    if (optionalCount > 0) {
      chargeSize(linkCount * (chargedSize - earlierSize) / SCANNED_PER_TRANSITION);
    }
    return Operations.repeat(operand, minCount, maxCount);
  }

  /**
   * Lucene's limit counts only states. Each one that it visits can add a transition per character
   * class, and has all its own transitions read.
   */
  private Automaton determinize(Automaton automaton) {
    if (automaton.isDeterministic()) {
      return automaton;
    }
    long sizePerState = automaton.getStartPoints().length;
    for (int state = 0; state < automaton.getNumStates(); state++) {
      sizePerState =
          Math.max(sizePerState, automaton.getNumTransitions(state) / VISITS_PER_TRANSITION);
    }
    long workLimit = 2 * MAX_SIZE / STATES_PER_WORK_UNIT / sizePerState;
    return Operations.determinize(
        automaton, (int) Math.min(workLimit, Operations.DEFAULT_DETERMINIZE_WORK_LIMIT));
  }

  private Automaton chargeCopy(Automaton automaton) {
    chargeSize(getSize(automaton));
    return automaton;
  }

  private void chargeSize(long size) {
    chargedSize += size;
    SearchLimits.checkLimit(
        "the size of [" + option + "] with its repetitions", chargedSize, MAX_SIZE);
  }

  private static long getSize(Automaton automaton) {
    return (long) automaton.getNumStates() + automaton.getNumTransitions();
  }

  private static long countAcceptingStates(Automaton automaton) {
    return automaton.getAcceptStates().cardinality();
  }

  private static long countFirstTransitions(Automaton automaton) {
    return automaton.getNumStates() == 0 ? 0 : automaton.getNumTransitions(0);
  }

  private static long countNonAsciiTransitions(Automaton automaton) {
    long count = 0;
    var transition = new Transition();
    for (int state = 0; state < automaton.getNumStates(); state++) {
      for (int index = automaton.initTransition(state, transition); index > 0; index--) {
        automaton.getNextTransition(transition);
        count += transition.max >= 0x80 ? 1 : 0;
      }
    }
    return count;
  }
}
