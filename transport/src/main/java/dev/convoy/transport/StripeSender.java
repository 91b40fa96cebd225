package dev.convoy.transport;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * Spreads the messages of one connection over as many connections, or lanes, as their rate needs.
 * {@link StripeReceiver} restores the order.
 *
 * <p>Loss-based congestion control limits each connection to a rate that depends on the round trip
 * and the loss rate. A lane therefore has at most TCP's initial window in flight until all lanes
 * are in use. The receiver acknowledges each fragment, so a stalled lane gets no further ones.
 *
 * <p>Any thread may call {@link #sendMessage}. Everything else runs on the lanes' event loop.
 */
final class StripeSender {
  /** A smaller fragment takes the first lane and is not acknowledged. */
  static final int MIN_ACKNOWLEDGED_BYTES = 2048;

  static final int MAX_LANE_COUNT = 64;

  /** With its framing and TLS record, this fits ten packets at an MTU of 1,500. */
  private static final int MAX_FRAGMENT_BYTES = 14_000;

  private static final long MAX_PENDING_BYTES = 64 << 20;
  private static final long IDLE_LANE_TICKS = Connection.convertToTicks(Duration.ofSeconds(20));

  private final OutboundConnection firstConnection;
  private final List<Lane> lanes = new ArrayList<>();
  private final Queue<Frame> unsentFragments = new ArrayDeque<>();

  /** The size of the fragments that are unsent or await an acknowledgement. */
  private final AtomicLong pendingBytes = new AtomicLong();

  private long fragmentCount;
  private boolean mayOpenLanes = true;

  private static final class Lane {
    final OutboundConnection connection;
    long unacknowledgedBytes;
    int idleTicks;

    Lane(OutboundConnection connection) {
      this.connection = connection;
    }
  }

  StripeSender(OutboundConnection firstConnection) {
    this.firstConnection = firstConnection;
    lanes.add(new Lane(firstConnection));
  }

  void sendMessage(Action action, byte[] payload) {
    if (pendingBytes.get() < MAX_PENDING_BYTES) {
      pendingBytes.addAndGet(payload.length);
      firstConnection.execute(() -> splitMessage(action, payload));
    }
  }

  boolean awaitsAcknowledgement(OutboundConnection connection) {
    Lane lane = findLane(connection);
    return lane != null && lane.unacknowledgedBytes > 0;
  }

  void onAcknowledged(OutboundConnection connection, long byteCount) {
    Lane lane = findLane(connection);
    if (lane != null) {
      lane.unacknowledgedBytes -= byteCount;
      pendingBytes.addAndGet(-byteCount);
      sendFragments();
    }
  }

  /** A lane that may have lost a fragment ends all lanes, like a failed single connection. */
  void onLaneClosed(OutboundConnection connection, String reason) {
    Lane lane = findLane(connection);
    if (lane == null) {
      return;
    }
    lanes.remove(lane);
    mayOpenLanes = false;
    if (connection.equals(firstConnection) || lane.unacknowledgedBytes > 0) {
      List<Lane> others = List.copyOf(lanes);
      lanes.clear();
      unsentFragments.clear();
      others.forEach(other -> other.connection.close(reason));
    }
  }

  /** Call it on each tick of the first connection. */
  void closeIdleLanes() {
    for (Lane lane : List.copyOf(lanes)) {
      if (lane.unacknowledgedBytes == 0
          && !lane.connection.equals(firstConnection)
          && ++lane.idleTicks >= IDLE_LANE_TICKS) {
        lane.connection.close("the lane is idle");
      }
    }
    mayOpenLanes = true;
  }

  /** Sends what the lanes have room for, and opens a lane for each remaining fragment. */
  void sendFragments() {
    while (!unsentFragments.isEmpty() && trySendFragment(unsentFragments.element())) {
      unsentFragments.remove();
    }
    long connectingCount = lanes.stream().filter(lane -> lane.connection.getPeer() == null).count();
    for (long missingCount = unsentFragments.size() - connectingCount;
        missingCount > 0 && mayOpenLanes && lanes.size() < MAX_LANE_COUNT;
        missingCount--) {
      lanes.add(new Lane(firstConnection.openLane()));
    }
  }

  private void splitMessage(Action action, byte[] payload) {
    if (lanes.isEmpty()) {
      return;
    }
    int count = Math.max(1, Math.ceilDiv(payload.length, MAX_FRAGMENT_BYTES));
    for (long index = 0; index < count; index++) {
      int from = (int) (payload.length * index / count);
      int to = (int) (payload.length * (index + 1) / count);
      unsentFragments.add(
          new Frame(
              Frame.Type.FRAGMENT,
              index == count - 1 ? action.getCode() : Frame.NO_ACTION,
              fragmentCount++,
              count == 1 ? payload : Arrays.copyOfRange(payload, from, to)));
    }
    sendFragments();
  }

  private boolean trySendFragment(Frame fragment) {
    int byteCount = fragment.payload().length;
    if (byteCount < MIN_ACKNOWLEDGED_BYTES) {
      pendingBytes.addAndGet(-byteCount);
      firstConnection.enqueue(fragment);
      return true;
    }
    // A backlog widens the windows, so that they do not limit a link without loss.
    long windowBytes = Math.max(MAX_FRAGMENT_BYTES, pendingBytes.get() / MAX_LANE_COUNT);
    for (Lane lane : lanes) {
      if (lane.unacknowledgedBytes + byteCount <= windowBytes
          && lane.connection.getPeer() != null) {
        lane.unacknowledgedBytes += byteCount;
        lane.idleTicks = 0;
        lane.connection.enqueue(fragment);
        return true;
      }
    }
    return false;
  }

  private @Nullable Lane findLane(OutboundConnection connection) {
    for (Lane lane : lanes) {
      if (lane.connection.equals(connection)) {
        return lane;
      }
    }
    return null;
  }
}
