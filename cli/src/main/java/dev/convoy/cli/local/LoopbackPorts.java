package dev.convoy.cli.local;

import static dev.convoy.cli.emulator.EmulatorConfig.LOOPBACK_ADDRESS;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;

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

  static boolean isFree(int port) {
    try (var _ = bindPort(port)) {
      return true;
    } catch (IOException e) {
      return false;
    }
  }
}
