package dev.convoy.server.snapshot;

import dev.convoy.model.ClusterState;
import dev.convoy.model.ConvoyException;
import dev.convoy.model.ErrorCode;
import dev.convoy.model.proto.AttemptReport;
import dev.convoy.model.proto.ClusterInfo;
import dev.convoy.model.proto.Command;
import dev.convoy.model.proto.CommandResult;
import dev.convoy.model.proto.NodeInfo;
import dev.convoy.model.proto.RepositoryOperation;
import dev.convoy.model.proto.SnapshotCommand;
import dev.convoy.model.proto.SnapshotRepository;
import dev.convoy.protocol.snapshot.Repositories;
import dev.convoy.protocol.snapshot.RepositoryRules;
import dev.convoy.server.metadata.client.MetadataService;
import dev.convoy.server.runtime.Futures;
import dev.convoy.server.runtime.NodeExecutors;
import dev.convoy.server.store.CommitStore;
import dev.convoy.server.store.CopyTarget;
import java.io.Closeable;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.atomic.AtomicBoolean;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs the attempts of repository operations that the controller assigns to this node. */
final class RepositoryWorker implements Closeable {
  private static final Logger LOGGER = LoggerFactory.getLogger(RepositoryWorker.class);
  private static final Duration MIN_RETRY_DELAY = Duration.ofSeconds(2);
  private static final Duration MAX_RETRY_DELAY = Duration.ofMinutes(1);

  private static final Set<ErrorCode> PERMANENT_CODES =
      Set.of(ErrorCode.ILLEGAL_ARGUMENT, ErrorCode.INVALID_SNAPSHOT_NAME);

  private final String nodeName;
  private final MetadataService metadata;
  private final PrimaryClient primaries;
  private final CommitStore store;
  private final RepositoryClients clients;
  private final ExecutorService threads;

  /** By repository, the last attempt that was started. Guarded by this. */
  private final Map<String, Long> startedNumbers = new HashMap<>();

  RepositoryWorker(
      String nodeName,
      MetadataService metadata,
      PrimaryClient primaries,
      CommitStore store,
      RepositoryClients clients,
      NodeExecutors executors) {
    this.nodeName = nodeName;
    this.metadata = metadata;
    this.primaries = primaries;
    this.store = store;
    this.clients = clients;
    threads = executors.createVirtualThreadExecutor("repository");
  }

  /** An attempt runs at most once, so one of this node's previous session is left alone. */
  synchronized void startAttempts(ClusterState state) {
    startedNumbers.keySet().retainAll(state.repositories().keySet());
    NodeInfo self = state.nodes().getOrDefault(nodeName, NodeInfo.getDefaultInstance());
    for (SnapshotRepository repository : state.repositories().values()) {
      RepositoryOperation operation = repository.getOperation();
      if (operation.getNode().equals(nodeName)
          && operation.getSessionId() == self.getSessionId()
          && operation.getNumber() > startedNumbers.getOrDefault(repository.getName(), 0L)
          && !threads.isShutdown()) {
        startedNumbers.put(repository.getName(), operation.getNumber());
        threads.execute(() -> runAndReport(repository, state.cluster()));
      }
    }
  }

  @Override
  public synchronized void close() {
    threads.shutdownNow();
  }

  private void runAndReport(SnapshotRepository repository, ClusterInfo cluster) {
    try {
      Thread.sleep(
          Math.min(
              MAX_RETRY_DELAY.toMillis(),
              MIN_RETRY_DELAY.toMillis() * repository.getOperation().getFailureCount()));
      var hasUploaded = new AtomicBoolean();
      AttemptReport.Builder report = runAttempt(repository, cluster, hasUploaded);
      if (hasUploaded.get() && !Repositories.isAttemptCurrent(metadata.getState(), repository)) {
        reportLateEnd(repository);
      }
      while (Repositories.isAttemptCurrent(metadata.getState(), repository)) {
        try {
          Futures.waitForResult(submitReport(repository, report));
        } catch (IOException | ConvoyException _) {
          Thread.sleep(MIN_RETRY_DELAY);
        }
      }
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }

  /** Waits while the repository creates another snapshot. */
  private void reportLateEnd(SnapshotRepository repository) throws InterruptedException {
    while (true) {
      try {
        Futures.waitForResult(
            submitReport(repository, AttemptReport.newBuilder().setEndedLate(true)));
        return;
      } catch (IOException | ConvoyException failure) {
        if (failure instanceof ConvoyException error && PERMANENT_CODES.contains(error.getCode())) {
          return;
        }
        Thread.sleep(MIN_RETRY_DELAY);
      }
    }
  }

  private AttemptReport.Builder runAttempt(
      SnapshotRepository repository, ClusterInfo cluster, AtomicBoolean hasUploaded)
      throws InterruptedException {
    Runnable currencyCheck =
        () -> {
          if (!Repositories.isAttemptCurrent(metadata.getState(), repository)) {
            throw ConvoyException.shardUnavailable("the attempt has been replaced");
          }
        };
    RepositoryOperation operation = repository.getOperation();
    RepositoryAttempt attempt = null;
    try {
      RepositoryReader reader = clients.openReader(repository.getLocation());
      attempt = new RepositoryAttempt(repository, cluster, reader, currencyCheck);
      var capture =
          new SnapshotCapture(
              metadata,
              primaries,
              store,
              operation.getCreation(),
              new CopyTarget(
                  reader.objects(),
                  RepositoryRules.formatWriterDirectory(cluster),
                  operation.getFirstNumber(),
                  Set.of(),
                  byteCount -> {
                    currencyCheck.run();
                    hasUploaded.compareAndSet(false, byteCount > 0);
                  }),
              progress -> {
                var _ = submitReport(repository, AttemptReport.newBuilder().setProgress(progress));
              });
      return AttemptReport.newBuilder().setSuccess(attempt.run(capture));
    } catch (IOException | RuntimeException failure) {
      LOGGER.warn(
          "an operation on repository [{}] has failed: {}",
          repository.getName(),
          failure.toString());
      return AttemptReport.newBuilder()
          .setFailure(
              (attempt == null ? AttemptReport.Failure.newBuilder() : attempt.describeKnownState())
                  .setReason(Objects.requireNonNullElse(failure.getMessage(), failure.toString()))
                  .setIsPermanent(
                      failure instanceof ConvoyException error
                          && PERMANENT_CODES.contains(error.getCode())));
    }
  }

  private CompletableFuture<CommandResult> submitReport(
      SnapshotRepository repository, AttemptReport.Builder report) {
    report.setRepository(repository.getName()).setNumber(repository.getOperation().getNumber());
    return metadata.submit(
        Command.newBuilder()
            .setSnapshot(SnapshotCommand.newBuilder().setReportAttempt(report))
            .build());
  }
}
