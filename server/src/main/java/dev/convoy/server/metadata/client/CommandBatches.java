package dev.convoy.server.metadata.client;

import dev.convoy.model.proto.Command;
import dev.convoy.model.proto.CommandBatch;
import dev.convoy.model.proto.CommandResult;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Submits the commands of one request so that a rejection changes nothing. */
public final class CommandBatches {
  private CommandBatches() {}

  /** Of several {@code commands}, all are deletions, or all but one are checks. */
  public static CompletableFuture<CommandResult> submitAll(
      MetadataService metadata, List<Command> commands) {
    return switch (commands.size()) {
      case 0 -> CompletableFuture.completedFuture(CommandResult.getDefaultInstance());
      case 1 -> metadata.submit(commands.getFirst());
      default ->
          metadata.submit(
              Command.newBuilder()
                  .setBatch(CommandBatch.newBuilder().addAllCommands(commands))
                  .build());
    };
  }
}
