package dev.convoy.server.write;

import dev.convoy.model.proto.LeaseRenewal;
import dev.convoy.model.proto.MonotonicTime;
import dev.convoy.protocol.request.ClockTime;
import dev.convoy.protocol.request.LeaseGrant;
import dev.convoy.protocol.request.LeaseRenewer;
import dev.convoy.protocol.request.ReceivedLeases;
import dev.convoy.server.metadata.client.Async;
import dev.convoy.server.metadata.client.MetadataCodec;
import dev.convoy.transport.Action;
import dev.convoy.transport.Transport;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Both ends of {@link Action#LEASE_RENEWAL}. Callbacks run on an I/O thread. */
public final class RenewalTransport implements LeaseRenewer.Sender {
  private static final Duration TIMEOUT = Duration.ofSeconds(30);

  private final Transport transport;

  /** Registers the request handler. */
  public RenewalTransport(Transport transport, ReceivedLeases receivedLeases) {
    this.transport = transport;
    transport.registerRequestHandler(
        Action.LEASE_RENEWAL,
        (_, payload) -> {
          var renewal = LeaseGrant.fromProto(MetadataCodec.parse(LeaseRenewal.parser(), payload));
          return CompletableFuture.completedFuture(
              receivedLeases.recordRenewal(renewal).toProto().toByteArray());
        });
  }

  @Override
  public void sendRenewal(
      String address, LeaseGrant renewal, Consumer<@Nullable ClockTime> callback) {
    Async.addCallbacks(
        transport
            .request(address, Action.LEASE_RENEWAL, renewal.toProto().toByteArray(), TIMEOUT)
            .thenApply(bytes -> MetadataCodec.parse(MonotonicTime.parser(), bytes)),
        reading -> callback.accept(ClockTime.fromProto(reading)),
        _ -> callback.accept(null));
  }
}
