package dev.convoy.server.packing;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.convoy.index.document.Operation;
import dev.convoy.index.document.OperationHeader;
import dev.convoy.index.document.RecordDecoder;
import dev.convoy.index.document.RecordEncoder;
import dev.convoy.model.ByteReader;
import dev.convoy.model.ByteWriter;
import dev.convoy.model.CorruptDataException;
import dev.convoy.model.FollowScope;
import dev.convoy.model.RecordBatch;
import dev.convoy.model.RecordCursor;
import dev.convoy.model.RequestId;
import dev.convoy.model.ShardId;
import dev.convoy.model.proto.IndexInfo;
import dev.convoy.protocol.replication.message.Sender;
import dev.convoy.protocol.replication.message.SourceFrame;
import dev.convoy.server.monitor.MonitorRegistry;
import dev.convoy.transport.Action;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class FramePackingTest {
  private static final IndexInfo INDEX =
      IndexInfo.newBuilder().setMappingJson("{\"dynamic\":false}").build();

  private final Random random = new Random(1);
  private final RecordDecoder decoder = new RecordDecoder();
  private final RecordEncoder encoder = new RecordEncoder(decoder);
  private final Queue<Message> network = new ArrayDeque<>();
  private final Queue<Runnable> packingTasks = new ArrayDeque<>();
  private final FramePacking leader = createNode();
  private final FramePacking primary = createNode();
  private FramePacking backup = createNode();
  private final List<RecordBatch> log = new ArrayList<>();
  private long followSessionId;
  private long backupSessionId;
  private boolean lacksCpuTime;
  private long nowNanos;

  private record Message(Action action, byte[] payload) {}

  @Test
  void backupGetsTheLeadersBlocksHoweverItsFramesCombineThem() {
    Queue<RecordBatch> unsent = new ArrayDeque<>();
    long recordBytes = 0;
    long relayedBytes = 0;
    for (int round = 0; round < 100; round++) {
      for (int count = random.nextInt(3); count > 0; count--) {
        unsent.addAll(followBatches(4));
      }
      while (!unsent.isEmpty()) {
        List<RecordBatch> batches =
            Stream.generate(unsent::remove).limit(random.nextInt(unsent.size()) + 1).toList();
        recordBytes += batches.stream().mapToInt(batch -> batch.bytes().length).sum();
        Message message = relayBatches(batches);
        assertThat(message.action).isEqualTo(Action.REPLICATE_PACKED);
        relayedBytes += message.payload.length;
      }
      advanceTime(Duration.ofSeconds(round % 30 == 0 ? 50 : 1));
    }

    assertThat(relayedBytes).isLessThan(recordBytes / 2);
  }

  @Test
  void restartedBackupGetsRecordsUntilTheLeaderBeginsAnotherPacker() {
    for (int count = 0; count < InboundChannel.RETAINED_BLOCK_COUNT; count++) {
      relayBatches(followBatches(2));
    }
    backup = createNode();
    backupSessionId++;

    assertThat(relayBatches(followBatches(2)).action).isEqualTo(Action.REPLICATE);
    advanceTime(Duration.ofSeconds(21));
    assertThat(relayBatches(followBatches(2)).action).isEqualTo(Action.REPLICATE_PACKED);
  }

  @Test
  void nodeThatNeedsLittleOfEachBlockGetsRecords() {
    for (int count = 0; count < 30; count++) {
      relayBatches(followBatches(20).subList(0, 1));
    }

    assertThat(relayBatches(followBatches(20).subList(0, 1)).action).isEqualTo(Action.REPLICATE);
  }

  @Test
  void frameAfterALostOneFailsUntilTheNextSession() {
    followBatches(2);
    packForFollower(createFrame(followSessionId, createBatches(2)));
    Message next = packForFollower(createFrame(followSessionId, createBatches(2)));

    assertThatThrownBy(() -> receiveFrame(primary, next)).isInstanceOf(CorruptDataException.class);
    followSessionId++;
    relayBatches(followBatches(2));
  }

  @Test
  void receiverAboveItsHeapLimitPausesItsSource() {
    backup = createNode(0);
    relayBatches(followBatches(2));
    assertThat(network.remove().action).isEqualTo(Action.PAUSE_PACKING);

    primary.pausePacking("backup", nowNanos);
    assertThat(relayBatches(followBatches(2)).action).isEqualTo(Action.REPLICATE);
    advanceTime(Duration.ofMinutes(6));
    assertThat(relayBatches(followBatches(2)).action).isEqualTo(Action.REPLICATE_PACKED);
  }

  @Test
  void leaderAboveItsHeapLimitSendsRecords() {
    FramePacking limitedLeader = createNode(0);
    for (int count = 0; count < 2; count++) {
      limitedLeader.sendToFollower(
          "primary", createFrame(followSessionId, createBatches(2)), nowNanos);
      packingTasks.remove().run();
    }

    assertThat(network).map(Message::action).containsExactly(Action.FOLLOW_PACKED, Action.FOLLOW);
  }

  @Test
  void damagedFrameIsNeverDelivered() {
    SourceFrame frame = createFrame(followSessionId, createBatches(2));
    byte[] packed = packForFollower(frame).payload;
    int failureCount = 0;
    for (int offset = 0; offset < packed.length; offset++) {
      byte[] damaged = packed.clone();
      damaged[offset] ^= (byte) (1 << random.nextInt(Byte.SIZE));
      try {
        assertThat(receiveFrame(createNode(), new Message(Action.FOLLOW_PACKED, damaged)))
            .isEqualTo(frame.bytes());
      } catch (CorruptDataException expected) {
        failureCount++;
      }
    }

    assertThat(failureCount).isGreaterThan(packed.length * 9 / 10);
  }

  @Test
  void frameWithoutRecordsDoesNotOvertakeOneThatIsBeingPacked() {
    leader.sendToFollower("primary", createFrame(followSessionId, createBatches(2)), nowNanos);
    leader.sendToFollower("primary", createFrame(followSessionId, List.of()), nowNanos);
    packingTasks.forEach(Runnable::run);

    assertThat(network).map(Message::action).containsExactly(Action.FOLLOW_PACKED, Action.FOLLOW);
  }

  @Test
  void frameThatHasWaitedForThePackerIsSentUnpackedAndTheChannelContinues() {
    followBatches(2);
    SourceFrame late = createFrame(followSessionId, createBatches(2));
    leader.sendToFollower("primary", late, nowNanos);
    advanceTime(FramePacking.MAX_QUEUE_DELAY.plusNanos(1));
    packingTasks.remove().run();

    Message message = network.remove();
    assertThat(message.action).isEqualTo(Action.FOLLOW);
    assertThat(message.payload).isEqualTo(late.bytes());
    relayBatches(followBatches(2));
  }

  @Test
  void saturatedNodeSendsFramesUnpackedAndTheChannelContinues() {
    followBatches(2);
    lacksCpuTime = true;
    SourceFrame frame = createFrame(followSessionId, createBatches(2));
    leader.sendToFollower("primary", frame, nowNanos);

    assertThat(packingTasks).isEmpty();
    assertThat(network.remove().payload).isEqualTo(frame.bytes());
    lacksCpuTime = false;
    relayBatches(followBatches(2));
  }

  @Test
  void followersThatPullInTurnShareTheBlocksAndRelayThem() {
    List<Follower> followers = List.of(new Follower("east"), new Follower("west"));
    for (int round = 0; round < 300; round++) {
      for (Follower follower : followers) {
        appendRecords(2 + random.nextInt(3));
        follower.pullRecords();
        advanceTime(Duration.ofMillis(50));
      }
    }

    long logBytes = log.stream().mapToLong(record -> record.bytes().length).sum();
    assertThat(followers.getLast().blockIds)
        .hasSizeGreaterThan(590)
        .isSubsetOf(
            Stream.concat(
                    followers.getFirst().blockIds.stream(),
                    Stream.of(followers.getLast().blockIds.getLast()))
                .toList());
    assertThat(followers)
        .allMatch(
            follower ->
                follower.pulledBytes < logBytes / 2 && follower.relayedBytes < logBytes / 2);
  }

  @Test
  void followersRestoreEveryFrameHoweverTheyLag() {
    List<Follower> followers = Stream.of("a", "b", "c").map(Follower::new).toList();
    for (int step = 0; step < 1500; step++) {
      appendRecords(1 + random.nextInt(3));
      // One of them pauses for a while, and then catches up.
      followers.get(random.nextInt(step / 100 % 3 == 1 ? 2 : 3)).pullRecords();
      advanceTime(Duration.ofMillis(random.nextInt(400)));
    }

    assertThat(followers.getFirst().blockIds).containsAnyElementsOf(followers.getLast().blockIds);
  }

  private void appendRecords(int count) {
    log.addAll(createBatches(count));
  }

  /** A follower's primary and its backup. */
  private final class Follower {
    final List<Block.Id> blockIds = new ArrayList<>();
    long pulledBytes;
    long relayedBytes;
    private final String address;
    private final FramePacking primaryNode = createNode();
    private final FramePacking backupNode = createNode();
    private int pulledCount;

    Follower(String address) {
      this.address = address;
    }

    void pullRecords() {
      int end = Math.min(log.size(), pulledCount + 20);
      SourceFrame frame =
          createFrame(1, List.of(RecordBatch.concatenate(log.subList(pulledCount, end))));
      pulledCount = end;
      leader.sendToFollower(address, frame, nowNanos);
      Stream.generate(packingTasks::poll).takeWhile(Objects::nonNull).forEach(Runnable::run);
      Message pulled = network.remove();
      assertThat(receiveFrame(primaryNode, pulled)).isEqualTo(frame.bytes());
      pulledBytes += pulled.payload.length;
      if (pulled.action == Action.FOLLOW_PACKED) {
        var input = new ByteReader(pulled.payload);
        input.readVarLong();
        Stream.generate(() -> Block.readFrom(input).id())
            .limit(input.readCount())
            .forEach(blockIds::add);
      }

      primaryNode.sendInCluster("backup", frame);
      Message relayed = network.remove();
      assertThat(receiveFrame(backupNode, relayed)).isEqualTo(frame.bytes());
      relayedBytes += relayed.payload.length;
    }
  }

  private List<RecordBatch> followBatches(int count) {
    List<RecordBatch> batches = createBatches(count);
    SourceFrame frame = createFrame(followSessionId, batches);
    Message message = packForFollower(frame);
    assertThat(message.action).isEqualTo(Action.FOLLOW_PACKED);
    assertThat(receiveFrame(primary, message)).isEqualTo(frame.bytes());
    return batches;
  }

  private Message packForFollower(SourceFrame frame) {
    leader.sendToFollower("primary", frame, nowNanos);
    packingTasks.remove().run();
    return network.remove();
  }

  private Message relayBatches(List<RecordBatch> batches) {
    SourceFrame frame = createFrame(backupSessionId, batches);
    primary.sendInCluster("backup", frame);
    Message message = network.remove();
    assertThat(receiveFrame(backup, message)).isEqualTo(frame.bytes());
    return message;
  }

  private byte[] receiveFrame(FramePacking node, Message message) {
    var sender =
        new Sender("source", "source", message.action.isCrossCluster(), FollowScope.UNLIMITED);
    return message.action == Action.REPLICATE || message.action == Action.FOLLOW
        ? message.payload
        : node.unpackFrame(sender, message.payload, nowNanos);
  }

  private void advanceTime(Duration duration) {
    nowNanos += duration.toNanos();
    List.of(leader, primary, backup).forEach(node -> node.removeIdleChannels(nowNanos));
  }

  private FramePacking createNode() {
    return createNode(Long.MAX_VALUE);
  }

  private FramePacking createNode(long maxHeapBytes) {
    return new FramePacking(
        (_, action, payload) -> network.add(new Message(action, payload)),
        packingTasks::add,
        _ -> decoder,
        maxHeapBytes,
        () -> nowNanos,
        () -> lacksCpuTime,
        new MonitorRegistry("test", "test").getWriteStages());
  }

  private List<RecordBatch> createBatches(int count) {
    return Stream.generate(this::createRecord).limit(count).toList();
  }

  private RecordBatch createRecord() {
    int operationCount = 100;
    long firstSeqNo = decoder.getLineage().getEnd();
    var body = new ByteWriter(1024);
    for (int index = 0; index < operationCount; index++) {
      byte[] source =
          "{\"device\":%d,\"level\":%d}"
              .formatted(1_000_000_007L * random.nextInt(10, 30), random.nextInt(10, 20))
              .getBytes(UTF_8);
      encoder.encodeOperation(
          firstSeqNo + index,
          new OperationHeader(Operation.Kind.INDEX, null, 1, Operation.NO_SEQ_NO, null),
          encoder.parseSource(source, 0, source.length, encoder.updateMapping(INDEX), INDEX),
          new byte[0],
          body);
    }
    RecordBatch record =
        RecordBatch.ofRecord(firstSeqNo, operationCount, 1, 1, new RequestId(1, firstSeqNo), body);
    RecordCursor cursor = record.openCursor();
    cursor.next();
    decoder.scanRecord(cursor, _ -> {});
    return record;
  }

  private static SourceFrame createFrame(long sessionId, List<RecordBatch> batches) {
    var bytes = new ByteWriter(1024);
    List<SourceFrame.Span> spans = new ArrayList<>();
    for (RecordBatch batch : batches) {
      int length = batch.bytes().length;
      bytes.writeByteArray(batch.bytes());
      spans.add(
          new SourceFrame.Span(
              new ShardId(1, 0), batch.firstSeqNo(), bytes.length() - length, length));
    }
    bytes.writeString("other messages");
    return new SourceFrame(sessionId, bytes.toByteArray(), spans);
  }
}
