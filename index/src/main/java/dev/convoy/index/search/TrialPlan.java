package dev.convoy.index.search;

import dev.convoy.index.mapping.Mapping;
import dev.convoy.index.search.common.CompilationAccount;
import dev.convoy.index.search.common.SearchBudget;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/**
 * Passes a plan from a search's aborted trial to its repetition. Some take milliseconds to compile.
 * Thread-safe.
 */
public final class TrialPlan {
  private final AtomicReference<@Nullable SearchPlan> plan = new AtomicReference<>();

  TrialPlan() {}

  SearchPlan takeOrCompile(SearchRequest request, Mapping mapping, SearchBudget budget) {
    SearchPlan kept = plan.getAndSet(null);
    SearchPlan result =
        kept != null && kept.lookup().getMapping().equals(mapping)
            ? kept
            : CompilationAccount.runCompilation(
                budget, () -> SearchPlan.compileForShards(request, mapping));
    if (budget.isTrial()) {
      plan.set(result);
    }
    return result;
  }
}
