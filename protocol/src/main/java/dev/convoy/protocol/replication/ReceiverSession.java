package dev.convoy.protocol.replication;

import dev.convoy.model.ByteReader;
import dev.convoy.model.ByteWriter;
import dev.convoy.model.ShardId;
import dev.convoy.model.format.Capability;
import dev.convoy.model.proto.StoredCommit;
import dev.convoy.protocol.controller.leadership.Completeness;
import dev.convoy.protocol.replication.log.LogSummary;
import dev.convoy.protocol.replication.message.FeedStart;
import dev.convoy.protocol.replication.message.SourceTarget;
import dev.convoy.protocol.replication.message.Wire;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** This node's subscriptions at one source node. The counterpart is {@link SourceSession}. */
final class ReceiverSession {
  /** After this time a shard without a majority stops occupying the window of the others. */
  private static final long MAX_CREDIT_DELAY_NANOS = Duration.ofSeconds(10).toNanos();

  private static final long MIN_RESTART_AGE_NANOS = Duration.ofSeconds(2).toNanos();

  private final NodeContext node;
  private final String address;
  private final boolean crossCluster;
  private final long id;
  private final long startNanos;
  private final Map<Long, Subscription> subscriptions = new LinkedHashMap<>();
  private final Map<Long, ShardId> damagedShardsByHandle = new HashMap<>();
  private final Set<Subscription> activeSubscriptions = new LinkedHashSet<>();
  private final Set<Subscription> frozenSubscriptions = new HashSet<>();
  private final Dormancy dormancy = new Dormancy();
  private final List<PulledBatch> uncommittedBatches = new ArrayList<>();
  private final ByteWriter output = new ByteWriter(64);
  private long sourceId;
  private long lastHandle;
  private long sentFrameCount;
  private long receivedFrameCount;
  private long unreportedBytes;
  private boolean isWindowRevoked;
  private long lastVouchNanos = CopyStatus.NEVER;
  private long sourceCompletionId = Completeness.INITIAL_COMPLETION_ID;

  private record PulledBatch(long handle, long end, int byteCount, long receivedNanos) {}

  ReceiverSession(NodeContext node, String address, boolean crossCluster) {
    this.node = node;
    this.address = address;
    this.crossCluster = crossCluster;
    this.id = node.allocateSessionId();
    this.startNanos = node.host.getNanoTime();
    // The first frame starts with the key of this cluster's retention leases.
    output.writeString(node.state.cluster().getUuid());
  }

  /** Returns the handle. Handles are not reused, so late messages of a closed one are ignored. */
  long subscribe(Subscription subscription, ShardId shardId, SourceTarget target, LogSummary log) {
    subscriptions.put(++lastHandle, subscription);
    activeSubscriptions.add(subscription);
    if (log.lostLog() != null) {
      damagedShardsByHandle.put(lastHandle, shardId);
    }
    Wire.writeTag(output, Wire.ReceiverMessage.SUBSCRIBE, lastHandle);
    output.writeShardId(shardId);
    Wire.writeEnum(output, target.mode());
    output.writeVarLong(
        target.mode() == Wire.Mode.FOLLOWER ? node.state.cluster().getEpoch() : target.term());
    log.write(output);
    return lastHandle;
  }

  /** The message precedes every later DURABLE and PROBE, which is what fences an old primary. */
  void unsubscribe(long handle) {
    activeSubscriptions.remove(subscriptions.remove(handle));
    damagedShardsByHandle.remove(handle);
    dormancy.reset();
    Wire.writeTag(output, Wire.ReceiverMessage.UNSUBSCRIBE, handle);
  }

  /** {@code isFrozen} tells that the subscription has started, and needs no further message. */
  void deactivate(Subscription subscription, boolean isFrozen) {
    activeSubscriptions.remove(subscription);
    if (isFrozen) {
      frozenSubscriptions.add(subscription);
    }
  }

