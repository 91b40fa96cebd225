package dev.convoy.server.shard;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The clock is simulated, and the loop's own thread runs only where a test starts it. */
class ProtocolLoopTest {
  private final List<String> events = new CopyOnWriteArrayList<>();
  private boolean writesLog;
  private long nowNanos;
  private final ProtocolLoop loop =
      new ProtocolLoop(
          () -> {},
          () -> {
            events.add("flush");
            return writesLog;
          },
          () -> nowNanos);

  @Test
  void idleLoopRunsInlineTaskAndFlushOnTheCaller() {
    loop.executeInline(() -> events.add("owns the loop: " + loop.isCurrentThread()));

    assertThat(events).containsExactly("owns the loop: true", "flush");
    assertThat(loop.isCurrentThread()).isFalse();
  }

  @Test
  void inlineTaskDoesNotSplitTheFlushOfEnqueuedTasks() {
    loop.enqueue(createTask("first record"));
    loop.executeInline(createTask("frame"));
    loop.enqueue(createTask("second record"));
    loop.runEnqueuedInline();

    assertThat(events).containsExactly("frame", "flush", "first record", "second record", "flush");
  }

  @Test
  void inlineTaskFollowsEarlierExecutedTask() throws InterruptedException {
    loop.execute(createTask("state"));
    loop.executeInline(createTask("frame"));
    loop.runEnqueuedInline();
    assertThat(events).isEmpty();

    runLoopUntilDrained();
    assertThat(events).containsExactly("state", "frame", "flush");
  }

  @Test
  void inlineTaskOfTheLoopItselfIsQueued() throws InterruptedException {
    loop.executeInline(
        () -> {
          loop.executeInline(createTask("inner"));
          events.add("outer");
        });

    runLoopUntilDrained();
    assertThat(events).containsExactly("outer", "flush", "inner", "flush");
  }

  @Test
  void inlineTasksKeepTheFlushInterval() {
    writesLog = true;
    loop.executeInline(createTask("first"));
    nowNanos += 1_000_000;
    loop.executeInline(createTask("second"));
    loop.executeInline(createTask("too early"));

    assertThat(events).containsExactly("first", "flush", "second", "flush");
  }

  @Test
  void stoppedLoopRunsNoInlineTask() {
    loop.stop();
    loop.executeInline(createTask("frame"));

    assertThat(events).isEmpty();
  }

  @Test
  void concurrentCallersExcludeEachOtherAndKeepTheirOrder() throws InterruptedException {
    var busyLoop = new ProtocolLoop(() -> {}, () -> false, System::nanoTime);
    List<Integer> expectedNumbers = IntStream.range(0, 20_000).boxed().toList();
    List<List<Integer>> numbersByCaller = new ArrayList<>();
    List<Thread> callers = new ArrayList<>();
    int[] taskCount = new int[1];
    busyLoop.start();
    for (int index = 0; index < 4; index++) {
      List<Integer> numbers = new ArrayList<>();
      numbersByCaller.add(numbers);
      Runnable submitTasks =
          () ->
              expectedNumbers.forEach(
                  number ->
                      busyLoop.executeInline(
                          () -> {
                            numbers.add(number);
                            taskCount[0]++;
                          }));
      callers.add(Thread.ofPlatform().start(submitTasks));
    }
    for (Thread caller : callers) {
      caller.join();
    }
    busyLoop.execute(busyLoop::stop);
    busyLoop.awaitTermination();

    assertThat(numbersByCaller).allMatch(expectedNumbers::equals);
    assertThat(taskCount[0]).isEqualTo(callers.size() * expectedNumbers.size());
  }

  private Runnable createTask(String name) {
    return () -> events.add(name);
  }

  private void runLoopUntilDrained() throws InterruptedException {
    loop.execute(loop::stop);
    loop.start();
    loop.awaitTermination();
  }
}
