package dev.convoy.protocol.snapshot;

import dev.convoy.model.ClusterState;
import dev.convoy.model.ConvoyException;
import dev.convoy.model.ErrorCode;
import dev.convoy.model.RunningTime;
import dev.convoy.model.proto.DetachedIndex;
import dev.convoy.model.proto.NodeInfo;
import dev.convoy.model.proto.OperationOutcome;
import dev.convoy.model.proto.SnapshotEntry;
import dev.convoy.model.proto.SnapshotPolicy;
import dev.convoy.model.proto.SnapshotRepository;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Reads the snapshot repositories and policies of a cluster state. */
public final class Repositories {
  /** The name of the health problems of snapshots and restores. */
  public static final String HEALTH_CHECK = "snapshots";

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

  /**
   * Returns the names of the snapshots that this cluster's running restores read from the objects
   * of {@code repository}, which may be registered under several names.
   */
  public static Set<String> listRestoringSnapshots(
      ClusterState state, SnapshotRepository repository) {
    SnapshotRepository.Location location = repository.getLocation();
    return Restore.listRestores(state).values().stream()
        .filter(Restore::isRunning)
        .filter(
            restore -> {
              SnapshotRepository source = state.repositories().get(restore.getRepository());
              return source != null
                  && source.getLocation().getBucket().equals(location.getBucket())
                  && source.getLocation().getBasePath().equals(location.getBasePath());
            })
        .map(Restore::getSnapshotName)
        .collect(Collectors.toSet());
  }

  /** Fails if a restore is reading one of the {@code snapshots} that a request would delete. */
  public static void checkNotRestoring(
      ClusterState state, SnapshotRepository repository, List<SnapshotEntry> snapshots) {
    Set<String> restoringNames = listRestoringSnapshots(state, repository);
    for (SnapshotEntry snapshot : snapshots) {
      if (restoringNames.contains(snapshot.getName())) {
        throw new ConvoyException(
            ErrorCode.CONCURRENT_SNAPSHOT,
            "snapshot [%s] is being restored; retry when that has ended, or cancel it with DELETE /_restore/ID"
                .formatted(snapshot.getName()));
      }
    }
  }

  /** Returns why some backup is not being taken, or no node can run a restore, or null. */
  public static @Nullable String findProblem(ClusterState state) {
    if (Restore.listWorkers(state).isEmpty()) {
      for (DetachedIndex target : state.detachedIndices().values()) {
        if (Restore.isRunning(target) && !target.getIsLocal()) {
          return Restore.formatWaitReason(
              target.getRestore().getRepository(), "no live data node has [object_store]");
        }
      }
    }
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

  /** Returns the one node that watches the whole cluster's snapshots, or an empty string. */
  public static String findReporter(ClusterState state) {
    return state.nodes().values().stream()
        .filter(NodeInfo::getAlive)
        .map(NodeInfo::getName)
        .findFirst()
        .orElse("");
  }
}
