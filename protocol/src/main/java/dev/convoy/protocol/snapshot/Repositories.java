package dev.convoy.protocol.snapshot;

import dev.convoy.model.ClusterState;
import dev.convoy.model.ConvoyException;
import dev.convoy.model.ErrorCode;
import dev.convoy.model.RunningTime;
import dev.convoy.model.proto.OperationOutcome;
import dev.convoy.model.proto.SnapshotPolicy;
import dev.convoy.model.proto.SnapshotRepository;
import java.time.Instant;
import java.util.Map;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/** Reads the snapshot repositories and policies of a cluster state. */
public final class Repositories {
  private Repositories() {}

  public static SnapshotRepository getRepository(ClusterState state, String name) {
    SnapshotRepository repository = state.repositories().get(name);
    if (repository == null) {
      throw new ConvoyException(ErrorCode.REPOSITORY_MISSING, "[" + name + "] missing");
    }
    return repository;
  }

  public static SnapshotRepository getRepositoryOfPolicy(ClusterState state, String policy) {
    return state.repositories().values().stream()
        .filter(repository -> repository.containsPolicies(policy))
        .findAny()
        .orElseThrow(
            () ->
                new ConvoyException(
                    ErrorCode.RESOURCE_NOT_FOUND,
                    "snapshot lifecycle policy [" + policy + "] not found"));
  }

  /** Returns whether the attempt of {@code repository}, as it was, is still the current one. */
  public static boolean isAttemptCurrent(ClusterState state, SnapshotRepository repository) {
    SnapshotRepository current = state.repositories().get(repository.getName());
    return current != null
        && current.getOperation().getNumber() == repository.getOperation().getNumber();
  }

  /** Returns why some backup is not being taken, or null. */
  public static @Nullable String findProblem(ClusterState state) {
    for (SnapshotRepository repository : state.repositories().values()) {
      if (repository.getOperation().getFailureCount() > 0) {
        return "an operation on repository [%s] is failing: %s"
            .formatted(repository.getName(), repository.getOperation().getFailure());
      }
      for (Map.Entry<String, SnapshotPolicy> policy : repository.getPoliciesMap().entrySet()) {
        if (policy.getValue().hasLastFailure()) {
          OperationOutcome success = policy.getValue().getLastSuccess();
          return "the last snapshot of policy [%s] failed, and %s: %s"
              .formatted(
                  policy.getKey(),
                  policy.getValue().hasLastSuccess()
                      ? "the last successful one began at "
                          + Instant.ofEpochMilli(success.getStartMillis())
                      : "none has succeeded",
                  policy.getValue().getLastFailure().getFailure());
        }
      }
    }
    return null;
  }

  /** Returns the running time since the start of the newest successful snapshot. */
  public static OptionalLong findSuccessAgeMillis(ClusterState state) {
    return state.repositories().values().stream()
        .filter(SnapshotRepository::hasLastSuccess)
        .mapToLong(
            repository ->
                Math.max(
                    0,
                    RunningTime.getMillis(state.cluster())
                        - repository.getLastSuccess().getStartRunningMillis()))
        .min();
  }
}
