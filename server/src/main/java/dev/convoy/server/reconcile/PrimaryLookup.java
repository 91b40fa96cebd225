package dev.convoy.server.reconcile;

import com.google.protobuf.ByteString;
import dev.convoy.index.ShardSnapshot.StoredDocument;
import dev.convoy.model.ClusterState;
import dev.convoy.model.ConvoyException;
import dev.convoy.model.DocumentRouting;
import dev.convoy.model.ShardId;
import dev.convoy.model.proto.IndexInfo;
import dev.convoy.model.proto.NodeInfo;
import dev.convoy.model.proto.PrimaryLookupRequest;
import dev.convoy.model.proto.PrimaryLookupResponse;
import dev.convoy.model.proto.PrimaryLookupResponse.Document;
import dev.convoy.model.proto.ShardPlacement;
import dev.convoy.transport.Action;
import java.io.IOException;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;

/** Finds documents by id. Unlike a get, it also sees the writes that are still in flight. */
final class PrimaryLookup {
  private PrimaryLookup() {}

  /** Returns the live documents among {@code ids}. {@code index} must be part of {@code state}. */
  static Map<String, Document> findDocuments(
      NodeServices node, ClusterState state, IndexInfo index, Collection<String> ids)
      throws IOException {
    var idsByShard =
        ids.stream().collect(Collectors.groupingBy(id -> DocumentRouting.selectShard(index, id)));
    var documents = new HashMap<String, Document>();
    for (var entry : idsByShard.entrySet()) {
      ShardPlacement placement = Objects.requireNonNull(state.shards().get(entry.getKey()));
      NodeInfo primary = state.nodes().get(placement.getPrimary());
      if (primary == null) {
        throw ConvoyException.shardUnavailable("shard " + entry.getKey() + " has no primary");
      }
      var request =
          PrimaryLookupRequest.newBuilder()
              .setKey(placement.getKey())
              .setTerm(placement.getTerm())
              .setMinStateVersion(state.version())
              .addAllIds(entry.getValue());
      byte[] response =
          node.sendRequest(primary.getTransportAddress(), Action.PRIMARY_LOOKUP, request);
      for (Document document : PrimaryLookupResponse.parseFrom(response).getDocumentsList()) {
        documents.put(document.getId(), document);
      }
    }
    return documents;
  }

  static PrimaryLookupResponse answerRequest(NodeServices node, PrimaryLookupRequest request) {
    if (node.metadata().getState().version() < request.getMinStateVersion()) {
      throw ConvoyException.shardUnavailable(
          "the primary has not received cluster state " + request.getMinStateVersion());
    }
    var response = PrimaryLookupResponse.newBuilder();
    PrimaryAccess.open(node.shards(), ShardId.fromKey(request.getKey()), request.getTerm())
        .runAndApply(
            (writer, _) -> {
              for (String id : request.getIdsList()) {
                StoredDocument document = writer.findDocument(id);
                if (document != null) {
                  response
                      .addDocumentsBuilder()
                      .setId(id)
                      .setSeqNo(document.seqNo())
                      .setPrimaryTerm(document.primaryTerm())
                      .setSource(ByteString.copyFrom(document.source()));
                }
              }
              return PrimaryAccess.NOTHING_PREPARED;
            });
    return response.build();
  }
}
