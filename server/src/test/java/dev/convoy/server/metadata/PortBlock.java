package dev.convoy.server.metadata;

import java.io.Closeable;
import java.io.IOException;
import java.net.BindException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.stream.IntStream;

/**
 * Ports that stay reserved while their nodes are stopped. They are below the ephemeral range and
 * those of the system tests. A listener on a block's first port makes other JVMs skip the block.
 */
final class PortBlock implements Closeable {
  private static final InetAddress LOOPBACK = InetAddress.ofLiteral("127.0.0.1");
  private static final int FIRST_PORT = 7200;
  private static final int END_PORT = 8000;
  private static final int BLOCK_SIZE = 10;

  private final ServerSocket guardSocket;
  private int allocatedCount;

  private PortBlock(ServerSocket guardSocket) {
    this.guardSocket = guardSocket;
  }

  static PortBlock reserveBlock() throws IOException {
    for (int port = FIRST_PORT; port < END_PORT; port += BLOCK_SIZE) {
      ServerSocket guardSocket;
      try {
        guardSocket = new ServerSocket(port, 1, LOOPBACK);
      } catch (BindException _) {
        continue;
      }
      if (IntStream.range(port + 1, port + BLOCK_SIZE).allMatch(PortBlock::isFree)) {
        return new PortBlock(guardSocket);
      }
      guardSocket.close();
    }
    throw new IOException("no free block of ports in [%d, %d)".formatted(FIRST_PORT, END_PORT));
  }

  int allocatePort() {
    if (++allocatedCount >= BLOCK_SIZE) {
      throw new IllegalStateException("a block has only " + (BLOCK_SIZE - 1) + " ports");
    }
    return guardSocket.getLocalPort() + allocatedCount;
  }

  @Override
  public void close() throws IOException {
    guardSocket.close();
  }

  private static boolean isFree(int port) {
    try (var socket = new Socket()) {
      socket.setReuseAddress(true);
      socket.bind(new InetSocketAddress(LOOPBACK, port));
      return true;
    } catch (IOException _) {
      return false;
    }
  }
}
