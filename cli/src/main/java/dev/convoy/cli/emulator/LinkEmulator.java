package dev.convoy.cli.emulator;

import dev.convoy.cli.emulator.EmulatorConfig.Host;
import dev.convoy.cli.emulator.EmulatorConfig.Listener;
import dev.convoy.transport.Sockets;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.EventLoopGroup;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Proxies connections between the hosts of a local cluster under each link's conditions. */
final class LinkEmulator implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(LinkEmulator.class);

  private final EmulatorConfig config;
  private final LinkTable linkTable;
  private final Set<ProxyConnection> openConnections = ConcurrentHashMap.newKeySet();
  private final EventLoopGroup eventLoops =
      Sockets.createEventLoops("emulator", Runtime.getRuntime().availableProcessors());
  private final Future<?> resetTask;

  LinkEmulator(EmulatorConfig config) {
    this.config = config;
    linkTable = new LinkTable(config);
    resetTask =
        eventLoops.scheduleAtFixedRate(
            () -> openConnections.forEach(ProxyConnection::maybeReset), 1, 1, TimeUnit.SECONDS);
  }

  /** Starts accepting connections and returns the bound port. */
  int bindListener(Listener listener) {
    Channel channel =
        new ServerBootstrap()
            .group(eventLoops)
            .channel(Sockets.getServerChannelClass())
            .childHandler(
                new ChannelInitializer<>() {
                  @Override
                  protected void initChannel(Channel client) {
                    acceptClient(listener, client);
                  }
                })
            .bind(EmulatorConfig.LOOPBACK_ADDRESS, listener.port())
            .syncUninterruptibly()
            .channel();
    return ((InetSocketAddress) channel.localAddress()).getPort();
  }

  void setRule(LinkRule rule) {
    linkTable.setRule(rule);
  }

  void addPartition(Partition partition) {
    linkTable.addPartition(partition);
  }

  void healPartitions() {
    linkTable.removePartitions();
    openConnections.forEach(ProxyConnection::resumeDelivery);
  }

  Traffic getTraffic() {
    return linkTable.getTraffic();
  }

  @Override
  public void close() {
    resetTask.cancel(false);
    eventLoops.shutdownGracefully(0, 5, TimeUnit.SECONDS).syncUninterruptibly();
  }

  /** Resets are routine here, so only other failures are logged. */
  static void closeAfterException(ChannelHandlerContext context, Throwable cause) {
    if (!(cause instanceof IOException)) {
      LOGGER.warn("Closing {}", context.channel(), cause);
    }
    var _ = context.close();
  }

  private void acceptClient(Listener listener, Channel client) {
    Host source = config.getHost(listener.source());
    Function<Host, ProxyConnection> connectionFactory =
        destination ->
            new ProxyConnection(
                client,
                linkTable.getLink(source, destination),
                linkTable.getLink(/* source= */ destination, /* destination= */ source),
                openConnections);
    String destination = listener.destination();
    if (destination == null) {
      client.pipeline().addLast(new SocksHandshakeHandler(config.hosts(), connectionFactory));
    } else {
      connectionFactory.apply(config.getHost(destination)).connect(_ -> {});
    }
  }
}
