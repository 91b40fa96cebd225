package dev.convoy.transport;

import io.netty.channel.EventLoopGroup;
import io.netty.channel.IoHandlerFactory;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.ServerSocketChannel;
import io.netty.channel.socket.SocketChannel;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.util.concurrent.DefaultThreadFactory;

/** Selects epoll where its native library loads, and NIO elsewhere. */
public final class Sockets {
  private Sockets() {}

  public static EventLoopGroup createEventLoops(String threadName, int threadCount) {
    return Epoll.isAvailable()
        ? createGroup(threadName, threadCount, EpollIoHandler.newFactory())
        : createNioEventLoops(threadName, threadCount);
  }

  /**
   * For channels that write after the end of their input. Netty 4.2.21 removes such a channel from
   * epoll and cannot add it again, so the first write that has to wait would fail.
   */
  public static EventLoopGroup createNioEventLoops(String threadName, int threadCount) {
    return createGroup(threadName, threadCount, NioIoHandler.newFactory());
  }

  public static Class<? extends SocketChannel> getChannelClass() {
    return Epoll.isAvailable() ? EpollSocketChannel.class : NioSocketChannel.class;
  }

  public static Class<? extends ServerSocketChannel> getServerChannelClass() {
    return Epoll.isAvailable() ? EpollServerSocketChannel.class : NioServerSocketChannel.class;
  }

  private static EventLoopGroup createGroup(
      String threadName, int threadCount, IoHandlerFactory handlers) {
    return new MultiThreadIoEventLoopGroup(
        threadCount, new DefaultThreadFactory(threadName, true), handlers);
  }
}
