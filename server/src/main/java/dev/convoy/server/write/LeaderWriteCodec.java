package dev.convoy.server.write;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Parser;
import com.google.protobuf.UnsafeByteOperations;
import dev.convoy.model.CheckpointToken;
import dev.convoy.model.ClusterState;
import dev.convoy.model.ConvoyException;
import dev.convoy.model.ExternalVersion;
import dev.convoy.model.ShardId;
import dev.convoy.model.WriteItem;
import dev.convoy.model.WriteResult;
import dev.convoy.model.proto.IndexInfo;
import dev.convoy.model.proto.LeaderWriteRequest;
import dev.convoy.model.proto.LeaderWriteResponse;
import dev.convoy.protocol.controller.catalog.Aliases;
import dev.convoy.protocol.write.BulkItem;
import dev.convoy.protocol.write.ForwardedWrite;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** The payloads of {@code LEADER_WRITE}. */
public final class LeaderWriteCodec {
  private static final String ANY_NAME = "*";

  private LeaderWriteCodec() {}

  /** Every item must have passed the access check under {@code options}. */
  public static byte[] encodeRequest(
      ClusterState state, ForwardedWrite.Request forwarded, WriteOptions options) {
    LeaderWriteRequest.Builder request =
        LeaderWriteRequest.newBuilder()
            .setLeaderUuid(forwarded.leaderUuid())
            .setEpoch(forwarded.epoch())
            .setTimeoutMillis(options.timeout().toMillis())
            .setRefresh(options.refresh());
    if (options.forwardedCredential() != null) {
      request.setCredential(options.forwardedCredential());
    }
    Set<String> targets = new HashSet<>();
    for (BulkItem item : forwarded.items()) {
      WriteItem write = item.getWrite();
      LeaderWriteRequest.Item.Builder encoded =
          LeaderWriteRequest.Item.newBuilder()
              .setTarget(item.getTarget())
              .setIndexUuid(item.getIndexUuid())
              .setAllowsIncomplete(write.allowsIncomplete())
              .setType(write.type().name())
              .putAllDynamicTemplates(write.dynamicTemplates())
              .setIfSeqNo(write.ifSeqNo())
              .setIfPrimaryTerm(write.ifPrimaryTerm())
              .setSource(
                  UnsafeByteOperations.unsafeWrap(
                      write.buffer(), write.sourceOffset(), write.sourceLength()));
      ExternalVersion version = write.externalVersion();
      if (version != null) {
        encoded.setExternalVersion(version.value()).setAllowsEqualVersion(version.allowsEqual());
      }
      request.addItems(write.id() == null ? encoded : encoded.setId(write.id()));
      if (targets.add(item.getTarget())) {
        IndexInfo index = state.indicesByName().get(item.getTarget());
        String accessName = index == null ? item.getTarget() : ClusterState.getAccessName(index);
        if (options.permitsWrite(accessName, write.onlyAdds())) {
          request.addPermittedNames(accessName);
          if (index == null && !state.streams().containsKey(accessName)) {
            // The leader resolves an alias, possibly to a member that this cluster has yet to see.
            String member = Aliases.findWriteTarget(state, accessName);
            if (options.permitsWrite(ANY_NAME, false)) {
              request.addPermittedNames(ANY_NAME);
            } else if (member != null && options.permitsWrite(member, write.onlyAdds())) {
              request.addPermittedNames(member);
            }
          }
          if (!accessName.equals(item.getTarget())) {
            // A leader that has deleted the backing index checks that index's own name.
            request.addPermittedNames(item.getTarget());
          }
        }
      }
    }
    return request.build().toByteArray();
  }

  public static LeaderWriteRequest parseRequest(byte[] payload) {
    return parseMessage(LeaderWriteRequest.parser(), payload);
  }

