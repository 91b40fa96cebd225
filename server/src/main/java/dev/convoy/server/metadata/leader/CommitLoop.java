package dev.convoy.server.metadata.leader;

import dev.convoy.index.mapping.Mapping;
import dev.convoy.index.mapping.Normalizers;
import dev.convoy.model.ClusterState;
import dev.convoy.model.ConvoyException;
import dev.convoy.model.proto.Command;
import dev.convoy.model.proto.CommandResult;
import dev.convoy.model.proto.MetadataDelta;
import dev.convoy.model.proto.MetadataEntry;
import dev.convoy.protocol.controller.Controller;
import dev.convoy.server.metadata.client.Async;
import dev.convoy.server.metadata.client.NotLeaderResponse;
import dev.convoy.server.runtime.HeapBudgets;
import java.io.IOException;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The Raft leader's single writer. It runs every queued task on the {@link Controller}, commits
 * their changes as one entry, and then completes them. Tasks that arrive during a commit form the
 * next batch. After a failed commit the controller's state is unknown, so the loop ends.
 */
final class CommitLoop {
  private static final Logger LOGGER = LoggerFactory.getLogger(CommitLoop.class);
  private static final int MAX_QUEUED_TASKS = 20_000;
  private static final long TICK_INTERVAL_MILLIS = 200;
  private static final long SHORT_TICK_INTERVAL_MILLIS = 10;

  /** Bounds both the size of an entry and the time by which a batch delays a failover. */
  private static final long MAX_BATCH_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  private final LeaderContext context;
  private final BlockingQueue<Consumer<Controller>> queue =
      new ArrayBlockingQueue<>(MAX_QUEUED_TASKS);

  /** Responses to this loop's own requests. The requests in flight bound it. */
  private final Queue<Consumer<Controller>> events = new ConcurrentLinkedQueue<>();

  private final Set<Runnable> stopCallbacks = ConcurrentHashMap.newKeySet();
  private final List<Runnable> commitCallbacks = new ArrayList<>();
  private final Map<String, CommandResult> batchResults = new LinkedHashMap<>();
  private final SplittableRandom random = new SplittableRandom(new SecureRandom().nextLong());

  /** Includes the open transaction, in which a merge of catalogs can raise the feature level. */
  private Supplier<ClusterState> pendingState = () -> ClusterState.EMPTY;

  private boolean commitRequired;
  private long tickIntervalMillis;
  private volatile boolean stopped;

  CommitLoop(LeaderContext context) {
    this.context = context;
  }

  /**
   * Starts the thread. {@code onStart} precedes every task. {@code onBatch} runs at the end of
   * every batch and at least every tick. {@code onSlowCommit} runs while a commit is delayed, and
   * what it changes belongs to the next batch.
   */
  void start(
      Consumer<Controller> onStart,
      Consumer<Controller> onBatch,
      Consumer<Controller> onSlowCommit) {
    Thread.ofPlatform()
        .name("controller-leader")
        .daemon()
        .start(() -> run(onStart, onBatch, onSlowCommit));
  }

  boolean isRunning() {
    return !stopped;
  }

  void stop() {
    stopped = true;
    stopCallbacks.forEach(Runnable::run);
  }

  /** Runs {@code task} on the loop and completes with its outcome once its batch is committed. */
  <T> CompletableFuture<T> submit(Function<Controller, T> task) {
    CompletableFuture<T> result = createResult();
    boolean accepted =
        queue.offer(
            controller -> {
              try {
                T value = task.apply(controller);
                runAfterCommit(() -> result.complete(value));
              } catch (RuntimeException failure) {
                runAfterCommit(() -> result.completeExceptionally(failure));
              }
            });
    if (!accepted) {
      result.completeExceptionally(
          ConvoyException.overloaded("the controller has " + MAX_QUEUED_TASKS + " queued tasks"));
    }
    return result;
  }

  /** Returns a future that fails when the loop ends, unless it is completed before. */
  <T> CompletableFuture<T> createResult() {
    var result = new CompletableFuture<T>();
    Runnable onStop =
        () -> result.completeExceptionally(new NotLeaderResponse(List.of()).toError());
    stopCallbacks.add(onStop);
    var _ = result.whenComplete((_, _) -> stopCallbacks.remove(onStop));
    if (stopped) {
      stop();
    }
    return result;
  }

  /** Runs {@code handler} on the loop with the future's value, which is empty after a failure. */
  <T> void runOnCompletion(
      CompletableFuture<T> future, BiConsumer<Controller, Optional<T>> handler) {
    Async.addCallbacks(
        future,
        value -> addEvent(controller -> handler.accept(controller, Optional.of(value))),
        failure -> {
          LOGGER.debug("controller request failed: {}", failure.toString());
          addEvent(controller -> handler.accept(controller, Optional.empty()));
        });
  }

