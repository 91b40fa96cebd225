package dev.convoy.cli.emulator;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelOption;
import io.netty.handler.flow.FlowControlHandler;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A client's channel and the channel to its destination. State is confined to one event loop. */
@SuppressWarnings("FutureReturnValueIgnored") // Failures surface as closed channels.
final class ProxyConnection {
  private static final long BLOCKED_CONNECT_RETRY_NANOS = 100_000_000;

  private final Channel client;
  private final Link forwardLink;
  private final Link returnLink;
  private final Set<ProxyConnection> openConnections;
  private @Nullable Channel server;
  private List<Relay> relays = List.of();

  ProxyConnection(
      Channel client, Link forwardLink, Link returnLink, Set<ProxyConnection> openConnections) {
    this.client = client;
    this.forwardLink = forwardLink;
    this.returnLink = returnLink;
    this.openConnections = openConnections;
  }

  /**
   * Connects after one round trip, as a TCP handshake would, and not while the link is blocked.
   * {@code resultListener} learns whether the destination accepted, before any byte is relayed.
   */
  void connect(Consumer<Boolean> resultListener) {
    client.config().setAutoRead(false);
    // Holds whatever was already read until the relays exist.
    client.pipeline().addLast(new FlowControlHandler());
    long roundTripNanos = forwardLink.getState().delayNanos() + returnLink.getState().delayNanos();
    scheduleConnect(resultListener, roundTripNanos);
  }

  /** Delivers what a partition held back. Callable from any thread. */
  void resumeDelivery() {
    client.eventLoop().execute(() -> relays.forEach(Relay::deliverDueSegments));
  }

  /** Resets both channels with the probability of the fail rate. Callable from any thread. */
  void maybeReset() {
    double probability = forwardLink.getState().failRate();
    if (!isBlocked() && ThreadLocalRandom.current().nextDouble() < probability) {
      client
          .eventLoop()
          .execute(
              () -> {
                resetChannel(client);
                resetChannel(server);
              });
    }
  }

  private static void resetChannel(@Nullable Channel channel) {
    if (channel != null && channel.isActive()) {
      channel.config().setOption(ChannelOption.SO_LINGER, 0);
      channel.close();
    }
  }

  private boolean isBlocked() {
    return forwardLink.getState().blocked() || returnLink.getState().blocked();
  }

  private void scheduleConnect(Consumer<Boolean> resultListener, long delayNanos) {
    client.eventLoop().schedule(() -> tryConnect(resultListener), delayNanos, NANOSECONDS);
  }

  private void tryConnect(Consumer<Boolean> resultListener) {
    if (!client.isActive()) {
      return;
    }
    if (isBlocked()) {
      scheduleConnect(resultListener, BLOCKED_CONNECT_RETRY_NANOS);
      return;
    }
    ChannelFuture connected =
        new Bootstrap()
            .group(client.eventLoop())
            .channel(client.getClass())
            .option(ChannelOption.AUTO_READ, false)
            .handler(new ChannelInboundHandlerAdapter())
            .connect(EmulatorConfig.LOOPBACK_ADDRESS, forwardLink.getDestination().port());
    connected.addListener(
        _ -> {
          resultListener.accept(connected.isSuccess());
          if (connected.isSuccess() && client.isActive()) {
            startRelays(connected.channel());
          } else {
            client.close();
            connected.channel().close();
          }
        });
  }

  private void startRelays(Channel serverChannel) {
    server = serverChannel;
    Relay toServer = new Relay(forwardLink, client, serverChannel);
    Relay toClient = new Relay(returnLink, serverChannel, client);
    relays = List.of(toServer, toClient);
    openConnections.add(this);
    client.pipeline().addLast(new RelayHandler(toServer, toClient, serverChannel));
    serverChannel.pipeline().addLast(new RelayHandler(toClient, toServer, client));
    relays.forEach(Relay::updateAutoRead);
  }

  private final class RelayHandler extends ChannelInboundHandlerAdapter {
    private final Relay fromChannel;
    private final Relay toChannel;
    private final Channel peer;

    RelayHandler(Relay fromChannel, Relay toChannel, Channel peer) {
      this.fromChannel = fromChannel;
      this.toChannel = toChannel;
      this.peer = peer;
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
      fromChannel.enqueueData((ByteBuf) message);
    }

    @Override
    public void channelWritabilityChanged(ChannelHandlerContext context) {
      toChannel.updateAutoRead();
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
      fromChannel.enqueueEndOfStream();
      toChannel.deliverDueSegments();
      if (!peer.isActive()) {
        openConnections.remove(ProxyConnection.this);
      }
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
      LinkEmulator.closeAfterException(context, cause);
    }
  }
}