  public static ForwardedWrite.Request decodeRequest(LeaderWriteRequest request) {
    List<BulkItem> items = new ArrayList<>(request.getItemsCount());
    for (LeaderWriteRequest.Item item : request.getItemsList()) {
      var write =
          new WriteItem(
                  WriteItem.Type.valueOf(item.getType()),
                  item.hasId() ? item.getId() : null,
                  item.getIfSeqNo(),
                  item.getIfPrimaryTerm(),
                  item.getSource().toByteArray(),
                  0,
                  item.getSource().size())
              .withDynamicTemplates(item.getDynamicTemplatesMap())
              .withExternalVersion(
                  item.hasExternalVersion()
                      ? new ExternalVersion(item.getExternalVersion(), item.getAllowsEqualVersion())
                      : null);
      items.add(
          new BulkItem(
              item.getTarget(),
              item.getIndexUuid(),
              item.getAllowsIncomplete() ? write.allowIncomplete() : write));
    }
    return new ForwardedWrite.Request(request.getLeaderUuid(), request.getEpoch(), items);
  }

  public static WriteOptions decodeOptions(LeaderWriteRequest request) {
    Set<String> names = Set.copyOf(request.getPermittedNamesList());
    return new WriteOptions(
        Duration.ofMillis(request.getTimeoutMillis()),
        request.getRefresh(),
        names.contains(ANY_NAME) ? _ -> true : names::contains,
        () -> {},
        null,
        true);
  }

  public static byte[] encodeResponse(List<BulkItem> items, CheckpointToken token) {
    LeaderWriteResponse.Builder response =
        LeaderWriteResponse.newBuilder().setCheckpoint(token.toString());
    for (BulkItem item : items) {
      LeaderWriteResponse.Result.Builder result = LeaderWriteResponse.Result.newBuilder();
      BulkItem.Destination destination = item.getDestination();
      if (destination != null) {
        result
            .setIndexName(destination.indexName())
            .setShard(destination.shardId().toKey())
            .setVoterCount(destination.voterCount());
      }
      response.addResults(
          switch (requireNonNull(item.getResult())) {
            case WriteResult.Success success ->
                result
                    .setOutcome(success.outcome().name())
                    .setEpoch(success.epoch())
                    .setTerm(success.term())
                    .setSeqNo(success.seqNo())
                    .setVersion(success.version());
            case WriteResult.Failure(ConvoyException error) ->
                result
                    .setErrorStatus(error.getStatus())
                    .setErrorType(error.getType())
                    .setErrorReason(error.getReason());
          });
    }
    return response.build().toByteArray();
  }

  /** Leaves {@code sentItems} unchanged, because their client may already have an answer. */
  public static ForwardedWrite.Answered decodeResponse(byte[] payload, List<BulkItem> sentItems) {
    List<BulkItem> items = BulkItem.copyWithoutResults(sentItems);
    LeaderWriteResponse response = parseMessage(LeaderWriteResponse.parser(), payload);
    for (int i = 0; i < items.size(); i++) {
      LeaderWriteResponse.Result result = response.getResults(i);
      items
          .get(i)
          .complete(
              result.getOutcome().isEmpty()
                  ? new WriteResult.Failure(
                      new ConvoyException(
                          result.getErrorStatus(), result.getErrorType(), result.getErrorReason()))
                  : new WriteResult.Success(
                      WriteResult.Outcome.valueOf(result.getOutcome()),
                      result.getEpoch(),
                      result.getTerm(),
                      result.getSeqNo(),
                      result.getVersion()),
              result.hasShard()
                  ? new BulkItem.Destination(
                      result.getIndexName(),
                      ShardId.fromKey(result.getShard()),
                      result.getVoterCount())
                  : null);
    }
    return new ForwardedWrite.Answered(items, CheckpointToken.parse(response.getCheckpoint()));
  }

  private static <T> T parseMessage(Parser<T> parser, byte[] payload) {
    try {
      return parser.parseFrom(payload);
    } catch (InvalidProtocolBufferException malformed) {
      throw new UncheckedIOException(malformed);
    }
  }
}
