package dev.convoy.index.document;

import dev.convoy.index.mapping.Mapping;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** The templates of one column, each with its plan from its first use. */
final class TemplateChoices extends Choices<byte[]> {
  private static final ValuePlan[] NO_PLANS = {};

  /** A race only compiles a plan again. */
  private @Nullable ValuePlan[] plans = NO_PLANS;

  ValuePlan getPlan(int index, Binding binding, Mapping mapping) {
    @Nullable ValuePlan[] current = plans;
    ValuePlan plan = index < current.length ? current[index] : null;
    return plan != null ? plan : compilePlan(index, binding, mapping);
  }

  private ValuePlan compilePlan(int index, Binding binding, Mapping mapping) {
    ValuePlan plan = ValuePlan.compilePlan(binding, get(index), mapping);
    @Nullable ValuePlan[] current = plans;
    current = index < current.length ? current : Arrays.copyOf(current, 2 * index + 1);
    current[index] = plan;
    plans = current;
    return plan;
  }
}
