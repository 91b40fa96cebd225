package dev.convoy.index.search.query;

import dev.convoy.index.search.common.SearchLimits;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.apache.lucene.util.automaton.Automaton;
import org.apache.lucene.util.automaton.Operations;
import org.apache.lucene.util.automaton.RegExp;

/**
 * Builds the automaton of one regular expression operator by operator. {@link RegExp#toAutomaton}
 * has no work limit, and each operator can multiply the size. So this charges an upper bound of
 * each result, computed from its operands, before Lucene builds it.
 */
final class AutomatonBuilder {
  /** The sum of the states and transitions of all intermediate automata. */
  private static final long MAX_SIZE = 1_000_000;

  /** Adding a transition costs about as much as skipping this many in a sequential scan. */
  private static final int SCANNED_PER_TRANSITION = 1_024;

  private final String option;
  private final AutomatonProducts products;
  private long chargedSize;

  /** {@code option} names the pattern in errors. */
  AutomatonBuilder(String option) {
    this.option = option;
    this.products = new AutomatonProducts(option);
  }

  /** Returns a deterministic automaton. Throws a 400, or one of Lucene's exceptions. */
  Automaton compile(RegExp expression) {
    return products.determinize(buildNode(expression));
  }

  @SuppressWarnings("deprecation") // Elasticsearch's syntax has the complement operator.
  private Automaton buildNode(RegExp node) {
    return switch (node.kind) {
      case REGEXP_UNION -> unite(buildOperands(node));
      case REGEXP_CONCATENATION -> concatenate(buildOperands(node));
      case REGEXP_INTERSECTION ->
          chargeCopy(products.intersect(buildNode(node.exp1), buildNode(node.exp2)));
      case REGEXP_OPTIONAL -> Operations.optional(chargeCopy(buildNode(node.exp1)));
      case REGEXP_REPEAT -> repeat(buildNode(node.exp1));
      case REGEXP_REPEAT_MIN -> repeatAtLeast(buildNode(node.exp1), node.min);
      case REGEXP_REPEAT_MINMAX -> repeatBetween(buildNode(node.exp1), node.min, node.max);
      case REGEXP_COMPLEMENT, REGEXP_DEPRECATED_COMPLEMENT ->
          Operations.complement(chargeCopy(products.determinize(buildNode(node.exp1))), 0);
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
}