  void activate(Subscription subscription) {
    activeSubscriptions.add(subscription);
    frozenSubscriptions.remove(subscription);
  }

  void reportProgress(long handle, long committedEnd) {
    Wire.writeTag(output, Wire.ReceiverMessage.PROGRESS, handle);
    output.writeVarLong(committedEnd);
  }

  void sendProbe(long nowNanos) {
    uncommittedBatches.removeIf(batch -> tryReleaseCredit(batch, nowNanos));
    boolean mayPause =
        frozenSubscriptions.size() == subscriptions.size()
            && Capability.DORMANT_SESSIONS.isActive(node.state.cluster());
    if (!mayPause) {
      dormancy.reset();
    } else if (!dormancy.isProbeDue(nowNanos)) {
      return;
    }
    Wire.writeTag(output, Wire.ReceiverMessage.PROBE, mayPause ? Wire.DORMANT_PROBE_HANDLE : 0);
    output.writeLong(nowNanos);
    output.writeLong(lastVouchNanos);
  }

  void resumeProbes() {
    dormancy.reset();
  }

  /** The leader may have lost records, so each follower compares its log again. */
  void onBaseIncarnationChanged() {
    if (crossCluster) {
      restart();
    }
  }

  /** A young session is kept, because frames of its predecessor may still be in flight. */
  void onFrameLost() {
    if (node.host.getNanoTime() - startNanos > MIN_RESTART_AGE_NANOS) {
      restart();
    }
  }

  boolean isUnused() {
    return subscriptions.isEmpty();
  }

  void flush() {
    if (output.length() == 0) {
      return;
    }
    if (node.host.isDiskFull() != isWindowRevoked) {
      isWindowRevoked = !isWindowRevoked;
      int windowBytes = node.settings.sessionWindowBytes();
      grantCredit(isWindowRevoked ? -windowBytes : windowBytes);
    }
    if (unreportedBytes > 0 && !node.host.isCongested()) {
      grantCredit(unreportedBytes);
      unreportedBytes = 0;
    }
    var header = new Wire.Header(Wire.FrameType.FROM_RECEIVER, id, sourceId, sentFrameCount++);
    node.host.send(address, crossCluster, header.buildFrame(output));
  }

  void onFrame(Wire.Header header, ByteReader input) {
    if (header.receiverId() != id) {
      return;
    }
    if (header.type() == Wire.FrameType.RESET
        || header.frameNumber() > receivedFrameCount
        || (sourceId != 0 && header.sourceId() != sourceId)) {
      restart();
    } else if (header.frameNumber() == receivedFrameCount) {
      sourceId = header.sourceId();
      int logLength = node.logWriter.getFrameLength();
      while (input.remaining() > 0) {
        readMessage(input);
      }
      // Counted last: after a malformed frame, the next one restarts the session.
      receivedFrameCount++;
      if (!crossCluster && node.logWriter.getFrameLength() > logLength) {
        node.logWriter.runWhenDurable(() -> acknowledge(header.frameNumber()));
      }
    }
  }

  /**
   * A follower primary keeps records in memory, and copies them into every checkpoint, until its
   * backups have them. So it pulls no faster than it commits.
   */
  private boolean tryReleaseCredit(PulledBatch batch, long nowNanos) {
    Subscription subscription = subscriptions.get(batch.handle);
    if (subscription != null
        && subscription.getCommittedEnd() < batch.end
        && nowNanos - batch.receivedNanos < MAX_CREDIT_DELAY_NANOS) {
      return false;
    }
    unreportedBytes += batch.byteCount;
    return true;
  }

  /** Negative credit stops the records of all feeds. Votes and freshness continue to flow. */
  private void grantCredit(long byteCount) {
    Wire.writeTag(output, Wire.ReceiverMessage.CONSUMED, 0);
    output.writeVarLong(byteCount);
  }

