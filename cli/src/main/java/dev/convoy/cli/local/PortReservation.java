package dev.convoy.cli.local;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.BindException;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import java.util.stream.IntStream;

/**
 * Free ports for a temporary cluster.
 *
 * <p>A block of ports is reserved by listening on its first port. Other reservations, in any
 * process, therefore skip the block even while the cluster's processes are down.
 */
public final class PortReservation implements AutoCloseable {
  private record PortPool(int firstPort, int blockSize, int blockCount) {}

  private static final int DEFAULT_FIRST_PORT = 20_000;
  private static final int PORT_COUNT = 12_004;
  private static final int FIRST_PORT = selectFirstPort();
  private static final PortPool SMALL_BLOCKS = new PortPool(FIRST_PORT, 125, 64);
  private static final PortPool LARGE_BLOCKS = new PortPool(FIRST_PORT + 8_000, 1001, 4);

  private final ClusterLayout layout;
  private final ServerSocket guardSocket;

  private PortReservation(ClusterLayout layout, ServerSocket guardSocket) {
    this.layout = layout;
    this.guardSocket = guardSocket;
  }

  public static PortReservation reserve(int regionCount, int nodesPerRegion) {
    int portCount = new ClusterLayout(regionCount, nodesPerRegion, 1).getControlPort();
    PortPool pool = portCount < SMALL_BLOCKS.blockSize() ? SMALL_BLOCKS : LARGE_BLOCKS;
    for (int block = 0; block < pool.blockCount(); block++) {
      int basePort = pool.firstPort() + block * pool.blockSize() + 1;
      var reservation = tryReserve(new ClusterLayout(regionCount, nodesPerRegion, basePort));
      if (reservation.isPresent()) {
        return reservation.get();
      }
    }
    throw new IllegalStateException("no free block of ports in " + pool);
  }

  public ClusterLayout getLayout() {
    return layout;
  }

  @Override
  public void close() {
    try {
      guardSocket.close();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static Optional<PortReservation> tryReserve(ClusterLayout layout) {
    try {
      ServerSocket guardSocket = LoopbackPorts.bindPort(layout.basePort() - 1);
      if (IntStream.rangeClosed(layout.basePort(), layout.getControlPort())
          .allMatch(LoopbackPorts::isFree)) {
        return Optional.of(new PortReservation(layout, guardSocket));
      }
      guardSocket.close();
      return Optional.empty();
    } catch (BindException e) {
      return Optional.empty();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Stays below the ephemeral range, where a client socket could take a stopped node's port. */
  private static int selectFirstPort() {
    try {
      String range =
          Files.readAllLines(Path.of("/proc/sys/net/ipv4/ip_local_port_range")).getFirst();
      return Math.clamp(
          Long.parseLong(range.split("\\s", 2)[0]) - PORT_COUNT, 1024, DEFAULT_FIRST_PORT);
    } catch (IOException notLinux) {
      return DEFAULT_FIRST_PORT;
    }
  }
}
