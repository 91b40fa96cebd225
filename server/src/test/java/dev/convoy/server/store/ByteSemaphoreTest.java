package dev.convoy.server.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.time.Duration;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.locks.Condition;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(120)
class ByteSemaphoreTest {
  private final Queue<String> admitted = new ConcurrentLinkedQueue<>();

  @Test
  void admitsTheMinimumCountOfLargeHoldersAndTheMaximumCountOfSmallOnes() throws Exception {
    var semaphore = new ByteSemaphore(100, 2, 4);
    semaphore.acquire(Long.MAX_VALUE, 0);
    semaphore.acquire(0, 0);
    ByteSemaphore.Permit small = semaphore.acquire(0, 0);
    Thread waiter = startWaiter(semaphore, "small", 1, 0);

    small.close();

    waiter.join();
    semaphore.acquire(0, 0);
    assertThat(admitted).containsExactly("small");
  }

  @Test
  void admitsByPriorityAndThenByArrival() throws Exception {
    var semaphore = ByteSemaphore.ofCount(1);
    ByteSemaphore.Permit holder = semaphore.acquire(0, 0);
    List<Thread> waiters =
        List.of(
            startWaiter(semaphore, "low", 0, 1),
            startWaiter(semaphore, "first high", 0, 2),
            startWaiter(semaphore, "second high", 0, 2));

    holder.close();

    for (Thread waiter : waiters) {
      waiter.join();
    }
    assertThat(admitted).containsExactly("first high", "second high", "low");
  }

  @Test
  void smallWaiterDoesNotOvertakeALargeOneUntilThatIsInterrupted() throws Exception {
    var semaphore = new ByteSemaphore(100, 1, 100);
    semaphore.acquire(50, 0);
    Thread large = startWaiter(semaphore, "large", 100, 0);
    Thread small = startWaiter(semaphore, "small", 10, 0);

    large.interrupt();

    small.join();
    assertThat(admitted).containsExactly("small");
  }

  /** Returns once the thread waits for its permit. */
  private Thread startWaiter(ByteSemaphore semaphore, String name, long byteCount, long priority) {
    Runnable task =
        () -> {
          try (var _ = semaphore.acquire(byteCount, priority)) {
            admitted.add(name);
          } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
          }
        };
    Thread thread = Thread.ofPlatform().daemon().start(task);
    await()
        .atMost(Duration.ofMinutes(1))
        .until(() -> LockSupport.getBlocker(thread) instanceof Condition);
    return thread;
  }
}
