package dev.convoy.protocol.controller.restore;

import dev.convoy.model.ConvoyException;
import dev.convoy.model.ErrorCode;
import dev.convoy.model.format.Capability;
import dev.convoy.model.proto.AttemptReport;
import dev.convoy.model.proto.NodeInfo;
import dev.convoy.model.proto.OperationOutcome;
import dev.convoy.model.proto.RepositoryOperation;
import dev.convoy.model.proto.SnapshotCreation;
import dev.convoy.model.proto.SnapshotPolicy;
import dev.convoy.model.proto.SnapshotRemoval;
import dev.convoy.model.proto.SnapshotRepository;
import dev.convoy.model.proto.StartOperation;
import dev.convoy.protocol.controller.leadership.Upgrades;
import dev.convoy.protocol.controller.settings.Names;
import dev.convoy.protocol.controller.state.RunningClock;
import dev.convoy.protocol.controller.state.Transaction;
import dev.convoy.protocol.snapshot.Repositories;
import dev.convoy.protocol.snapshot.RepositoryRules;
import dev.convoy.protocol.snapshot.Schedule;
import dev.convoy.protocol.snapshot.SnapshotNames;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;

/**
 * Runs one operation at a time on each repository. One node runs an attempt, and any failure leads
 * to another attempt of the same operation under a higher number. {@link RepositoryRules} explains
 * why an earlier attempt that still runs does no harm.
 *
 * <pre>
 * creation --success--> removal, if it had several attempts or has a retention --success--> none
 *          --failure or abort--> removal of its own snapshot
 * </pre>
 *
 * <p>A removal that has stored its catalog and then fails gives way to the next operation, so that
 * a bucket which refuses deletions still takes snapshots.
 */
public final class RepositoryOperations {
  static final int MAX_CREATION_FAILURES = 3;

  private RepositoryOperations() {}

  /** Returns the name of the snapshot that the operation creates, or an empty string. */
  static String startOperation(Transaction transaction, StartOperation request) {
    SnapshotRepository repository =
        Repositories.getRepository(transaction.getState(), request.getRepository());
    checkWritable(repository);
    RepositoryOperation running = repository.getOperation();
    if (repository.hasOperation() && running.getId() == request.getId()) {
      return running.getCreation().getName();
    }
    SnapshotRepository.Builder updated = repository.toBuilder();
    if (running.hasCreation()
        && request.getRemoval().getSnapshotIdsList().equals(List.of(running.getId()))) {
      abandonCreation(transaction, updated, "the snapshot was deleted while it ran");
      transaction.putRepository(updated.build());
      return "";
    }
    long firstNumber = transaction.getPendingVersion();
    if (isReplaceable(transaction, running)) {
      updated.setLastFailure(describeOutcome(running, running.getFailure())).clearOperation();
      // The new operation counts as a later attempt, and therefore ends with a scan for garbage.
      firstNumber = running.getNumber();
    } else if (repository.hasOperation()) {
      throw createConcurrencyError(repository);
    }
    RunningClock.storeTime(transaction);
    RepositoryOperation.Builder operation =
        updated
            .getOperationBuilder()
            .setId(request.getId())
            .setFirstNumber(firstNumber)
            .addAllFormerDirectories(
                RepositoryRules.listFormerDirectories(transaction.getCluster(), repository))
            .setAdoptsSnapshots(RepositoryRules.mayAdoptSnapshots(transaction.getCluster()))
            .setStartMillis(transaction.getNowMillis())
            .setStartRunningMillis(transaction.getRunningMillis());
    switch (request.getKindCase()) {
      case CREATION -> operation.setCreation(request.getCreation());
      case REMOVAL -> operation.setRemoval(request.getRemoval());
      case POLICY -> {
        SnapshotCreation creation =
            Repositories.getRepositoryOfPolicy(transaction.getState(), request.getPolicy())
                .getPoliciesOrThrow(request.getPolicy())
                .getCreation();
        operation.setCreation(
            creation.toBuilder()
                .setName(
                    SnapshotNames.expandPattern(
                        creation.getName(), transaction.getNowMillis(), request.getId())));
      }
      case KIND_NOT_SET -> throw ConvoyException.illegalArgument("the operation has no known kind");
    }
    if (operation.hasCreation()) {
      checkSnapshotName(operation.getCreation().getName());
    }
    if (!tryStartAttempt(transaction, operation)) {
      throw ConvoyException.illegalArgument("snapshots need a live data node with [object_store]");
    }
    transaction.putRepository(updated.build());
    return operation.getCreation().getName();
  }

  static void applyReport(Transaction transaction, AttemptReport report) {
    SnapshotRepository repository =
        transaction.getState().repositories().get(report.getRepository());
    if (repository != null && report.hasEndedLate()) {
      scanAgain(transaction, repository);
      return;
    }
    if (repository == null
        || !repository.hasOperation()
        || repository.getOperation().getNumber() != report.getNumber()) {
      return;
    }
    SnapshotRepository.Builder updated = repository.toBuilder();
    switch (report.getKindCase()) {
      case PROGRESS -> recordProgress(updated.getOperationBuilder(), report.getProgress());
      case SUCCESS -> recordSuccess(transaction, updated, report.getSuccess());
      case FAILURE -> recordFailure(transaction, updated, report.getFailure());
      case ENDED_LATE, KIND_NOT_SET ->
          throw ConvoyException.illegalArgument("the report has no known kind");
    }
    transaction.putRepository(updated.build());
  }

