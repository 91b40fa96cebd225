package dev.convoy.server.api.admin;

import dev.convoy.model.ConvoyException;
import dev.convoy.model.CorruptDataException;
import dev.convoy.model.ErrorCode;
import dev.convoy.model.format.UnsupportedFormatException;
import dev.convoy.model.proto.Command;
import dev.convoy.model.proto.CommandResult;
import dev.convoy.model.proto.SnapshotCommand;
import dev.convoy.model.proto.SnapshotRemoval;
import dev.convoy.model.proto.SnapshotRepository;
import dev.convoy.model.proto.StartOperation;
import dev.convoy.protocol.snapshot.Repositories;
import dev.convoy.server.http.RestRequest;
import dev.convoy.server.metadata.client.CatalogBarrier;
import dev.convoy.server.metadata.client.MetadataService;
import dev.convoy.server.runtime.NodeExecutors;
import dev.convoy.server.snapshot.RepositoryClients;
import dev.convoy.server.snapshot.RepositoryReader;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Supplier;

/** What the endpoints of snapshot repositories share: reads of a bucket, and operations. */
final class RepositoryRequests {
  /** Bounds a wait for an operation or a restore, unless the request has a {@code timeout}. */
  static final Duration COMPLETION_TIMEOUT = Duration.ofHours(12);

  private static final int READER_COUNT = 2;
  private static final int MAX_QUEUED_READS = 64;

  @FunctionalInterface
  interface Read<T> {
    T run(RepositoryReader reader) throws IOException;
  }

  private final MetadataService metadata;
  private final RepositoryClients clients;
  private final Executor readers;

  RepositoryRequests(MetadataService metadata, RepositoryClients clients, NodeExecutors executors) {
    this.metadata = metadata;
    this.clients = clients;
    readers = executors.createBoundedPool("repository-reads", READER_COUNT, MAX_QUEUED_READS);
  }

  static Command.Builder createCommand(SnapshotCommand.Builder command) {
    return Command.newBuilder().setSnapshot(command);
  }

  SnapshotRepository getRepository(RestRequest request) {
    return Repositories.getRepository(metadata.getState(), request.getParameter("repository"));
  }

  <T> CompletableFuture<T> readRepository(SnapshotRepository repository, Read<T> read) {
    return runBlocking(
        () -> {
          try {
            return read.run(clients.openReader(repository.getLocation()));
          } catch (IOException | CorruptDataException | UnsupportedFormatException failure) {
            throw new ConvoyException(
                ErrorCode.REPOSITORY,
                "cannot read repository [%s]: %s"
                    .formatted(repository.getName(), failure.getMessage()));
          }
        });
  }

  /** Blocks, so call it within {@link #readRepository}. */
  RepositoryReader.Listing listSnapshots(RepositoryReader reader) throws IOException {
    return reader.listSnapshots(metadata.getState().cluster());
  }

  <T> CompletableFuture<T> runBlocking(Supplier<T> task) {
    return CompletableFuture.supplyAsync(task, readers);
  }

  static StartOperation.Builder describeOperation(SnapshotRepository repository) {
    return StartOperation.newBuilder()
        .setId(ThreadLocalRandom.current().nextLong())
        .setRepository(repository.getName());
  }

  CompletableFuture<CommandResult> startOperation(StartOperation operation) {
    return metadata.submit(
        createCommand(SnapshotCommand.newBuilder().setStartOperation(operation)).build());
  }

  /** Completes once the repository no longer runs operation {@code id}, and fails if that has. */
  CompletableFuture<?> waitForOperation(
      RestRequest request, String repositoryName, long id, boolean failsIfAbandoned) {
    return CatalogBarrier.poll(
        () -> {
          SnapshotRepository repository =
              Repositories.getRepository(metadata.getState(), repositoryName);
          boolean isRunning = repository.hasOperation() && repository.getOperation().getId() == id;
          if (repository.getLastSuccess().getOperationId() == id) {
            // The snapshot exists, whatever becomes of the removal that follows it.
            return !isRunning || repository.getOperation().getFailureCount() > 0;
          }
          if (failsIfAbandoned && repository.getLastFailure().getOperationId() == id) {
            throw new ConvoyException(
                ErrorCode.REPOSITORY,
                "the operation on repository [%s] has failed: %s"
                    .formatted(repositoryName, repository.getLastFailure().getFailure()));
          }
          return !isRunning;
        },
        request.getDuration("timeout", COMPLETION_TIMEOUT),
        request.executor(),
        () ->
            new ConvoyException(
                ErrorCode.REQUEST_TIMEOUT,
                "the operation on repository [%s] continues after [timeout]"
                    .formatted(repositoryName)));
  }

  /** Runs a removal, and answers once its objects are deleted. */
  CompletableFuture<?> runRemoval(
      RestRequest request, SnapshotRepository repository, SnapshotRemoval.Builder removal) {
    var _ = request.getDuration("timeout", COMPLETION_TIMEOUT);
    StartOperation operation = describeOperation(repository).setRemoval(removal).build();
    // The abort of a creation continues under that one's id.
    long runningId = repository.getOperation().getId();
    boolean isAbort =
        repository.hasOperation() && removal.getSnapshotIdsList().equals(List.of(runningId));
    return startOperation(operation)
        .thenCompose(
            _ ->
                waitForOperation(
                    request, repository.getName(), operation.getId(), /* failsIfAbandoned= */ true))
        .thenCompose(
            _ ->
                waitForOperation(
                    request,
                    repository.getName(),
                    isAbort ? runningId : operation.getId(),
                    /* failsIfAbandoned= */ false));
  }
}
