package dev.convoy.cli.bench.load;

import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.transport.Sockets;
import io.netty.bootstrap.Bootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.EventLoopGroup;
import io.netty.util.concurrent.Future;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(120)
class ConnectionPoolTest {
  private final EventLoopGroup eventLoops = Sockets.createEventLoops("pool-test", 1);
  private ServerSocket server;
  private ConnectionPool pool;
  private volatile boolean failsConnections;

  @BeforeEach
  void createPool() throws IOException {
    server = new ServerSocket(0, 100, InetAddress.getLoopbackAddress());
    var initializer =
        new ChannelInitializer<Channel>() {
          @Override
          protected void initChannel(Channel channel) {
            if (failsConnections) {
              var _ = channel.close();
            }
          }
        };
    Bootstrap bootstrap =
        new Bootstrap()
            .channel(Sockets.getChannelClass())
            .remoteAddress(server.getLocalSocketAddress())
            .handler(initializer);
    pool = new ConnectionPool(bootstrap, eventLoops.next(), 1);
  }

  @AfterEach
  void closeSockets() throws IOException {
    eventLoops.shutdownGracefully(0, 5, TimeUnit.SECONDS).syncUninterruptibly();
    server.close();
  }

  @Test
  void concurrentRequestsGetTheirOwnChannelsAndReuseOnlyOpenOnes() {
    List<Channel> channels =
        requestChannels().stream().map(future -> future.syncUninterruptibly().getNow()).toList();
    assertThat(channels).doesNotHaveDuplicates();

    channels.getLast().close().syncUninterruptibly();
    pool.releaseChannel(channels.getFirst());
    pool.releaseChannel(channels.getLast());

    assertThat(pool.acquireChannel().syncUninterruptibly().getNow()).isSameAs(channels.getFirst());
  }

  @Test
  void failedConnectionsFailEveryWaitingRequest() {
    failsConnections = true;

    assertThat(requestChannels()).noneMatch(future -> future.awaitUninterruptibly().isSuccess());
  }

  private List<Future<Channel>> requestChannels() {
    return Stream.generate(pool::acquireChannel).limit(20).toList();
  }
}