  private void acknowledge(long frameNumber) {
    Wire.writeTag(output, Wire.ReceiverMessage.DURABLE, 0);
    output.writeVarLong(frameNumber);
  }

  private void restart() {
    node.receiverSessions.remove(address);
    List.copyOf(subscriptions.values()).forEach(Subscription::onSessionEnded);
  }

  private void readMessage(ByteReader input) {
    long tag = input.readVarLong();
    Subscription subscription = subscriptions.get(Wire.decodeHandle(tag));
    if (subscription == null) {
      handleMessage(tag, null, input);
    } else {
      subscription.handleEvent(() -> handleMessage(tag, subscription, input));
    }
  }

  private void handleMessage(long tag, @Nullable Subscription subscription, ByteReader input) {
    switch (Wire.decodeType(tag, Wire.SOURCE_MESSAGES)) {
      case START -> {
        FeedStart start = FeedStart.read(input);
        if (subscription != null) {
          subscription.onStart(start);
          limitLoss(Wire.decodeHandle(tag), start.catchUpEnd());
        }
      }
      case APPEND -> {
        int operationCount = input.readVarInt();
        byte[] records = input.readByteArray();
        long committedOffset = input.readZigZag();
        if (subscription != null) {
          subscription.onAppend(operationCount, records, committedOffset);
        }
        if (subscription != null && crossCluster) {
          uncommittedBatches.add(
              new PulledBatch(
                  Wire.decodeHandle(tag),
                  subscription.getLogEnd(),
                  records.length,
                  node.host.getNanoTime()));
        } else {
          unreportedBytes += records.length;
        }
      }
      case COMMIT -> {
        long committedOffset = input.readZigZag();
        if (subscription != null) {
          subscription.onCommit(committedOffset);
        }
      }
      case REFUSE -> {
        int code = input.readByte();
        Wire.Refusal refusal =
            code == Wire.HISTORY_GONE_WITH_END
                ? Wire.Refusal.HISTORY_GONE
                : Wire.findConstant(code, List.of(Wire.Refusal.values()));
        StoredCommit commit = Wire.readCommit(input);
        if (code == Wire.HISTORY_GONE_WITH_END) {
          limitLoss(Wire.decodeHandle(tag), input.readVarLong());
        }
        if (subscription != null) {
          subscription.onRefusal(refusal, commit);
        }
      }
      case COVERAGE -> {
        Wire.Coverage coverage = Wire.readEnum(input, Wire.Coverage.values());
        if (subscription != null) {
          subscription.onCoverage(coverage);
        }
      }
      case CONFIRM -> {
        long number = input.readVarLong();
        Wire.writeTag(output, Wire.ReceiverMessage.CONFIRMED, 0);
        output.writeVarLong(number);
      }
      case VOUCH -> {
        long freshAtNanos = input.readLong();
        lastVouchNanos = input.readLong();
        dormancy.onVouch(freshAtNanos);
        if (acceptsVouch()) {
          for (Subscription covered : activeSubscriptions) {
            covered.onVouch(freshAtNanos);
          }
          node.activity.onVouch(this, freshAtNanos);
        }
      }
      case COMPLETION -> sourceCompletionId = input.readLong();
    }
  }

  /**
   * Reads combine a copy's freshness with the completeness in this node's state. A source with
   * another completion id may have been restored since, and then lacks writes that the state
   * covers.
   */
  private boolean acceptsVouch() {
    return Completeness.mayLackWrites(node.state.cluster())
        || sourceCompletionId == Completeness.getCompletionId(node.state.cluster());
  }

  /** Has no effect unless the subscription is open and belongs to a damaged voter or learner. */
  private void limitLoss(long handle, long primaryEnd) {
    ShardId shardId = damagedShardsByHandle.get(handle);
    Subscription subscription = subscriptions.get(handle);
    if (shardId != null && subscription != null) {
      node.damagedShards.limitLoss(shardId, subscription.getTarget().term(), primaryEnd);
    }
  }
}
