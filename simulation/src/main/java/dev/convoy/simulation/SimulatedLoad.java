package dev.convoy.simulation;

import static dev.convoy.simulation.Scheduler.MILLISECOND;

import dev.convoy.model.proto.NodeLoad;

/** One process's answers to the survey of loads. */
final class SimulatedLoad {
  enum Symptom {
    NONE,
    STEAL,
    SLOW_COMMITS,
    BACKLOG,
    SEARCHES,
    SLOW_PROCESSOR
  }

  Symptom symptom = Symptom.NONE;

  private final EventLoop loop;
  private long previousNanos;
  private long previousPausedNanos;

  SimulatedLoad(EventLoop loop) {
    this.loop = loop;
    previousNanos = loop.getNanoTime();
  }

  NodeLoad takeLoad() {
    long intervalMillis = (loop.getNanoTime() - previousNanos) / MILLISECOND;
    NodeLoad.Builder load =
        NodeLoad.newBuilder()
            .setIntervalMillis(intervalMillis)
            .setCoreCount(2)
            .setCpuMillis(symptom == Symptom.SEARCHES ? 2 * intervalMillis : 0)
            .setProcessorSpeed(symptom == Symptom.SLOW_PROCESSOR ? 400 : 1_000)
            .setStalledMillis((loop.getTotalPausedNanos() - previousPausedNanos) / MILLISECOND)
            .setRunnableMillis(intervalMillis)
            .setStolenMillis(symptom == Symptom.STEAL ? intervalMillis / 2 : 0);
    load.getWritesBuilder()
        .setAnsweredCount(10)
        .setQueueDelayMicros(symptom == Symptom.BACKLOG ? 400_000 : 100)
        .setLatencyMicros(
            symptom == Symptom.BACKLOG || symptom == Symptom.SLOW_COMMITS ? 500_000 : 5_000)
        .setOfferedItemCount(symptom == Symptom.BACKLOG ? 100 : 10);
    previousNanos = loop.getNanoTime();
    previousPausedNanos = loop.getTotalPausedNanos();
    return load.build();
  }
}
