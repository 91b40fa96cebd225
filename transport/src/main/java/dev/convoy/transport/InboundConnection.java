package dev.convoy.transport;

import dev.convoy.model.CorruptDataException;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.EventLoop;
import java.time.Duration;

/** The accepting end of a connection: receives messages and requests, and sends responses. */
final class InboundConnection extends Connection {
  private static final long HANDSHAKE_TIMEOUT_TICKS = convertToTicks(Duration.ofSeconds(10));
  private static final long IDLE_TIMEOUT_TICKS = convertToTicks(Duration.ofSeconds(90));
  private static final long MAX_QUEUED_BYTES = 2L * NettyTransport.MAX_PAYLOAD_BYTES;

  private int ticksWithoutInput;
  private boolean wroteSinceTick;

  InboundConnection(NettyTransport transport, EventLoop eventLoop) {
    super(transport, eventLoop);
  }

  @Override
  void onHandshake(Handshake handshake) {
    sendHandshake(handshake.purpose());
  }

  @Override
  void onFrame(Peer sender, Frame frame) {
    switch (frame.type()) {
      case MESSAGE -> transport.getDispatcher().dispatchMessage(sender, frame);
      case REQUEST -> transport.getDispatcher().dispatchRequest(sender, frame, this::sendResponse);
      default -> throw new CorruptDataException("unexpected " + frame.type() + " from " + sender);
    }
  }

  @Override
  void onTick(boolean received) {
    ticksWithoutInput = received ? 0 : ticksWithoutInput + 1;
    if (ticksWithoutInput > (getPeer() == null ? HANDSHAKE_TIMEOUT_TICKS : IDLE_TIMEOUT_TICKS)) {
      close("read timeout");
    } else if (received && !wroteSinceTick) {
      // Acknowledges bytes, not frames: a large frame on a slow link must not look like a failure.
      enqueue(Frame.PING);
    }
    wroteSinceTick = false;
  }

  @Override
  boolean prepareWrite(Frame frame) {
    wroteSinceTick |= frame.type() != Frame.Type.PING;
    return true;
  }

  @Override
  void onClosed(String reason) {
    Peer peer = getPeer();
    if (peer != null) {
      transport.reportDisconnect(peer.address());
    }
  }

  /** Stops reading requests while the peer is not reading responses. */
  @Override
  public void channelWritabilityChanged(ChannelHandlerContext context) {
    context.channel().config().setAutoRead(context.channel().isWritable());
  }

  private void sendResponse(Frame response) {
    if (getQueuedBytes() > MAX_QUEUED_BYTES) {
      execute(() -> close("the response queue is full"));
    } else {
      enqueue(response);
    }
  }
}
