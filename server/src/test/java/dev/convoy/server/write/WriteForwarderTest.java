package dev.convoy.server.write;

import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.model.MemoryBudget;
import dev.convoy.model.RequestId;
import dev.convoy.model.ShardId;
import dev.convoy.model.proto.NodeInfo;
import dev.convoy.protocol.request.RequestLeases;
import dev.convoy.protocol.write.ShardWrite;
import dev.convoy.protocol.write.ShardWriteResponse;
import dev.convoy.server.http.RestErrors;
import dev.convoy.transport.Action;
import dev.convoy.transport.NettyTransport;
import dev.convoy.transport.TransportSettings;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.RejectedExecutionException;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A node that stops closes its executors before its transport. */
class WriteForwarderTest {
  private static final Duration TIMEOUT = Duration.ofMinutes(1);

  @AutoClose private NettyTransport transport;

  @BeforeEach
  void startTransport() throws IOException {
    transport = NettyTransport.start(TransportSettings.forLoopback("home", "local", "zone"));
  }

  @ParameterizedTest
  @ValueSource(strings = {"local", "remote"})
  void writeThatNoWorkerAcceptsIsRetried(String primary) {
    var forwarder =
        new WriteForwarder(
            "local",
            transport,
            _ -> rejectTask(),
            new RequestLeases(1, System::nanoTime),
            new MemoryBudget("writes", 1000));
    NodeInfo node =
        NodeInfo.newBuilder()
            .setName(primary)
            .setTransportAddress(transport.getLocalPeer().address())
            .build();
    var write =
        new ShardWrite(
            new ShardId(1, 0), 1, new RequestId(1, 1), ShardWrite.FIRST_ATTEMPT, List.of());

    assertThat(forwarder.send(node, List.of(write), TIMEOUT).join())
        .containsExactly(new ShardWriteResponse.Retry(false));
  }

  @Test
  void anyOtherRejectedTaskBecomesA503() {
    transport.registerRequestHandler(Action.LEADER_WRITE, (_, _) -> rejectTask());
    int remoteStatus =
        transport
            .request(transport.getLocalPeer().address(), Action.LEADER_WRITE, new byte[0], TIMEOUT)
            .handle((_, failure) -> RestErrors.translate(failure).getStatus())
            .join();

    assertThat(remoteStatus).isEqualTo(503);
    assertThat(RestErrors.translate(new RejectedExecutionException()).getStatus()).isEqualTo(503);
  }

  private static <T> CompletableFuture<T> rejectTask() {
    throw new RejectedExecutionException("the executor is shut down");
  }
}
