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
import dev.convoy.model.proto.LeaderWriteRequest;
import dev.convoy.model.proto.LeaderWriteResponse;
import dev.convoy.protocol.request.ClockTime;
import dev.convoy.protocol.request.LeaseGrant;
import dev.convoy.protocol.write.BulkItem;
import dev.convoy.protocol.write.ForwardedWrite;
import dev.convoy.protocol.write.TargetRequirement;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/** The payloads of {@code LEADER_WRITE}. */
public final class LeaderWriteCodec {
  private LeaderWriteCodec() {}

  /** Every item must have passed the access check under {@code options}. */
  public static byte[] encodeRequest(
      ClusterState state,
      ForwardedWrite.Request forwarded,
      LeaseGrant lease,
      WriteOptions options) {
    LeaderWriteRequest.Builder request =
        LeaderWriteRequest.newBuilder()
            .setLeaderUuid(forwarded.leaderUuid())
            .setEpoch(forwarded.epoch())
            .setLease(lease.toProto())
            .setTimeoutMillis(options.timeout().toMillis())
            .setRefresh(options.refresh());
    if (options.forwardedCredential() != null) {
      request.setCredential(options.forwardedCredential());
    }
    ForwardedGrants.encode(state, forwarded.items(), options, request);
    for (BulkItem item : forwarded.items()) {
      WriteItem write = item.getWrite();
      LeaderWriteRequest.Item.Builder encoded =
          LeaderWriteRequest.Item.newBuilder()
              .setTarget(item.getTarget())
              .setIndexUuid(item.getIndexUuid())
              .setIsAliasMember(item.isAliasMember())
              .setRequiresAlias(item.hasRequirement(TargetRequirement.ALIAS))
              .setRequiresDataStream(item.hasRequirement(TargetRequirement.DATA_STREAM))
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
      var decoded =
          new BulkItem(
              item.getTarget(),
              item.getIndexUuid(),
              item.getAllowsIncomplete() ? write.allowIncomplete() : write);
      if (item.getIsAliasMember()) {
        decoded.resolveAlias(item.getTarget());
      } else if (item.getRequiresAlias() || item.getRequiresDataStream()) {
        decoded.setRequirements(
            Map.of(
                TargetRequirement.ALIAS, item.getRequiresAlias(),
                TargetRequirement.DATA_STREAM, item.getRequiresDataStream()));
      }
      items.add(decoded);
    }
    return new ForwardedWrite.Request(request.getLeaderUuid(), request.getEpoch(), items);
  }

  public static WriteOptions decodeOptions(LeaderWriteRequest request) {
    return new WriteOptions(
        Duration.ofMillis(request.getTimeoutMillis()),
        request.getRefresh(),
        ForwardedGrants.decode(request),
        () -> {},
        null,
        !request.hasPatterns());
  }

  public static byte[] encodeResponse(
      List<BulkItem> items, CheckpointToken token, ClockTime clockReading) {
    LeaderWriteResponse.Builder response =
        LeaderWriteResponse.newBuilder()
            .setCheckpoint(token.toString())
            .setClock(clockReading.toProto());
    for (BulkItem item : items) {
      LeaderWriteResponse.Result.Builder result = LeaderWriteResponse.Result.newBuilder();
      if (item.isAliasMember()) {
        result.setAliasMember(item.getTarget());
      }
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
  public static ForwardedWrite.Answered decodeResponse(
      byte[] payload, List<BulkItem> sentItems, Consumer<ClockTime> onClockReading) {
    List<BulkItem> items = BulkItem.copyWithoutResults(sentItems);
    LeaderWriteResponse response = parseMessage(LeaderWriteResponse.parser(), payload);
    if (response.hasClock()) {
      onClockReading.accept(ClockTime.fromProto(response.getClock()));
    }
    for (int i = 0; i < items.size(); i++) {
      LeaderWriteResponse.Result result = response.getResults(i);
      if (!result.getAliasMember().isEmpty()) {
        items.get(i).resolveAlias(result.getAliasMember());
      }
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
