package dev.convoy.protocol.merge;

import dev.convoy.model.ClusterState;
import dev.convoy.model.ConvoyException;
import dev.convoy.model.DocumentRouting;
import dev.convoy.model.Origin;
import dev.convoy.model.ShardId;
import dev.convoy.model.merge.DocumentOrigins;
import dev.convoy.model.merge.DocumentRecord;
import dev.convoy.model.merge.MergeWriter;
import dev.convoy.model.proto.DocumentRecordMessage;
import dev.convoy.model.proto.IndexInfo;
import dev.convoy.model.proto.NodeInfo;
import dev.convoy.model.proto.RecordRequest;
import dev.convoy.model.proto.RecordResponse;
import dev.convoy.model.proto.ShardPlacement;
import java.io.IOException;
import java.util.Iterator;
import java.util.Map;
import java.util.TreeMap;

/** Reads records, and removes duplicates, on any primary of this cluster. */
public final class RecordLookup {
  private RecordLookup() {}

  public static void answerRequest(
      MergeHost host, RecordRequest request, MergeHost.Callback<RecordResponse> next)
      throws IOException {
    if (host.getState().version() < request.getMinStateVersion()) {
      throw ConvoyException.shardUnavailable(
          "the primary has not received cluster state " + request.getMinStateVersion());
    }
    ShardId shardId = ShardId.fromKey(request.getKey());
    long end = host.openPrimary(shardId, request.getTerm()).getLineage().getEnd();
    RecordResponse ends =
        RecordResponse.newBuilder()
            .setEnd(end)
            .setFollowerEnd(host.getFollowerEnd(shardId))
            .build();
    if (request.getIdsCount() + request.getRemovalsCount() == 0
        || (request.hasKnownEnd() && request.getKnownEnd() == end)) {
      next.accept(ends);
    } else {
      host.runOnWriter(
          shardId,
          request.getTerm(),
          writer -> planRequest(writer, request, ends.toBuilder()),
          next);
    }
  }

  /** Returns the address of the shard's primary, or an empty string. */
  static String findPrimaryAddress(ClusterState state, ShardId shardId) {
    ShardPlacement placement =
        state.shards().getOrDefault(shardId, ShardPlacement.getDefaultInstance());
    return state
        .nodes()
        .getOrDefault(placement.getPrimary(), NodeInfo.getDefaultInstance())
        .getTransportAddress();
  }

  static void addId(Map<ShardId, RecordRequest.Builder> requests, IndexInfo index, String id) {
    requests
        .computeIfAbsent(DocumentRouting.selectShard(index, id), _ -> RecordRequest.newBuilder())
        .addIds(id);
  }

  /** Continues once every shard has answered. A shard that no longer exists is left out. */
  static void sendRequests(
      MergeHost host,
      Map<ShardId, RecordRequest.Builder> requests,
      MergeHost.Callback<Map<ShardId, RecordResponse>> next)
      throws IOException {
    sendRemaining(host, requests.entrySet().iterator(), new TreeMap<>(), next);
  }

  private static void sendRemaining(
      MergeHost host,
      Iterator<Map.Entry<ShardId, RecordRequest.Builder>> requests,
      Map<ShardId, RecordResponse> responses,
      MergeHost.Callback<Map<ShardId, RecordResponse>> next)
      throws IOException {
    ClusterState state = host.getState();
    while (requests.hasNext()) {
      var entry = requests.next();
      ShardPlacement placement = state.shards().get(entry.getKey());
      if (placement == null) {
        continue;
      }
      String address = findPrimaryAddress(state, entry.getKey());
      if (address.isEmpty()) {
        throw ConvoyException.shardUnavailable("shard " + entry.getKey() + " has no primary");
      }
      host.requestRecords(
          address,
          entry
              .getValue()
              .setKey(placement.getKey())
              .setTerm(placement.getTerm())
              .setMinStateVersion(state.version())
              .build(),
          response -> {
            responses.put(entry.getKey(), response);
            sendRemaining(host, requests, responses, next);
          });
      return;
    }
    next.accept(responses);
  }

  private static RecordResponse planRequest(
      MergeWriter writer, RecordRequest request, RecordResponse.Builder response) {
    for (DocumentRecordMessage removal : request.getRemovalsList()) {
      DocumentRecord current = writer.findRecord(removal.getId());
      Origin duplicate = DocumentRecord.fromMessage(removal).origins().base();
      if (current.isLive() && current.origins().base().equals(duplicate)) {
        writer.putRecord(current.withOrigins(current.origins().applyRemoval()));
      }
    }
    for (String id : request.getIdsList()) {
      DocumentRecord record = writer.findRecord(id);
      if (!record.origins().equals(DocumentOrigins.NONE)) {
        response.addDocuments(record.toMessage());
      }
    }
    return response.setEnd(writer.getLineage().getEnd()).build();
  }
}
