package dev.convoy.protocol.controller.settings;

import dev.convoy.protocol.controller.state.Lists;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/** Computes wildcard expressions for the names that two lists of expressions both match. */
public final class WildcardIntersection {
  /** The result can grow exponentially. At either bound, it lacks some of the common names. */
  private static final int MAX_DERIVED_COUNT = 256;

  private static final int MAX_STEPS_PER_PAIR = 1000;

  private final Set<String> expressions = new LinkedHashSet<>();
  private int remainingStepCount;

  private WildcardIntersection() {}

  public static List<String> intersectLists(List<String> firstList, List<String> secondList) {
    var intersection = new WildcardIntersection();
    // An expression that matches the text of another one matches all of that one's names.
    Lists.computeUnion(firstList, secondList).stream()
        .filter(text -> Names.matchesAny(firstList, text) && Names.matchesAny(secondList, text))
        .forEach(intersection.expressions::add);
    for (String first : firstList) {
      for (String second : secondList) {
        if (!intersection.expressions.contains(first)
            && !intersection.expressions.contains(second)) {
          intersection.remainingStepCount = MAX_STEPS_PER_PAIR;
          intersection.addCommonExpressions("", first, second);
        }
      }
    }
    return List.copyOf(intersection.expressions);
  }

  private void addCommonExpressions(String prefix, String first, String second) {
    if (--remainingStepCount < 0 || expressions.size() >= MAX_DERIVED_COUNT) {
      return;
    }
    if (first.isEmpty() && second.isEmpty()) {
      if (!Names.matchesAny(List.copyOf(expressions), prefix)) {
        expressions.add(prefix);
      }
    } else if (first.startsWith("*") && second.startsWith("*")) {
      String extended = prefix.endsWith("*") ? prefix : prefix + "*";
      addCommonExpressions(extended, first.substring(1), second);
      addCommonExpressions(extended, first, second.substring(1));
    } else if (second.startsWith("*")) {
      consumeWildcard(prefix, second, first);
    } else if (first.startsWith("*")) {
      consumeWildcard(prefix, first, second);
    } else if (first.regionMatches(0, second, 0, 1)) {
      addCommonExpressions(prefix + first.charAt(0), first.substring(1), second.substring(1));
    }
  }

  /** The leading wildcard matches nothing, or the first character of {@code other}. */
  private void consumeWildcard(String prefix, String wildcard, String other) {
    addCommonExpressions(prefix, wildcard.substring(1), other);
    if (!other.isEmpty()) {
      addCommonExpressions(prefix + other.charAt(0), wildcard, other.substring(1));
    }
  }
}
