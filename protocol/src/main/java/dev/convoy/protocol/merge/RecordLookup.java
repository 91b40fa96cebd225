package dev.convoy.protocol.merge;

import com.google.protobuf.ByteString;
import dev.convoy.model.ClusterState;
import dev.convoy.model.ConvoyException;
import dev.convoy.model.DocumentRouting;
import dev.convoy.model.Origin;
import dev.convoy.model.Sha256;
import dev.convoy.model.ShardId;
import dev.convoy.model.freeze.FrozenLogs;
import dev.convoy.model.merge.DocumentOrigins;
import dev.convoy.model.merge.DocumentRecord;
import dev.convoy.model.merge.Lifetime;
import dev.convoy.model.merge.MergeWriter;
import dev.convoy.model.merge.RecordSnapshot;
import dev.convoy.model.proto.IndexInfo;
import dev.convoy.model.proto.NodeInfo;
import dev.convoy.model.proto.RecordRequest;
import dev.convoy.model.proto.RecordResponse;
import dev.convoy.model.proto.ShardPlacement;
import java.io.IOException;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Reads records, and removes duplicates, on any primary of this cluster. Sources stay on that
 * primary: messages carry their hashes.
 */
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
            .setInitialEnd(end)
            .setFollowerEnd(host.getFollowerEnd(shardId))
            .build();
    if (request.getIdsCount() + request.getRemovalsCount() == 0
        || (request.hasKnownEnd() && request.getKnownEnd() == end)) {
      next.accept(ends);
    } else if (request.getReadsFrozenLog() && hasFrozenEnd(host.getState(), shardId, end)) {
      try (RecordSnapshot snapshot =
          host.openPrimary(shardId, request.getTerm()).acquireRecords()) {
        next.accept(addRecords(snapshot::findRecord, request, ends.toBuilder(), 0).build());
      }
    } else {
      new DisplacingStep<RecordResponse>(
              host,
              shardId,
              request.getTerm(),
              (writer, conflicts) -> planRequest(writer, request, ends.toBuilder(), conflicts))
          .runStep(next);
    }
  }

  /** Returns the address of the shard's primary, or an empty string. */
  public static String findPrimaryAddress(ClusterState state, ShardId shardId) {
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
      requestPages(
          host,
          address,
          entry
              .getValue()
              .setKey(placement.getKey())
              .setTerm(placement.getTerm())
              .setMinStateVersion(state.version())
              .build(),
          RecordResponse.newBuilder().setInitialEnd(Long.MAX_VALUE),
          response -> {
            responses.put(entry.getKey(), response);
            sendRemaining(host, requests, responses, next);
          });
      return;
    }
    next.accept(responses);
  }

  private static void requestPages(
      MergeHost host,
      String address,
      RecordRequest request,
      RecordResponse.Builder result,
      MergeHost.Callback<RecordResponse> next) {
    host.requestRecords(
        address,
        request,
        page -> {
          result
              .addAllDocuments(page.getDocumentsList())
              .setInitialEnd(Math.min(result.getInitialEnd(), page.getInitialEnd()))
              .setEnd(page.getEnd())
              .setFollowerEnd(page.getFollowerEnd());
          if (page.getRemainingRemovalCount() + page.getRemainingIdCount() == 0) {
            next.accept(result.build());
            return;
          }
          RecordRequest.Builder remainder =
              request.toBuilder()
                  .clearKnownEnd()
                  .clearRemovals()
                  .addAllRemovals(
                      getSuffix(request.getRemovalsList(), page.getRemainingRemovalCount()))
                  .clearIds()
                  .addAllIds(getSuffix(request.getIdsList(), page.getRemainingIdCount()));
          requestPages(host, address, remainder.build(), result, next);
        });
  }

  private static <T> List<T> getSuffix(List<T> list, int length) {
    return list.subList(list.size() - length, list.size());
  }

  private static RecordResponse planRequest(
      MergeWriter writer,
      RecordRequest request,
      RecordResponse.Builder response,
      List<@Nullable Conflict> conflicts) {
    long sourceBytes = 0;
    int removalCount = 0;
    var removedIds = new HashSet<String>();
    var reorderedIds = new HashSet<>(request.getReorderedIdsList());
    var nextOrigin = new Origin(writer.getBranch(), writer.getLineage().getEnd());
    while (removalCount < request.getRemovalsCount()) {
      DocumentRecord removal = DocumentRecord.fromMessage(request.getRemovals(removalCount));
      // An id has one removal per later copy, and each may cause the conflict.
      if (sourceBytes >= TailExport.PAGE_SOURCE_BYTES && !removedIds.contains(removal.id())) {
        break;
      }
      removalCount++;
      DocumentRecord current = writer.findRecord(removal.id());
      sourceBytes += current.source().size();
      if (current.isLive()
          && current.origins().base().equals(removal.origins().base())
          && current.origins().lifetime().replay().equals(removal.origins().lifetime().replay())) {
        if (reorderedIds.contains(current.id())) {
          if (removedIds.add(current.id())) {
            writer.putRecord(ForgottenBranches.repeatEvent(current, nextOrigin));
          }
          continue;
        }
        conflicts.add(findConflict(ShardId.fromKey(request.getKey()), current, removal.source()));
        if (removedIds.add(current.id())) {
          DocumentOrigins removed = current.origins().applyRemoval();
          Lifetime requested = removal.origins().lifetime();
          writer.putRecord(
              current.withOrigins(
                  removed.withLifetime(
                      removed
                          .lifetime()
                          .withSurvivor(requested.survivorUuid(), requested.survivorOrigin()))));
        }
      }
    }
    return addRecords(writer::findRecord, request, response, sourceBytes)
        .setEnd(writer.getLineage().getEnd())
        .setRemainingRemovalCount(request.getRemovalsCount() - removalCount)
        .build();
  }

  private static boolean hasFrozenEnd(ClusterState state, ShardId shardId, long end) {
    IndexInfo index = state.findIndex(shardId.indexUuid());
    return index != null
        && FrozenLogs.isFrozen(index)
        && FrozenLogs.getLogEnd(index, shardId.shard()).getEnd() == end;
  }

  /** {@code usedBytes} is the part of the page that other sources have taken. */
  private static RecordResponse.Builder addRecords(
      Function<String, DocumentRecord> findRecord,
      RecordRequest request,
      RecordResponse.Builder response,
      long usedBytes) {
    long sourceBytes = usedBytes;
    int idCount = 0;
    while (idCount < request.getIdsCount() && sourceBytes < TailExport.PAGE_SOURCE_BYTES) {
      DocumentRecord record = findRecord.apply(request.getIds(idCount++));
      sourceBytes += record.countSourceBytes();
      if (!record.origins().equals(DocumentOrigins.NONE)) {
        response.addDocuments(
            record.toMessage().toBuilder().setSource(hashSource(record)).clearOperations());
      }
    }
    return response.setRemainingIdCount(request.getIdsCount() - idCount);
  }

  /** A retry with the same source loses nothing, and a deleted event must leave no source. */
  private static @Nullable Conflict findConflict(
      ShardId shardId, DocumentRecord earlier, ByteString laterHash) {
    return laterHash.isEmpty() || laterHash.equals(hashSource(earlier))
        ? null
        : Conflict.create(
            shardId,
            earlier,
            earlier.origins(),
            "a later backing index holds another document with this id");
  }

  private static ByteString hashSource(DocumentRecord record) {
    return record.isLive()
        ? ByteString.copyFrom(Sha256.computeHash(record.source().toByteArray()))
        : ByteString.EMPTY;
  }
}
