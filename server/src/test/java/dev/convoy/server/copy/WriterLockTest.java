package dev.convoy.server.copy;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class WriterLockTest {
  private final AtomicLong nowNanos = new AtomicLong();
  private final WriterLock lock = new WriterLock(nowNanos::get);

  @Test
  void otherThreadsAreDeferredUntilASlowHolderUnlocks() {
    assertThat(lock.lockOrDefer()).isNull();
    nowNanos.addAndGet(2 * WriterLock.MAX_BLOCKING_NANOS);
    CompletableFuture<?> first = lockOnAnotherThread();
    CompletableFuture<?> second = lockOnAnotherThread();
    assertThat(first).isNotDone();
    assertThat(second).isNotDone();

    lock.unlock();
    assertThat(first).isCompleted();
    assertThat(second).isCompleted();
    assertThat(lockOnAnotherThread()).isNull();
  }

  @SuppressWarnings("FutureReturnValueIgnored") // The inner future is returned.
  private CompletableFuture<?> lockOnAnotherThread() {
    return CompletableFuture.supplyAsync(() -> Optional.ofNullable(lock.lockOrDefer()))
        .join()
        .orElse(null);
  }
}
