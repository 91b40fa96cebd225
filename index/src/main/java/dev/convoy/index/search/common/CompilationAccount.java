package dev.convoy.index.search.common;

import dev.convoy.model.ConvoyException;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Charges the time and heap of compiling a request to its budget, as the compiled form grows.
 * Lucene's parsers cannot carry a budget, so the account is bound to the compiling thread.
 */
public final class CompilationAccount {
  private static final ScopedValue<CompilationAccount> CURRENT = ScopedValue.newInstance();

  /** A request of fewer steps never touches its budget, and so never aborts a trial. */
  private static final int STEPS_PER_CHECK = 8;

  private static final long MIN_RESERVATION_BYTES = 1 << 20;

  private final SearchBudget budget;
  private @Nullable SearchBudget heapBudget;
  private long unreservedBytes;
  private int stepCount;

  private CompilationAccount(SearchBudget budget) {
    this.budget = budget;
  }

  /**
   * Runs {@code compilation} within {@code budget}. Its heap is released on return, so the caller
   * reserves what it retains.
   */
  public static <T> T runCompilation(SearchBudget budget, Supplier<T> compilation) {
    var account = new CompilationAccount(budget);
    try {
      return ScopedValue.where(CURRENT, account).call(compilation::get);
    } catch (BudgetException interruption) {
      throw interruption.failure;
    } finally {
      if (account.heapBudget != null) {
        account.heapBudget.close();
      }
    }
  }

  /** Charges the calling thread's compilation, if any, for a step that keeps {@code byteCount}. */
  public static void chargeStep(long byteCount) {
    chargeCurrent(account -> account.addStep(byteCount));
  }

  /** Like {@link #chargeStep}, for a step that keeps an object that other searches may hold. */
  public static void chargeSharedStep(Object object, long byteCount) {
    chargeCurrent(
        account -> {
          account.getHeapBudget().reserveSharedBytes(object, byteCount);
          account.addStep(0);
        });
  }

  private static void chargeCurrent(Consumer<CompilationAccount> charge) {
    if (CURRENT.isBound()) {
      try {
        charge.accept(CURRENT.get());
      } catch (ConvoyException failure) {
        throw new BudgetException(failure);
      }
    }
  }

  private SearchBudget getHeapBudget() {
    if (heapBudget == null) {
      heapBudget = budget.createChild();
    }
    return heapBudget;
  }

  private void addStep(long byteCount) {
    unreservedBytes += byteCount;
    if (unreservedBytes >= MIN_RESERVATION_BYTES) {
      getHeapBudget().reserveBytes(unreservedBytes);
      unreservedBytes = 0;
    }
    if (++stepCount % STEPS_PER_CHECK == 0) {
      budget.checkDeadline();
    }
  }

  /**
   * Carries a failure of the budget past the compilers' handlers. They take a {@link
   * ConvoyException} for an invalid clause, which a lenient query ignores.
   */
  private static final class BudgetException extends RuntimeException {
    final ConvoyException failure;

    BudgetException(ConvoyException failure) {
      super(null, null, false, false);
      this.failure = failure;
    }
  }
}
