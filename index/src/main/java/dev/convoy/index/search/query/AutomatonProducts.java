package dev.convoy.index.search.query;

import dev.convoy.index.search.common.SearchLimits;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.apache.lucene.util.ArrayUtil;
import org.apache.lucene.util.IntsRef;
import org.apache.lucene.util.automaton.Automaton;
import org.apache.lucene.util.automaton.Operations;
import org.apache.lucene.util.automaton.Transition;

/**
 * Determinizes and intersects the automata of one regular expression, and counts what it builds.
 * Lucene's operations do not limit transitions, and a bound from the operands would exceed an
 * ordinary result by orders of magnitude, because few combinations of states are reachable.
 */
final class AutomatonProducts {
  /** The members of all combinations of states that one determinization visits, as in Lucene. */
  private static final int MAX_MEMBER_COUNT = 10 * Operations.DEFAULT_DETERMINIZE_WORK_LIMIT;

  private static final long MAX_TRANSITION_COUNT = 2_000_000;
  private static final long MAX_STEP_COUNT = 20_000_000;

  /** A new combination allocates as much as this many transitions. */
  private static final int TRANSITIONS_PER_STATE = 8;

  private final String sizeName;
  private final String workName;
  private long transitionCount;
  private long stepCount;

  /** {@code option} names the pattern in errors. */
  AutomatonProducts(String option) {
    this.sizeName = "the size of [" + option + "] with its repetitions";
    this.workName = "the steps to compile [" + option + "]";
  }

  Automaton determinize(Automaton automaton) {
    if (automaton.isDeterministic()) {
      return automaton;
    }
    var product = new Product();
    product.getOrAddState(0);
    long memberCount = 0;
    for (int state = 0; state < product.combinations.size(); state++) {
      int[] members = product.combinations.get(state);
      memberCount += members.length;
      SearchLimits.checkLimit(sizeName, memberCount, MAX_MEMBER_COUNT);
      product.result.setAccept(state, IntStream.of(members).anyMatch(automaton::isAccept));
      var openCounts = new TreeMap<Integer, Integer>();
      int start = 0;
      for (long boundary : listBoundaries(automaton, members)) {
        int codePoint = (int) (boundary >>> Integer.SIZE);
        if (codePoint > start && !openCounts.isEmpty()) {
          chargeSteps(openCounts.size());
          int[] targets = openCounts.keySet().stream().mapToInt(Integer::intValue).toArray();
          product.addTransition(state, start, codePoint - 1, targets);
        }
        start = codePoint;
        openCounts.merge(
            (int) boundary >>> 1,
            (boundary & 1) == 0 ? 1 : -1,
            (count, change) -> count + change == 0 ? null : count + change);
      }
    }
    product.result.finishState();
    return product.result;
  }

  Automaton intersect(Automaton left, Automaton right) {
    if (left.getNumStates() == 0 || right.getNumStates() == 0) {
      return new Automaton();
    }
    var product = new Product();
    product.getOrAddState(0, 0);
    var first = new Transition();
    var second = new Transition();
    for (int state = 0; state < product.combinations.size(); state++) {
      int[] pair = product.combinations.get(state);
      product.result.setAccept(state, left.isAccept(pair[0]) && right.isAccept(pair[1]));
      for (int leftCount = left.initTransition(pair[0], first); leftCount > 0; leftCount--) {
        left.getNextTransition(first);
        int rightCount = right.initTransition(pair[1], second);
        chargeSteps(rightCount);
        for (; rightCount > 0; rightCount--) {
          right.getNextTransition(second);
          int min = Math.max(first.min, second.min);
          int max = Math.min(first.max, second.max);
          if (min <= max) {
            product.addTransition(state, min, max, first.dest, second.dest);
          }
        }
      }
    }
    product.result.finishState();
    return Operations.removeDeadStates(product.result);
  }

  /**
   * Returns the sorted starts and ends of the transitions of {@code states}. Each has its code
   * point in the upper half, then its target, and a last bit of 1 for an exclusive end.
   */
  private long[] listBoundaries(Automaton automaton, int[] states) {
    long[] boundaries = new long[0];
    int size = 0;
    var transition = new Transition();
    for (int state : states) {
      int count = automaton.initTransition(state, transition);
      chargeSteps(count);
      boundaries = ArrayUtil.grow(boundaries, size + 2 * count);
      for (; count > 0; count--) {
        automaton.getNextTransition(transition);
        long target = (long) transition.dest << 1;
        boundaries[size++] = ((long) transition.min << Integer.SIZE) | target;
        boundaries[size++] = ((transition.max + 1L) << Integer.SIZE) | target | 1;
      }
    }
    Arrays.sort(boundaries, 0, size);
    return Arrays.copyOf(boundaries, size);
  }

  private void chargeSteps(int count) {
    stepCount += count;
    SearchLimits.checkLimit(workName, stepCount, MAX_STEP_COUNT);
  }

  private void chargeTransitions(int count) {
    transitionCount += count;
    SearchLimits.checkLimit(sizeName, transitionCount, MAX_TRANSITION_COUNT);
  }

  /** An automaton each of whose states stands for a combination of the operands' states. */
  private final class Product {
    final Automaton result = new Automaton();
    final List<int[]> combinations = new ArrayList<>();
    private final Map<IntsRef, Integer> statesByCombination = new HashMap<>();

    int getOrAddState(int... combination) {
      return statesByCombination.computeIfAbsent(
          new IntsRef(combination, 0, combination.length),
          _ -> {
            chargeTransitions(TRANSITIONS_PER_STATE + combination.length / Integer.BYTES);
            combinations.add(combination);
            return result.createState();
          });
    }

    void addTransition(int source, int min, int max, int... target) {
      chargeTransitions(1);
      result.addTransition(source, getOrAddState(target), min, max);
    }
  }
}
