package dev.convoy.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.PrintStream;
import java.lang.reflect.Method;
import java.net.URLClassLoader;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.stream.LongStream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Plants bugs in the protocol's source and requires a violation of a safety invariant for each. */
class MutationTest {
  private static final int MAX_SEED = 5000;
  private static final int BATCH_SIZE = 8;

  private record Detection(long seed, String failure) {}

  static List<Mutation> listMutations() {
    return List.of(
        new Mutation(
            "a backup acknowledges before fsync",
            "replication.ReceiverSession",
            "node.logWriter.runWhenDurable(() -> acknowledge(header.frameNumber()));",
            "acknowledge(header.frameNumber());"),
        new Mutation(
            "half of the voters count as a majority",
            "replication.Quorum",
            "values[(values.length - 1) / 2]",
            "values[values.length / 2]"),
        new Mutation(
            "an election does not compare logs",
            "replication.Election",
            "if (own.end() >= committedEnd",
            "if (true || own.end() >= committedEnd"),
        new Mutation(
            "an old or empty disk votes",
            "replication.Election",
            "vote -> !vote.abstaining()",
            "vote -> true"),
        new Mutation(
            "a backup keeps records of a superseded term",
            "replication.LogWindow",
            "while (end > newEnd)",
            "while (false && end > newEnd)"),
        new Mutation(
            "followers receive uncommitted records",
            "replication.Feed",
            "return mode == Wire.Mode.VOTER ?",
            "return mode != Wire.Mode.SEARCH_REPLICA ?"),
        new Mutation(
            "a duplicated frame is processed again",
            "replication.ReceiverSession",
            "else if (header.frameNumber() == receivedFrameCount)",
            "else"),
        new Mutation(
            "a deposed primary vouches for freshness",
            "replication.ShardCopy",
            "primary.findConfirmedAtNanos(nowNanos)",
            "nowNanos"),
        new Mutation(
            "a deposed primary answers a realtime read",
            "replication.Confirmations",
            "request.primary.findConfirmedNumber() >= request.number",
            "request.primary.findConfirmedNumber() > 0"),
        new Mutation(
            "a copy is fresh before it has applied the vouched records",
            "replication.Subscription",
            "freshAtNanos, sourceCommittedEnd,",
            "freshAtNanos, 0,"),
        new Mutation(
            "a copy stays idle while records arrive",
            "replication.CopyActivity",
            "copy.setIdleGroup(null);",
            "copy.setIdleGroup(null); copy.status.setIdleGroup(group);"),
        new Mutation(
            "a restarted primary keeps its term",
            "controller.Nodes",
            "shard.getPrimary().equals(restartedNode)",
            "false"),
        new Mutation(
            "a follower reorders a stream's indices",
            "controller.CatalogMirror",
            ".addAllIndexUuids(remote.getIndexUuidsList())",
            ".addAllIndexUuids(new java.util.TreeSet<>(remote.getIndexUuidsList()))"),
        new Mutation(
            "a region votes before its grant has expired",
            "failover.Leases",
            "return grantedUntilNanos;",
            "return grantedUntilNanos - WriteLease.DURATION_NANOS / 2;"));
  }

  @ParameterizedTest
  @MethodSource("listMutations")
  void simulatorDetectsMutation(Mutation mutation, @TempDir Path outputDirectory) throws Exception {
    try (URLClassLoader mutant = mutation.compileMutant(outputDirectory)) {
      Method runSeed =
          mutant
              .loadClass(Simulation.class.getName())
              .getMethod("runSeed", long.class, int.class, PrintStream.class);
      Optional<Detection> detection = Optional.empty();
      for (long firstSeed = 1;
          firstSeed < MAX_SEED && detection.isEmpty();
          firstSeed += BATCH_SIZE) {
        detection =
            LongStream.range(firstSeed, firstSeed + BATCH_SIZE)
                .parallel()
                .mapToObj(seed -> new Detection(seed, findFailure(runSeed, seed)))
                .filter(candidate -> isSafetyViolation(candidate.failure))
                .findFirst();
      }
      assertThat(detection).as("a safety violation within %d seeds", MAX_SEED).isPresent();
      assertThat(Simulation.runSeed(detection.get().seed, 0, null).failure())
          .as("the same seed without the mutation")
          .isNull();
      System.out.println(mutation + ": " + detection.get());
    }
  }

  private static String findFailure(Method runSeed, long seed) {
    try {
      Object result = runSeed.invoke(null, seed, 0, null);
      return (String) result.getClass().getMethod("failure").invoke(result);
    } catch (ReflectiveOperationException exception) {
      throw new IllegalStateException(exception);
    }
  }

  private static boolean isSafetyViolation(String failure) {
    return failure != null
        && !failure.startsWith(Invariant.LIVENESS.name())
        && !failure.startsWith(Invariant.NO_EXCEPTION.name());
  }
}
