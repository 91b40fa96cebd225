package dev.convoy.cli.local;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;

class LoopbackPortsTest {
  @Test
  void portWithListenerIsNotFree() throws IOException {
    try (var listener = LoopbackPorts.bindPort(0)) {
      assertThat(LoopbackPorts.isFree(listener.getLocalPort())).isFalse();
    }
  }

  @Test
  void probedPortStaysFreeWhileProcessesStart() throws Exception {
    try (var reservation = PortReservation.reserve(1, 1)) {
      var launches =
          new FutureTask<Void>(
              () -> {
                for (int count = 0; count < 200; count++) {
                  new ProcessBuilder("true").start().waitFor();
                }
                return null;
              });
      Thread.ofPlatform().start(launches);
      while (!launches.isDone()) {
        assertThat(LoopbackPorts.isFree(reservation.getLayout().basePort())).isTrue();
      }
      launches.get();
    }
  }
}
