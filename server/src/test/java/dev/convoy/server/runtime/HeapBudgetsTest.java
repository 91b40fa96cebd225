package dev.convoy.server.runtime;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.convoy.model.ErrorCode;
import dev.convoy.model.MemoryAccount;
import dev.convoy.model.MemoryBudget;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class HeapBudgetsTest {
  private final HeapBudgets budgets = new HeapBudgets(1L << 30);

  @Test
  void sharesLeaveRoomInEveryHeap() {
    for (long heapBytes = 64 << 20; heapBytes <= 128L << 30; heapBytes += 16 << 20) {
      assertThat(new HeapBudgets(heapBytes).getTotalBytes()).isLessThan(heapBytes * 87 / 100);
    }
  }

  @Test
  void largeRequestsOfEveryKindStayWithinTheTotalAndLeaveRoomForSmallOnes() {
    List<MemoryBudget> kinds =
        List.of(budgets.searches, budgets.responses, budgets.writeBodies, budgets.forwardedWrites);
    List<MemoryAccount> accounts = kinds.stream().map(MemoryAccount::new).toList();
    for (MemoryAccount account : accounts) {
      assertThatThrownBy(() -> IntStream.range(0, 4096).forEach(_ -> account.reserve(300 << 10)))
          .hasFieldOrPropertyWithValue("code", ErrorCode.OVERLOADED);
    }
    assertThat(accounts.stream().mapToLong(MemoryAccount::getHeldBytes).sum())
        .isEqualTo(budgets.requests.getUsedBytes())
        .isLessThan(budgets.requests.getLimitBytes());
    for (MemoryBudget kind : kinds) {
      try (var small = new MemoryAccount(kind)) {
        small.reserve(100 << 10);
      }
    }
    accounts.forEach(MemoryAccount::close);
    assertThat(budgets.requests.getUsedBytes()).isZero();
  }

  @Test
  void closedAccountHoldsNothing() {
    var parent = new MemoryAccount(budgets.searches);
    parent.close();
    parent.reserve(1000);
    try (var child = new MemoryAccount(budgets.searches)) {
      child.reserve(1000);
      child.transferTo(parent);
    }
    assertThat(budgets.requests.getUsedBytes()).isZero();
  }
}
