package dev.convoy.cli.emulator;

import dev.convoy.cli.emulator.EmulatorConfig.Host;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelPipeline;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.socksx.v5.DefaultSocks5CommandResponse;
import io.netty.handler.codec.socksx.v5.DefaultSocks5InitialResponse;
import io.netty.handler.codec.socksx.v5.Socks5AddressType;
import io.netty.handler.codec.socksx.v5.Socks5AuthMethod;
import io.netty.handler.codec.socksx.v5.Socks5CommandRequest;
import io.netty.handler.codec.socksx.v5.Socks5CommandRequestDecoder;
import io.netty.handler.codec.socksx.v5.Socks5CommandStatus;
import io.netty.handler.codec.socksx.v5.Socks5CommandType;
import io.netty.handler.codec.socksx.v5.Socks5InitialRequestDecoder;
import io.netty.handler.codec.socksx.v5.Socks5Message;
import io.netty.handler.codec.socksx.v5.Socks5ServerEncoder;
import java.util.List;
import java.util.function.Function;

/** Negotiates a SOCKS5 CONNECT to a registered host, then removes itself from the pipeline. */
@SuppressWarnings("FutureReturnValueIgnored") // Failures surface as closed channels.
final class SocksHandshakeHandler extends SimpleChannelInboundHandler<Socks5Message> {
  private static final String DECODER_NAME = "socks-decoder";

  private final List<Host> hosts;
  private final Function<Host, ProxyConnection> connectionFactory;

  SocksHandshakeHandler(List<Host> hosts, Function<Host, ProxyConnection> connectionFactory) {
    this.hosts = hosts;
    this.connectionFactory = connectionFactory;
  }

  @Override
  public void handlerAdded(ChannelHandlerContext context) {
    context.pipeline().addFirst(DECODER_NAME, new Socks5InitialRequestDecoder());
    context.pipeline().addFirst(Socks5ServerEncoder.DEFAULT);
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, Socks5Message message) {
    if (message.decoderResult().isFailure()) {
      context.close();
    } else if (message instanceof Socks5CommandRequest request) {
      hosts.stream()
          .filter(host -> isConnectTo(request, host))
          .findFirst()
          .ifPresentOrElse(
              host -> connectToHost(context, host),
              () -> {
                sendStatus(context, Socks5CommandStatus.FORBIDDEN);
                context.close();
              });
    } else {
      context.pipeline().replace(DECODER_NAME, DECODER_NAME, new Socks5CommandRequestDecoder());
      context.writeAndFlush(new DefaultSocks5InitialResponse(Socks5AuthMethod.NO_AUTH));
    }
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    LinkEmulator.closeAfterException(context, cause);
  }

  private static boolean isConnectTo(Socks5CommandRequest request, Host host) {
    return request.type().equals(Socks5CommandType.CONNECT)
        && request.dstAddr().equals(EmulatorConfig.LOOPBACK_ADDRESS)
        && request.dstPort() == host.port();
  }

  private void connectToHost(ChannelHandlerContext context, Host host) {
    connectionFactory.apply(host).connect(accepted -> finishHandshake(context, accepted));
  }

  private void finishHandshake(ChannelHandlerContext context, boolean accepted) {
    sendStatus(
        context, accepted ? Socks5CommandStatus.SUCCESS : Socks5CommandStatus.CONNECTION_REFUSED);
    if (context.channel().isActive()) {
      ChannelPipeline pipeline = context.pipeline();
      pipeline.remove(this);
      pipeline.remove(Socks5ServerEncoder.DEFAULT);
      pipeline.remove(DECODER_NAME);
    }
  }

  private static void sendStatus(ChannelHandlerContext context, Socks5CommandStatus status) {
    context.writeAndFlush(new DefaultSocks5CommandResponse(status, Socks5AddressType.IPv4));
  }
}
