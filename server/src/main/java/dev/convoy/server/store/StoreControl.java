package dev.convoy.server.store;

import com.google.protobuf.InvalidProtocolBufferException;
import dev.convoy.model.ClusterState;
import dev.convoy.model.ConvoyException;
import dev.convoy.model.ErrorCode;
import dev.convoy.model.ShardId;
import dev.convoy.model.proto.Command;
import dev.convoy.model.proto.RecordOrphanedIndices;
import dev.convoy.model.proto.RemoteShard;
import dev.convoy.model.proto.ShardPlacement;
import dev.convoy.model.proto.StoreCommand;
import dev.convoy.model.proto.StoredCommit;
import dev.convoy.protocol.controller.placement.StoreCommands;
import dev.convoy.server.metadata.client.MetadataService;
import dev.convoy.transport.Action;
import dev.convoy.transport.Peer;
import dev.convoy.transport.Transport;
import dev.convoy.transport.TransportException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/** Delivers store commands to the controller of this cluster or of a followed one. */
final class StoreControl {
  private static final Duration REMOTE_TIMEOUT = Duration.ofSeconds(10);
  private static final int MAX_REMOTE_COMMAND_BYTES = 512;

  private final String localCluster;
  private final Transport transport;
  private final MetadataService metadata;

  StoreControl(String localCluster, Transport transport, MetadataService metadata) {
    this.localCluster = localCluster;
    this.transport = transport;
    this.metadata = metadata;
    transport.registerRequestHandler(Action.STORE_COMMAND, this::handleRemoteCommand);
  }

  String getLocalCluster() {
    return localCluster;
  }

  ClusterState getState() {
    return metadata.getState();
  }

  /** Completes with the commit that the command pinned, or else with the shard's current one. */
  CompletableFuture<StoredCommit> submit(
      String cluster, ShardId shardId, StoreCommand.Builder command) {
    StoreCommand request = command.setKey(shardId.toKey()).build();
    if (cluster.equals(localCluster)) {
      return metadata
          .submit(Command.newBuilder().setStore(request).build())
          .thenApply(
              _ ->
                  StoreCommands.getPinnedCommit(
                      getPlacement(getState(), shardId), request.getAcquirePin()));
    }
    ShardPlacement placement = getPlacement(getState(), shardId);
    return Stream.concat(
            Stream.of(placement.getUpstream()), placement.getTailSourcesList().stream())
        .filter(source -> source.getCluster().equals(cluster))
        .map(RemoteShard::getTransportAddress)
        .filter(address -> !address.isEmpty())
        .findFirst()
        .map(address -> submitRemotely(address, request))
        .orElseGet(
            () ->
                CompletableFuture.failedFuture(
                    new TransportException("no primary is known in cluster " + cluster, false)));
  }

  /** Completes once this node's state holds the effect of {@code command}. */
  CompletableFuture<?> submitLocally(Command.Builder command) {
    return metadata.submit(command.build());
  }

  CompletableFuture<?> recordOrphans(RecordOrphanedIndices.Builder sweep) {
    return metadata.submit(Command.newBuilder().setRecordOrphanedIndices(sweep).build());
  }

  /** Returns an empty placement, with term 0, for a shard that does not exist. */
  static ShardPlacement getPlacement(ClusterState state, ShardId shardId) {
    return state.shards().getOrDefault(shardId, ShardPlacement.getDefaultInstance());
  }

  private CompletableFuture<StoredCommit> submitRemotely(String address, StoreCommand command) {
    return transport
        .request(address, Action.STORE_COMMAND, command.toByteArray(), REMOTE_TIMEOUT)
        .thenCompose(
            response -> {
              try {
                return CompletableFuture.completedFuture(StoredCommit.parseFrom(response));
              } catch (InvalidProtocolBufferException e) {
                return CompletableFuture.failedFuture(e);
              }
            });
  }

  private CompletableFuture<byte[]> handleRemoteCommand(Peer sender, byte[] payload) {
    try {
      StoreCommand command = StoreCommand.parseFrom(payload);
      if (command.hasRecordCommit()
          || command.hasAdvanceVersion()
          || command.hasDiscardObjects()
          || command.hasOfferSealing()
          || payload.length > MAX_REMOTE_COMMAND_BYTES) {
        throw new ConvoyException(
            ErrorCode.ACCESS_DENIED, "another cluster may only pin commits and report damage");
      }
      sender.followScope().checkIndex(getState(), command.getKey().getIndexUuid());
      return submit(localCluster, ShardId.fromKey(command.getKey()), command.toBuilder())
          .thenApply(StoredCommit::toByteArray);
    } catch (InvalidProtocolBufferException e) {
      throw ConvoyException.illegalArgument("malformed store command: " + e.getMessage());
    }
  }
}
