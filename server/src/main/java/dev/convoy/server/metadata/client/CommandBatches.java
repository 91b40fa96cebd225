package dev.convoy.server.metadata.client;

import dev.convoy.model.ClusterState;
import dev.convoy.model.ConvoyException;
import dev.convoy.model.ErrorCode;
import dev.convoy.model.proto.Command;
import dev.convoy.model.proto.CommandBatch;
import dev.convoy.model.proto.CommandResult;
import dev.convoy.protocol.controller.Controller;
import dev.convoy.protocol.controller.catalog.Resources;
import dev.convoy.protocol.controller.lifecycle.RetentionCommandValidator;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;

/**
 * Submits the commands of one request so that a rejection changes nothing.
 *
 * <p>A controller of the first release refuses a batch without any effect. This node then validates
 * all commands against its own state before it submits the first.
 */
public final class CommandBatches {
  /** How a controller of the first release refuses a batch. */
  private static final String UNKNOWN_KIND_REASON = "the command has no known kind";

  private static final Set<ErrorCode> MISSING_TARGET_CODES =
      Set.of(
          ErrorCode.INDEX_NOT_FOUND,
          ErrorCode.INDEX_TEMPLATE_MISSING,
          ErrorCode.RESOURCE_NOT_FOUND);

  private CommandBatches() {}

  /** Of several {@code commands}, all are deletions, or all but one are checks. */
  public static CompletableFuture<CommandResult> submitAll(
      MetadataService metadata, List<Command> commands) {
    commands.forEach(
        command -> RetentionCommandValidator.validateCommand(metadata.getState(), command));
    if (commands.size() <= 1) {
      return submitInOrder(metadata, commands);
    }
    return metadata
        .submit(createBatch(commands))
        .exceptionallyCompose(
            failure ->
                Async.unwrapFailure(failure) instanceof ConvoyException error
                        && error.getReason().equals(UNKNOWN_KIND_REASON)
                    ? validateAndSubmit(metadata, commands)
                    : CompletableFuture.failedFuture(failure));
  }

  private static CompletableFuture<CommandResult> validateAndSubmit(
      MetadataService metadata, List<Command> commands) {
    // The validation reads the whole state, which must not block a transport thread.
    return CompletableFuture.supplyAsync(
            () -> validateCommands(metadata.getState(), commands), Thread::startVirtualThread)
        .thenCompose(changes -> submitInOrder(metadata, changes));
  }

  /** Returns {@code commands} without the checks, or throws what a controller would. */
  private static List<Command> validateCommands(ClusterState state, List<Command> commands) {
    commands.stream()
        .filter(Command::hasCheckResourceAbsent)
        .forEach(check -> Resources.checkAbsent(state, check.getCheckResourceAbsent()));
    List<Command> changes =
        commands.stream().filter(command -> !command.hasCheckResourceAbsent()).toList();
    if (changes.size() > 1) {
      // Deletions merge no mappings.
      new Controller(
              state.cluster().getName(),
              state,
              (mappingJson, _, _, _) -> mappingJson,
              ThreadLocalRandom.current())
          .execute(createBatch(changes), System.currentTimeMillis());
    }
    return changes;
  }

  private static CompletableFuture<CommandResult> submitInOrder(
      MetadataService metadata, List<Command> commands) {
    if (commands.isEmpty()) {
      return CompletableFuture.completedFuture(CommandResult.getDefaultInstance());
    }
    CompletableFuture<CommandResult> result = metadata.submit(commands.getFirst());
    for (Command deletion : commands.subList(1, commands.size())) {
      result =
          result.thenCompose(
              _ -> metadata.submit(deletion).exceptionally(CommandBatches::handleLaterFailure));
    }
    return result;
  }

  /** The request has had an effect, so it must not look rejected. */
  private static CommandResult handleLaterFailure(Throwable failure) {
    Throwable cause = Async.unwrapFailure(failure);
    if (cause instanceof ConvoyException error && MISSING_TARGET_CODES.contains(error.getCode())) {
      // Another request or retention has deleted the target since the validation.
      return CommandResult.getDefaultInstance();
    }
    throw new ConvoyException(
        ErrorCode.CATALOG_NOT_READY,
        "the controller is not upgraded yet and deleted only some of the targets: "
            + cause.getMessage());
  }

  private static Command createBatch(List<Command> commands) {
    return Command.newBuilder()
        .setBatch(CommandBatch.newBuilder().addAllCommands(commands))
        .build();
  }
}
