package dev.convoy.index.engine.column;

import java.util.HashSet;
import java.util.Set;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Charges a search for the columns that an oversized tail builds on demand, because the search
 * keeps them after the tail has dropped them. Lucene's reader interfaces cannot carry a budget, so
 * the account is bound to the searching thread.
 */
public final class ColumnAccount {
  private static final ScopedValue<ColumnAccount> CURRENT = ScopedValue.newInstance();

  private final LongConsumer reserveBytes;
  private final Set<ColumnKey> chargedColumns = new HashSet<>();
  private @Nullable Object firstBuildId;

  private record ColumnKey(Object buildId, String field) {}

  private ColumnAccount(LongConsumer reserveBytes) {
    this.reserveBytes = reserveBytes;
  }

  /** Runs {@code search}. {@code reserveBytes} may throw to end it. */
  public static <T extends @Nullable Object> T runSearch(
      LongConsumer reserveBytes, ScopedValue.CallableOp<T, RuntimeException> search) {
    return ScopedValue.where(CURRENT, new ColumnAccount(reserveBytes)).call(search);
  }

  /**
   * Charges the calling thread's search, if any, once per column. The columns of the first build
   * that it reads are exempt, because they count as the tail's heap.
   *
   * @param buildId identifies the columns that were built together
   */
  public static void chargeColumn(Object buildId, String field, long byteCount) {
    if (!CURRENT.isBound()) {
      return;
    }
    ColumnAccount account = CURRENT.get();
    if (account.firstBuildId == null) {
      account.firstBuildId = buildId;
    } else if (!account.firstBuildId.equals(buildId)
        && account.chargedColumns.add(new ColumnKey(buildId, field))) {
      account.reserveBytes.accept(byteCount);
    }
  }
}