  /** Replaces the attempts of dead or restarted nodes, and starts the snapshots of due policies. */
  public static void advanceOperations(Transaction transaction) {
    for (SnapshotRepository repository : transaction.getState().repositories().values()) {
      SnapshotRepository.Builder updated = repository.toBuilder();
      if (repository.hasOperation()) {
        NodeInfo node =
            transaction
                .getState()
                .nodes()
                .getOrDefault(repository.getOperation().getNode(), NodeInfo.getDefaultInstance());
        if ((!node.getAlive() || node.getSessionId() != repository.getOperation().getSessionId())
            && tryStartAttempt(transaction, updated.getOperationBuilder())) {
          transaction.putRepository(updated.build());
        }
      }
      if ((!repository.hasOperation() || isReplaceable(transaction, repository.getOperation()))
          && !listWorkers(transaction).isEmpty()) {
        repository.getPoliciesMap().entrySet().stream()
            .filter(
                policy ->
                    Schedule.isDue(
                        policy.getValue(),
                        transaction.getNowMillis(),
                        transaction.getRunningMillis()))
            .min(Comparator.comparingLong(policy -> policy.getValue().getTriggeredRunningMillis()))
            .ifPresent(policy -> triggerPolicy(transaction, updated, policy.getKey()));
      }
    }
  }

  static void checkSnapshotName(String name) {
    Names.checkResourceName(name);
    if (!name.toLowerCase(Locale.ROOT).equals(name)) {
      throw new ConvoyException(
          ErrorCode.INVALID_SNAPSHOT_NAME,
          "Invalid snapshot name [%s], must be lowercase".formatted(name));
    }
  }

  static void checkWritable(SnapshotRepository repository) {
    if (repository.getLocation().getIsReadonly()) {
      throw ConvoyException.illegalArgument(
          "repository [" + repository.getName() + "] is readonly");
    }
  }

  static ConvoyException createConcurrencyError(SnapshotRepository repository) {
    RepositoryOperation operation = repository.getOperation();
    return new ConvoyException(
        ErrorCode.CONCURRENT_SNAPSHOT,
        "repository [%s] is %s; retry when that has ended"
            .formatted(
                repository.getName(),
                operation.hasCreation()
                    ? "creating snapshot [" + operation.getCreation().getName() + "]"
                    : "deleting objects"));
  }

  private static void triggerPolicy(
      Transaction transaction, SnapshotRepository.Builder repository, String name) {
    SnapshotPolicy triggered =
        repository.getPoliciesOrThrow(name).toBuilder()
            .setTriggeredMillis(transaction.getNowMillis())
            .setTriggeredRunningMillis(transaction.getRunningMillis())
            .build();
    transaction.putRepository(repository.putPolicies(name, triggered).build());
    startOperation(
        transaction,
        StartOperation.newBuilder()
            .setId(transaction.getRandom().nextLong())
            .setRepository(repository.getName())
            .setPolicy(name)
            .build());
  }

  /** Failures count only since the last time that an attempt got further than those before it. */
  private static void recordProgress(
      RepositoryOperation.Builder operation, AttemptReport.Progress progress) {
    operation.setTotalShardCount(progress.getTotalShardCount());
    if (progress.getStoredShardCount() > operation.getStoredShardCount()) {
      operation
          .setStoredShardCount(progress.getStoredShardCount())
          .clearFailureCount()
          .clearFailure();
    }
  }

  private static void recordSuccess(
      Transaction transaction,
      SnapshotRepository.Builder repository,
      AttemptReport.Success success) {
    RepositoryOperation operation = repository.getOperation();
    repository.setCatalogKey(success.getCatalogKey()).setSnapshotCount(success.getSnapshotCount());
    SnapshotRemoval.Builder removal = SnapshotRemoval.newBuilder();
    if (operation.hasCreation()) {
      OperationOutcome outcome = describeOutcome(operation, "");
      repository.setLastSuccess(outcome);
      removal.setScansAll(operation.getNumber() != operation.getFirstNumber());
      String policyName = operation.getCreation().getPolicy();
      SnapshotPolicy policy = repository.getPoliciesMap().get(policyName);
      if (policy != null) {
        repository.putPolicies(
            policyName, policy.toBuilder().setLastSuccess(outcome).clearLastFailure().build());
        // Retention could select a snapshot that a restore reads. The policy's next run catches up.
        if (policy.hasRetention()
            && Repositories.listRestoringSnapshots(transaction.getState(), repository.build())
                .isEmpty()) {
          removal.setPolicy(policyName).setRetention(policy.getRetention());
        }
      }
    }
    if (removal.getScansAll() || removal.hasRetention()) {
      startRemoval(transaction, repository, removal);
    } else {
      repository.clearOperation();
    }
  }

