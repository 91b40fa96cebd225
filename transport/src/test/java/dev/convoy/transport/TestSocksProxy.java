package dev.convoy.transport;

import java.io.Closeable;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;

/** A SOCKS5 proxy to IPv4 loopback ports that counts bytes and can discard them. */
final class TestSocksProxy implements Closeable {
  final AtomicLong forwardedBytes = new AtomicLong();
  private final ServerSocket server = new ServerSocket(0, 128, InetAddress.getLoopbackAddress());
  private final ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor();
  private final List<Socket> sockets = new CopyOnWriteArrayList<>();
  private final Set<Socket> discardingSockets = ConcurrentHashMap.newKeySet();

  private volatile long delayNanosPerByte;

  TestSocksProxy() throws IOException {
    var _ =
        executor.submit(
            () -> {
              while (true) {
                openTunnel(server.accept());
              }
            });
  }

  String getAddress() {
    return "127.0.0.1:" + server.getLocalPort();
  }

  void discardExistingConnections() {
    discardingSockets.addAll(sockets);
  }

  /** Limits each direction of each connection. */
  void limitRate(int bytesPerSecond) {
    delayNanosPerByte = TimeUnit.SECONDS.toNanos(1) / bytesPerSecond;
  }

  int getConnectionCount() {
    return sockets.size() / 2;
  }

  /** Discards what the client sends on the connection that was opened at {@code index}. */
  void discardConnection(int index) {
    discardingSockets.add(sockets.get(2 * index));
  }

  private void openTunnel(Socket client) throws IOException {
    DataInputStream input = new DataInputStream(client.getInputStream());
    input.skipNBytes(3);
    client.getOutputStream().write(new byte[] {5, 0});
    input.skipNBytes(8);
    Socket target = new Socket(InetAddress.getLoopbackAddress(), input.readUnsignedShort());
    client.getOutputStream().write(new byte[] {5, 0, 0, 1, 0, 0, 0, 0, 0, 0});
    sockets.addAll(List.of(client, target));
    var _ = executor.submit(() -> forwardBytes(client, target));
    var _ = executor.submit(() -> forwardBytes(target, client));
  }

  private Void forwardBytes(Socket source, Socket target) throws IOException {
    try (target) {
      target.setTcpNoDelay(true);
      byte[] buffer = new byte[65_536];
      for (int count; (count = source.getInputStream().read(buffer)) > 0; ) {
        if (!discardingSockets.contains(source)) {
          forwardedBytes.addAndGet(count);
          target.getOutputStream().write(buffer, 0, count);
          LockSupport.parkNanos(count * delayNanosPerByte);
        }
      }
    }
    return null;
  }

  @Override
  public void close() throws IOException {
    server.close();
    executor.shutdownNow();
  }
}
