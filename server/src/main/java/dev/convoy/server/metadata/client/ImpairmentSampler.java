package dev.convoy.server.metadata.client;

import dev.convoy.model.proto.ImpairmentSurvey;
import dev.convoy.model.proto.ImpairmentSurveyRequest;
import dev.convoy.transport.Action;
import dev.convoy.transport.Transport;
import dev.convoy.transport.TransportException;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A node's answers to the {@code ImpairmentSurveyor}. It runs on the transport's threads and waits
 * for nothing that a hung disk could block. Thread-safe.
 */
public final class ImpairmentSampler {
  public static final Duration PROBE_TIMEOUT = Duration.ofSeconds(3);

  /** Outlasts the connection of a failed probe, whose end must not cause another probe. */
  private static final long PROBE_MEMORY_NANOS = TimeUnit.SECONDS.toNanos(7);

  private static final int MAX_SUGGESTED_ADDRESSES = 32;
  private static final byte[] EMPTY_PAYLOAD = {};
  private static final byte[] RETURN_PROBE_PAYLOAD = {1};

  private final Transport transport;
  private final Supplier<Duration> logWait;
  private final LoadSampler load;
  private final Set<String> disconnectedAddresses = new HashSet<>();
  private final Map<String, Long> probeTimesNanos = new HashMap<>();

  /** The last node of another cluster that asked for a probe. One stands for all of them. */
  private @Nullable String returnAddress;

  private ImpairmentSampler(Transport transport, Supplier<Duration> logWait, LoadSampler load) {
    this.transport = transport;
    this.logWait = logWait;
    this.load = load;
  }

  /** {@code logWait} returns how long the log's current write has waited, and must not block. */
  public static void registerHandlers(
      Transport transport, Supplier<Duration> logWait, LoadSampler load) {
    var sampler = new ImpairmentSampler(transport, logWait, load);
    transport.addDisconnectListener(sampler::recordDisconnect);
    transport.registerRequestHandler(
        Action.LINK_PROBE,
        (peer, payload) -> {
          if (payload.length > 0) {
            sampler.setReturnAddress(peer.address());
          }
          return CompletableFuture.completedFuture(EMPTY_PAYLOAD);
        });
    transport.registerRequestHandler(
        Action.IMPAIRMENT_SURVEY,
        (_, payload) ->
            sampler.answerSurvey(MetadataCodec.parse(ImpairmentSurveyRequest.parser(), payload)));
  }

  private CompletableFuture<byte[]> answerSurvey(ImpairmentSurveyRequest request) {
    CompletableFuture<ImpairmentSurvey.Builder> survey =
        CompletableFuture.completedFuture(startSurvey(request));
    for (String address : request.getProbeAddressesList()) {
      survey =
          survey.thenCombine(
              probeAddress(address, request.getSeedAddressesList().contains(address)),
              (result, isReachable) ->
                  isReachable ? result : result.addUnreachableAddresses(address));
    }
    return survey.thenApply(result -> result.build().toByteArray());
  }

  /** A refusal, such as that of a restricted certificate, also shows that the link works. */
  private CompletableFuture<Boolean> probeAddress(String address, boolean requestsReturnProbe) {
    byte[] payload = requestsReturnProbe ? RETURN_PROBE_PAYLOAD : EMPTY_PAYLOAD;
    return transport
        .request(address, Action.LINK_PROBE, payload, PROBE_TIMEOUT)
        .thenApply(_ -> true)
        .exceptionally(failure -> !(Async.unwrapFailure(failure) instanceof TransportException));
  }

  private synchronized ImpairmentSurvey.Builder startSurvey(ImpairmentSurveyRequest request) {
    long nowNanos = System.nanoTime();
    probeTimesNanos.values().removeIf(nanos -> nowNanos - nanos > PROBE_MEMORY_NANOS);
    request.getProbeAddressesList().forEach(address -> probeTimesNanos.put(address, nowNanos));
    ImpairmentSurvey.Builder survey =
        ImpairmentSurvey.newBuilder()
            .setLogWaitMillis(logWait.get().toMillis())
            .setLoad(load.takeLoad())
            .addAllSuggestedAddresses(disconnectedAddresses);
    if (returnAddress != null) {
      survey.addSuggestedAddresses(returnAddress);
    }
    disconnectedAddresses.clear();
    returnAddress = null;
    return survey;
  }

  private synchronized void recordDisconnect(String address) {
    if (!probeTimesNanos.containsKey(address)
        && disconnectedAddresses.size() < MAX_SUGGESTED_ADDRESSES) {
      disconnectedAddresses.add(address);
    }
  }

  private synchronized void setReturnAddress(String address) {
    returnAddress = address;
  }
}
