package dev.convoy.server.metadata;

import dev.convoy.model.ConvoyException;
import dev.convoy.model.proto.ControllerHeartbeat;
import dev.convoy.model.proto.ControllerStatus;
import dev.convoy.model.proto.RaftMemberStatus;
import dev.convoy.server.metadata.client.ControllerDirectory;
import dev.convoy.server.metadata.raft.NodeProber;
import dev.convoy.server.runtime.Futures;
import dev.convoy.transport.Transport;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** What an operator can ask of the controllers. It works without a Raft leader. */
public final class ControllerAdministration {
  private final Transport transport;
  private final ControllerDirectory controllers;
  private final @Nullable ControllerNode localController;
  private final Runnable acceptRollback;

  ControllerAdministration(
      Transport transport,
      ControllerDirectory controllers,
      @Nullable ControllerNode localController,
      Runnable acceptRollback) {
    this.acceptRollback = acceptRollback;
    this.transport = transport;
    this.controllers = controllers;
    this.localController = localController;
  }

  /** Asks every known controller for its state. A failure becomes that controller's problem. */
  public CompletableFuture<List<ControllerReport>> collectReports() {
    return Futures.collectResults(
        controllers.getAddresses().entrySet().stream()
            .map(entry -> requestReport(entry.getKey(), entry.getValue()))
            .toList());
  }

  /** Returns the problem that this node's controller sees, or null. */
  public @Nullable String findLocalProblem() {
    return localController == null ? null : localController.findProblem();
  }

  /**
   * Lets this node's controller vote, and be elected by empty ones, until its Raft member stops.
   * Also admits the nodes whose disks depend on metadata that the controllers have lost.
   */
  public void trustLocalLog() {
    if (localController == null) {
      throw ConvoyException.illegalArgument("this node is not a controller");
    }
    localController.trustDisk();
    acceptRollback.run();
  }

  private CompletableFuture<ControllerReport> requestReport(String name, String address) {
    return NodeProber.sendProbe(transport, address, ControllerHeartbeat.getDefaultInstance())
        .exceptionally(
            failure ->
                ControllerStatus.newBuilder()
                    .setMember(
                        RaftMemberStatus.newBuilder()
                            .setProblem(
                                String.valueOf(
                                    Objects.requireNonNullElse(failure.getCause(), failure)
                                        .getMessage())))
                    .build())
        .thenApply(status -> new ControllerReport(name, address, status));
  }

  /** One controller's answer to a probe. */
  public record ControllerReport(String name, String address, ControllerStatus status) {}
}
