package dev.convoy.cli.local;

import static dev.convoy.cli.emulator.EmulatorConfig.LOOPBACK_ADDRESS;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;

/** Formats and binds ports of the loopback interface. */
final class LoopbackPorts {
  private LoopbackPorts() {}

  static String formatAddress(int port) {
    return LOOPBACK_ADDRESS + ":" + port;
  }

  static String formatUrl(int port) {
    return "http://" + formatAddress(port);
  }

  static ServerSocket bindPort(int port) throws IOException {
    return new ServerSocket(port, 1, InetAddress.ofLiteral(LOOPBACK_ADDRESS));
  }

  /**
   * Probes without listening. A process that another thread is starting inherits the probe socket
   * until it calls exec, and a listening one would keep the port in use for that long.
   */
  static boolean isFree(int port) {
    try (var socket = new Socket()) {
      socket.setReuseAddress(true);
      socket.bind(new InetSocketAddress(InetAddress.ofLiteral(LOOPBACK_ADDRESS), port));
      return true;
    } catch (IOException e) {
      return false;
    }
  }
}
