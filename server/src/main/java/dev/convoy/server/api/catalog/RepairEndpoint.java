package dev.convoy.server.api.catalog;

import dev.convoy.model.ShardId;
import dev.convoy.model.proto.Command;
import dev.convoy.model.proto.IndexInfo;
import dev.convoy.model.proto.RepairShards;
import dev.convoy.server.http.Privilege;
import dev.convoy.server.http.RestRequest;
import dev.convoy.server.http.RestResponse;
import dev.convoy.server.http.Router;
import dev.convoy.server.metadata.client.MetadataService;
import dev.convoy.server.rest.TargetResolver;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/** {@code POST /{target}/_repair}; see docs/damage.md. */
public final class RepairEndpoint {
  private final MetadataService metadata;

  public RepairEndpoint(MetadataService metadata) {
    this.metadata = metadata;
  }

  public void registerRoutes(Router router) {
    router.add(
        "POST",
        "/{target}/_repair",
        Privilege.ADMIN,
        Set.of("shard", "accept_data_loss"),
        this::repairShards);
  }

  private CompletableFuture<RestResponse> repairShards(RestRequest request) {
    RepairShards.Builder repair =
        RepairShards.newBuilder().setAcceptDataLoss(request.getBoolean("accept_data_loss", false));
    for (IndexInfo index : TargetResolver.resolveWithHiddenIndices(metadata.getState(), request)) {
      IntStream shards =
          request.findParameter("shard") == null
              ? IntStream.range(0, index.getShardCount())
              : IntStream.of(request.getInt("shard", 0));
      shards.forEach(shard -> repair.addKeys(new ShardId(index.getUuid(), shard).toKey()));
    }
    return CatalogEndpoints.submitCommands(
        metadata, List.of(Command.newBuilder().setRepairShards(repair)));
  }
}
