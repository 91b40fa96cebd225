package dev.convoy.protocol.controller.restore;

import dev.convoy.model.ClusterState;
import dev.convoy.model.ConvoyException;
import dev.convoy.model.format.Capability;
import dev.convoy.model.proto.PutSnapshotPolicy;
import dev.convoy.model.proto.SnapshotPolicy;
import dev.convoy.model.proto.SnapshotRepository;
import dev.convoy.protocol.controller.settings.Names;
import dev.convoy.protocol.controller.state.Transaction;
import dev.convoy.protocol.snapshot.DeletedSnapshot;
import dev.convoy.protocol.snapshot.Repositories;
import dev.convoy.protocol.snapshot.Schedule;
import dev.convoy.protocol.snapshot.SnapshotNames;
import java.util.TreeSet;

/** Stores and deletes this cluster's snapshot repositories and their policies. */
final class RepositoryEntries {
  static final int MAX_REPOSITORY_COUNT = 100;
  static final int MAX_POLICIES_PER_REPOSITORY = 100;

  private RepositoryEntries() {}

  static void putRepository(Transaction transaction, SnapshotRepository request) {
    ClusterState state = transaction.getState();
    String name = request.getName();
    Names.checkResourceName(name);
    if (!Capability.RESTORES.isActive(state.cluster())) {
      throw ConvoyException.illegalArgument(
          "a repository needs feature level 4; upgrade every node first");
    }
    if (name.equals(DeletedSnapshot.REPOSITORY)) {
      throw ConvoyException.illegalArgument("[" + name + "] is the repository of deleted indices");
    }
    SnapshotRepository current = state.repositories().getOrDefault(name, request);
    for (SnapshotRepository other : state.repositories().values()) {
      if (!other.getName().equals(name)
          && other.getLocation().equals(request.getLocation())
          && !other.getLocation().getIsReadonly()) {
        throw ConvoyException.illegalArgument(
            "repository [%s] already writes to this location".formatted(other.getName()));
      }
    }
    if (current.getLocation().equals(request.getLocation())) {
      transaction.putRepository(current);
    } else {
      checkIdle(current);
      if (request.getLocation().getIsReadonly()) {
        checkNoPolicy(current);
      }
      transaction.putRepository(
          request.toBuilder().putAllPolicies(current.getPoliciesMap()).build());
    }
    if (transaction.getState().repositories().size() > MAX_REPOSITORY_COUNT) {
      throw ConvoyException.illegalArgument(
          "a cluster has at most " + MAX_REPOSITORY_COUNT + " repositories");
    }
  }

  /** Leaves the objects in the bucket. */
  static void deleteRepository(Transaction transaction, String name) {
    SnapshotRepository repository = Repositories.getRepository(transaction.getState(), name);
    checkIdle(repository);
    checkNoPolicy(repository);
    transaction.removeRepository(name);
  }

  static void putPolicy(Transaction transaction, PutSnapshotPolicy request) {
    String name = request.getName();
    Names.checkResourceName(name);
    var _ = Schedule.parse(request.getPolicy().getSchedule());
    RepositoryOperations.checkSnapshotName(
        SnapshotNames.expandPattern(
            request.getPolicy().getCreation().getName(), transaction.getNowMillis(), 0));
    SnapshotRepository repository =
        Repositories.getRepository(transaction.getState(), request.getRepository());
    RepositoryOperations.checkWritable(repository);
    transaction
        .getState()
        .repositories()
        .values()
        .forEach(
            other -> transaction.putRepository(other.toBuilder().removePolicies(name).build()));
    SnapshotPolicy.Builder policy =
        request.getPolicy().toBuilder()
            .setTriggeredMillis(transaction.getNowMillis())
            .setTriggeredRunningMillis(transaction.getRunningMillis());
    policy.getCreationBuilder().setPolicy(name);
    SnapshotPolicy replaced =
        repository.getPoliciesOrDefault(name, SnapshotPolicy.getDefaultInstance());
    if (replaced.getSchedule().equals(policy.getSchedule())) {
      // A tool that stores the policy again and again must not postpone its snapshots.
      policy
          .setTriggeredMillis(replaced.getTriggeredMillis())
          .setTriggeredRunningMillis(replaced.getTriggeredRunningMillis());
    }
    if (replaced.hasLastSuccess()) {
      policy.setLastSuccess(replaced.getLastSuccess());
    }
    if (replaced.hasLastFailure()) {
      policy.setLastFailure(replaced.getLastFailure());
    }
    SnapshotRepository updated = repository.toBuilder().putPolicies(name, policy.build()).build();
    if (updated.getPoliciesCount() > MAX_POLICIES_PER_REPOSITORY) {
      throw ConvoyException.illegalArgument(
          "a repository has at most " + MAX_POLICIES_PER_REPOSITORY + " policies");
    }
    transaction.putRepository(updated);
  }

  static void deletePolicy(Transaction transaction, String name) {
    transaction.putRepository(
        Repositories.getRepositoryOfPolicy(transaction.getState(), name).toBuilder()
            .removePolicies(name)
            .build());
  }

  /** An operation that fails must not keep a wrong location from being corrected. */
  private static void checkIdle(SnapshotRepository repository) {
    if (repository.hasOperation() && repository.getOperation().getFailureCount() == 0) {
      throw RepositoryOperations.createConcurrencyError(repository);
    }
  }

  private static void checkNoPolicy(SnapshotRepository repository) {
    if (repository.getPoliciesCount() > 0) {
      throw ConvoyException.illegalArgument(
          "repository [%s] is used by the policies %s"
              .formatted(
                  repository.getName(), new TreeSet<>(repository.getPoliciesMap().keySet())));
    }
  }
}
