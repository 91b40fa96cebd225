package dev.convoy.transport;

import dev.convoy.model.CorruptDataException;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.EventLoop;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/** The accepting end of a connection: receives messages and requests, and sends responses. */
final class InboundConnection extends Connection {
  private static final long HANDSHAKE_TIMEOUT_TICKS = convertToTicks(Duration.ofSeconds(10));
  private static final long IDLE_TIMEOUT_TICKS = convertToTicks(Duration.ofSeconds(90));
  private static final long MAX_QUEUED_BYTES = 2L * NettyTransport.MAX_PAYLOAD_BYTES;

  private int ticksWithoutInput;
  private @Nullable StripeReceiver stripe;
  private long stripeId;
  private boolean isExtraLane;

  InboundConnection(NettyTransport transport, EventLoop eventLoop) {
    super(transport, eventLoop);
  }

  @Override
  void onHandshake(Handshake handshake) {
    transport.backoff.resetDelays(handshake.sender().address());
    stripeId = handshake.stripeId();
    isExtraLane = handshake.isExtraLane();
    var key = new StripeReceiver.Key(handshake.sender(), stripeId);
    if (isExtraLane) {
      stripe = transport.inboundStripes.get(key);
      if (stripe == null) {
        close("the first connection of the stripe has closed");
        return;
      }
    } else if (stripeId != 0) {
      stripe =
          new StripeReceiver(
              message -> transport.getDispatcher().dispatchMessage(key.sender(), message));
      transport.inboundStripes.put(key, stripe);
    }
    sendHandshake(handshake.purpose(), 0, false);
  }

  @Override
  void onFrame(Peer sender, Frame frame) {
    switch (frame.type()) {
      case MESSAGE -> transport.getDispatcher().dispatchMessage(sender, frame);
      case REQUEST -> transport.getDispatcher().dispatchRequest(sender, frame, this::sendResponse);
      case FRAGMENT -> receiveFragment(sender, frame);
      default -> throw new CorruptDataException("unexpected " + frame.type() + " from " + sender);
    }
  }

  @Override
  void onTick(boolean received) {
    // This end reads nothing while its responses queue up on a slow link.
    ticksWithoutInput = received || pollSendProgress() ? 0 : ticksWithoutInput + 1;
    if (ticksWithoutInput > (getPeer() == null ? HANDSHAKE_TIMEOUT_TICKS : IDLE_TIMEOUT_TICKS)) {
      close("read timeout");
    } else if (received && hasUnansweredInput()) {
      // Acknowledges bytes, not frames: a large frame on a slow link must not look like a failure.
      // An earlier write of this tick does not count: the peer may have read it before it sent.
      enqueue(Frame.PING);
    }
  }

  @Override
  boolean prepareWrite(Frame frame) {
    return true;
  }

  @Override
  void onClosed(String reason) {
    Peer peer = getPeer();
    if (peer != null && !isExtraLane) {
      transport.inboundStripes.remove(new StripeReceiver.Key(peer, stripeId));
      transport.reportDisconnect(peer.address());
    }
  }

  /** Stops reading requests while the peer is not reading responses. */
  @Override
  public void channelWritabilityChanged(ChannelHandlerContext context) {
    context.channel().config().setAutoRead(context.channel().isWritable());
  }

  private void receiveFragment(Peer sender, Frame fragment) {
    if (stripe == null) {
      throw new CorruptDataException("a FRAGMENT from " + sender + " belongs to no stripe");
    }
    stripe.addFragment(fragment);
    if (fragment.payload().length >= StripeSender.MIN_ACKNOWLEDGED_BYTES) {
      sendResponse(new Frame(Frame.Type.FRAGMENT_ACK, 0, fragment.payload().length, new byte[0]));
    }
  }

  private void sendResponse(Frame response) {
    if (getQueuedBytes() > MAX_QUEUED_BYTES) {
      execute(() -> close("the response queue is full"));
    } else {
      enqueue(response);
    }
  }
}