  /** A node that has returned to 0.4.0 would write a catalog above that of the replacement. */
  private static boolean isReplaceable(Transaction transaction, RepositoryOperation operation) {
    return operation.getHasStoredCatalog()
        && Upgrades.isActiveLocally(transaction.getState(), Capability.REPLACEABLE_REMOVALS);
  }

  /** A removal is repeated until it succeeds, because it may have taken effect in part. */
  private static void recordFailure(
      Transaction transaction,
      SnapshotRepository.Builder repository,
      AttemptReport.Failure failure) {
    RepositoryOperation.Builder operation = repository.getOperationBuilder();
    operation.setFailureCount(operation.getFailureCount() + 1).setFailure(failure.getReason());
    if (!failure.getCatalogKey().isEmpty()) {
      repository
          .setCatalogKey(failure.getCatalogKey())
          .setSnapshotCount(Math.max(repository.getSnapshotCount(), failure.getSnapshotCount()));
      if (operation.hasRemoval()
          && RepositoryRules.getAttemptNumber(failure.getCatalogKey()) == operation.getNumber()
          && Upgrades.isActiveLocally(transaction.getState(), Capability.REPLACEABLE_REMOVALS)) {
        operation.setHasStoredCatalog(true);
      }
    }
    if (operation.hasCreation()
        && (failure.getIsPermanent() || operation.getFailureCount() >= MAX_CREATION_FAILURES)) {
      abandonCreation(transaction, repository, failure.getReason());
    } else if (failure.getIsPermanent()) {
      // The reason of an abandoned creation is the one that its caller needs.
      if (repository.getLastFailure().getOperationId() != operation.getId()) {
        repository.setLastFailure(describeOutcome(operation.build(), failure.getReason()));
      }
      repository.clearOperation();
    } else {
      restartAttempt(transaction, operation);
    }
  }

  /** An earlier scan may have preceded the last upload of a replaced attempt. */
  private static void scanAgain(Transaction transaction, SnapshotRepository repository) {
    if (repository.getOperation().hasRemoval()) {
      SnapshotRepository.Builder updated = repository.toBuilder();
      updated.getOperationBuilder().getRemovalBuilder().setScansAll(true);
      restartAttempt(transaction, updated.getOperationBuilder());
      transaction.putRepository(updated.build());
      return;
    }
    startOperation(
        transaction,
        StartOperation.newBuilder()
            .setId(transaction.getRandom().nextLong())
            .setRepository(repository.getName())
            .setRemoval(SnapshotRemoval.newBuilder().setScansAll(true))
            .build());
  }

  private static void abandonCreation(
      Transaction transaction, SnapshotRepository.Builder repository, String reason) {
    RepositoryOperation operation = repository.getOperation();
    OperationOutcome outcome = describeOutcome(operation, reason);
    repository.setLastFailure(outcome);
    String policyName = operation.getCreation().getPolicy();
    SnapshotPolicy policy = repository.getPoliciesMap().get(policyName);
    if (policy != null) {
      repository.putPolicies(policyName, policy.toBuilder().setLastFailure(outcome).build());
    }
    startRemoval(
        transaction,
        repository,
        SnapshotRemoval.newBuilder().addSnapshotIds(operation.getId()).setScansAll(true));
  }

  private static void startRemoval(
      Transaction transaction,
      SnapshotRepository.Builder repository,
      SnapshotRemoval.Builder removal) {
    RepositoryOperation.Builder operation =
        repository
            .getOperationBuilder()
            .setRemoval(removal)
            .setFirstNumber(transaction.getPendingVersion())
            .clearFailureCount()
            .clearFailure();
    restartAttempt(transaction, operation);
  }

  /** Without a live node, the attempt ends too, and {@link #advanceOperations} starts the next. */
  private static void restartAttempt(
      Transaction transaction, RepositoryOperation.Builder operation) {
    if (!tryStartAttempt(transaction, operation)) {
      operation.setNumber(transaction.getPendingVersion()).clearNode();
    }
  }

  private static boolean tryStartAttempt(
      Transaction transaction, RepositoryOperation.Builder operation) {
    List<NodeInfo> workers = listWorkers(transaction);
    if (workers.isEmpty()) {
      return false;
    }
    NodeInfo node = workers.get(transaction.getRandom().nextInt(workers.size()));
    operation
        .setNumber(transaction.getPendingVersion())
        .setNode(node.getName())
        .setSessionId(node.getSessionId());
    return true;
  }

  private static List<NodeInfo> listWorkers(Transaction transaction) {
    return transaction.getState().nodes().values().stream()
        .filter(node -> node.getAlive() && node.getHasObjectStore())
        .toList();
  }

  private static OperationOutcome describeOutcome(RepositoryOperation operation, String failure) {
    return OperationOutcome.newBuilder()
        .setOperationId(operation.getId())
        .setSnapshot(operation.getCreation().getName())
        .setStartMillis(operation.getStartMillis())
        .setStartRunningMillis(operation.getStartRunningMillis())
        .setFailure(failure)
        .build();
  }
}