  void wakeUp() {
    // If the queue holds a task, the loop starts another batch anyway.
    if (queue.isEmpty()) {
      var _ = queue.offer(_ -> {});
    }
  }

  /** Starts the next batch within milliseconds even without a task. Loop thread only. */
  void shortenNextTick() {
    tickIntervalMillis = SHORT_TICK_INTERVAL_MILLIS;
  }

  /** Loop thread only. */
  void runAfterCommit(Runnable callback) {
    commitCallbacks.add(callback);
  }

  /** Completes once an entry has been committed after this call, which proves leadership. */
  CompletableFuture<Boolean> confirmLeadership() {
    return submit(_ -> commitRequired = true);
  }

  /** Runs a client's command at most once. Loop thread only. */
  CommandResult executeCommand(Controller controller, String commandId, Command command) {
    // Even an error must not come from a deposed leader's outdated state.
    commitRequired = true;
    CommandResult known = context.raft().findResult(commandId);
    return known != null
        ? known
        : batchResults.computeIfAbsent(
            commandId, _ -> controller.execute(command, System.currentTimeMillis()));
  }

  private void addEvent(Consumer<Controller> event) {
    events.add(event);
    wakeUp();
  }

  private void run(
      Consumer<Controller> onStart,
      Consumer<Controller> onBatch,
      Consumer<Controller> onSlowCommit) {
    try {
      var controller =
          new Controller(
              context.clusterName(), context.history().getState(), this::mergeMappings, random);
      pendingState = controller::getState;
      controller.setCatalogLimit(HeapBudgets.ofMaxHeap().catalogBytes);
      LOGGER.info("leading the controllers in Raft term {}", context.raftTerm());
      onStart.accept(controller);
      Consumer<Controller> task = null;
      while (!stopped) {
        tickIntervalMillis = TICK_INTERVAL_MILLIS;
        controller.advanceTime(System.nanoTime());
        runBatch(controller, task);
        runLogged(onBatch, controller);
        commitBatch(
            controller.takeDelta(),
            () -> {
              if (!stopped) {
                controller.advanceTime(System.nanoTime());
                runLogged(onSlowCommit, controller);
              }
            });
        task = queue.poll(tickIntervalMillis, TimeUnit.MILLISECONDS);
      }
    } catch (IOException | InterruptedException failure) {
      LOGGER.warn("stopped leading in Raft term {}: {}", context.raftTerm(), failure.toString());
    } finally {

      stop();
    }
  }

  private void runBatch(Controller controller, @Nullable Consumer<Controller> firstTask) {
    long startNanos = System.nanoTime();
    Consumer<Controller> task = firstTask;
    while (task != null) {
      task.accept(controller);
      task = System.nanoTime() - startNanos < MAX_BATCH_NANOS ? queue.poll() : null;
    }
    // Events have a limit of their own, so that tasks cannot starve them. One can be a whole merge.
    long eventStartNanos = System.nanoTime();
    for (Consumer<Controller> event = events.poll(); event != null; event = events.poll()) {
      runLogged(event, controller);
      if (System.nanoTime() - eventStartNanos >= MAX_BATCH_NANOS) {
        wakeUp();
        return;
      }
    }
  }

  static void runLogged(Consumer<Controller> work, Controller controller) {
    try {
      work.accept(controller);
    } catch (RuntimeException failure) {
      LOGGER.error("controller background work failed", failure);
    }
  }

  private void commitBatch(@Nullable MetadataDelta delta, Runnable onDelay)
      throws IOException, InterruptedException {
    List<Runnable> callbacks = List.copyOf(commitCallbacks);
    commitCallbacks.clear();
    if (delta != null || commitRequired) {
      MetadataEntry.Builder entry = MetadataEntry.newBuilder().setRaftTerm(context.raftTerm());
      if (delta != null) {
        entry.setDelta(delta).setVersionTag(random.nextLong());
      }
      batchResults.forEach(
          (id, result) -> entry.addReceiptsBuilder().setCommandId(id).setResult(result));
      context.raft().commit(entry.build(), onDelay);
    }
    commitRequired = false;
    batchResults.clear();
    callbacks.forEach(Runnable::run);
  }

  private String mergeMappings(
      String currentJson, String updateJson, boolean dynamic, Map<String, String> settings) {
    Mapping current = Mapping.parse(currentJson);
    Mapping update = Mapping.parse(Normalizers.inlineFilters(updateJson, settings));
    Mapping merged = dynamic ? current.mergeDynamic(update) : current.merge(update);
    merged.checkLimits(settings);
    if (!dynamic && !currentJson.isEmpty()) {
      merged.checkReferences();
    }
    merged.checkFeatureLevel(pendingState.get().cluster());
    return merged.toJson().intern();
  }
}
