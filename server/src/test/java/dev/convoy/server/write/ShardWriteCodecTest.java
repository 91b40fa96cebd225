package dev.convoy.server.write;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.model.Branch;
import dev.convoy.model.ConvoyException;
import dev.convoy.model.CorruptDataException;
import dev.convoy.model.RequestId;
import dev.convoy.model.ShardId;
import dev.convoy.model.WriteItem;
import dev.convoy.model.WriteResult;
import dev.convoy.model.WriteResult.Outcome;
import dev.convoy.model.WriteResult.Success;
import dev.convoy.protocol.request.ClockTime;
import dev.convoy.protocol.request.LeaseGrant;
import dev.convoy.protocol.write.ShardWrite;
import dev.convoy.protocol.write.ShardWriteResponse;
import dev.convoy.server.Mutations;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class ShardWriteCodecTest {
  private static final ClockTime TIME = new ClockTime(-7, -9);
  private static final byte[] BODY = "..{\"a\":1}{}".getBytes(UTF_8);
  private static final List<ShardWrite> WRITES =
      List.of(
          new ShardWrite(
              new ShardId(-1, 2),
              3,
              new RequestId(4, 5),
              ShardWrite.FIRST_ATTEMPT,
              List.of(
                  new WriteItem(WriteItem.Type.CREATE, null, -1, -1, BODY, 2, 7),
                  new WriteItem(WriteItem.Type.CREATE, "00ff", -1, -1, BODY, 2, 7)
                      .toIdCheck(WriteItem.ANY_TIMESTAMP),
                  new WriteItem(WriteItem.Type.CREATE, "a", -1, -1, BODY, 2, 7).toIdCheck(-5),
                  new WriteItem(WriteItem.Type.DELETE, "é", 0, 1, BODY, 0, 0).allowIncomplete())),
          new ShardWrite(
              new ShardId(6, 0),
              1,
              new RequestId(4, 5),
              900,
              List.of(new WriteItem(WriteItem.Type.UPDATE, "k", -1, -1, BODY, 9, 2))));
  private static final WriteResult FAILURE =
      new WriteResult.Failure(ConvoyException.illegalArgument("bad"));
  private static final List<ShardWriteResponse> RESPONSES =
      List.of(
          new ShardWriteResponse.Committed(
              List.of(
                  new Success(Outcome.CREATED, 1, 2, 70, 1),
                  FAILURE,
                  FAILURE,
                  new Success(Outcome.CREATED, 1, 2, 71, 1),
                  new Success(Outcome.NOOP, 1, 1, 3, 9),
                  new Success(Outcome.NOT_FOUND, 1, 2, -1, 1)),
              72,
              null),
          createCommit(new Branch(1, 1L << 50)),
          createCommit(new Branch(1, 1L << 50)),
          createCommit(new Branch(1L << 33, 1L << 51)),
          new ShardWriteResponse.Retry(true),
          new ShardWriteResponse.Failed(ConvoyException.overloaded("busy")));

  @Test
  void onlyARequestWithACheckRoundHasVersion3() {
    var write =
        new ShardWrite(new ShardId(6, 0), 1, new RequestId(4, 5), 900, 300, null, List.of());
    byte[] payload = ShardWriteCodec.encodeRequest(List.of(write));

    assertThat(ShardWriteCodec.decodeRequest(payload)).containsExactly(write);
    assertThat(payload[0]).isEqualTo((byte) 3);
    assertThat(ShardWriteCodec.encodeRequest(WRITES)[0]).isEqualTo((byte) 2);
  }

  @Test
  void sharedChecksAreSentAndDecodedOnce() {
    List<WriteItem> checks = WRITES.getFirst().items().subList(1, 3);
    List<ShardWrite> writes =
        LongStream.range(0, 3)
            .mapToObj(
                uuid -> new ShardWrite(new ShardId(uuid, 0), 1, new RequestId(4, 5), -1, checks))
            .toList();

    List<ShardWrite> decoded = ShardWriteCodec.decodeRequest(ShardWriteCodec.encodeRequest(writes));

    assertThat(decoded)
        .usingRecursiveComparison()
        .ignoringFields("items.buffer", "items.sourceOffset")
        .isEqualTo(writes);
    assertThat(decoded.getLast().items()).isSameAs(decoded.getFirst().items());
  }

  @Test
  void decodesItsOwnRequest() {
    List<ShardWrite> decoded = ShardWriteCodec.decodeRequest(ShardWriteCodec.encodeRequest(WRITES));
    assertThat(decoded)
        .usingRecursiveComparison()
        .ignoringFields("items.buffer", "items.sourceOffset")
        .isEqualTo(WRITES);
    assertThat(decoded)
        .flatMap(ShardWrite::items)
        .filteredOn(item -> !item.isSourceOmitted())
        .map(item -> new String(item.buffer(), item.sourceOffset(), item.sourceLength(), UTF_8))
        .containsExactly("{\"a\":1}", "", "{}");
  }

  @Test
  void decodesItsOwnResponses() {
    List<ClockTime> readings = new ArrayList<>();
    byte[] payload = ShardWriteCodec.encodeResponses(RESPONSES, TIME);

    assertThat(ShardWriteCodec.decodeResponses(payload, readings::add))
        .usingRecursiveComparison()
        .isEqualTo(RESPONSES);
    assertThat(readings).containsExactly(TIME);
  }

  @Test
  void leaseReachesEveryWriteWithoutANewVersion() {
    byte[] payload =
        ShardWriteCodec.encodeRequest(
            WRITES.stream().map(write -> write.withLease(new LeaseGrant(3, TIME))).toList());

    assertThat(ShardWriteCodec.decodeRequest(payload))
        .map(ShardWrite::lease)
        .containsOnly(new LeaseGrant(3, TIME));
    assertThat(payload[0]).isEqualTo((byte) 2);
  }

  @Test
  void reportsDamageOnlyAsCorruptData() {
    assertThat(countRefusals(ShardWriteCodec.encodeRequest(WRITES), ShardWriteCodec::decodeRequest))
        .isPositive();
    assertThat(
            countRefusals(
                ShardWriteCodec.encodeResponses(RESPONSES, TIME),
                payload -> ShardWriteCodec.decodeResponses(payload, _ -> {})))
        .isPositive();
  }

  private static int countRefusals(byte[] payload, Consumer<byte[]> decoder) {
    var random = new Random(1);
    int refusalCount = 0;
    for (int i = 0; i < 20_000; i++) {
      try {
        decoder.accept(Mutations.mutateBytes(random, payload));
      } catch (CorruptDataException refusal) {
        refusalCount++;
      }
    }
    return refusalCount;
  }

  private static ShardWriteResponse createCommit(Branch branch) {
    return new ShardWriteResponse.Committed(
        List.of(
            new Success(Outcome.CREATED, branch.epoch(), branch.incarnation(), 4, 1),
            new Success(Outcome.NOOP, 1, 2, 0, 1)),
        5,
        branch);
  }
}
