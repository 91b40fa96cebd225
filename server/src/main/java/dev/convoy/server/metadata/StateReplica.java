package dev.convoy.server.metadata;

import dev.convoy.model.ClusterState;
import dev.convoy.model.proto.MetadataDelta;
import dev.convoy.model.proto.MetadataFetchRequest;
import dev.convoy.protocol.controller.ChangedKeys;
import dev.convoy.transport.Action;
import java.io.Closeable;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A node's copy of the cluster state, which it keeps current by long-polling the Raft leader. */
final class StateReplica implements Closeable {
  private static final Logger LOGGER = LoggerFactory.getLogger(StateReplica.class);
  private static final Duration FETCH_TIMEOUT = Duration.ofSeconds(30);

  private final LeaderClient client;
  private final Async thread = new Async("metadata-listeners");
  private final List<MetadataService.Listener> listeners = new ArrayList<>();
  private final VersionWaiters waiters = new VersionWaiters();
  private volatile ClusterState state = ClusterState.EMPTY;

  StateReplica(LeaderClient client) {
    this.client = client;
  }

  ClusterState getState() {
    return state;
  }

  VersionWaiters getWaiters() {
    return waiters;
  }

  /** A listener that is added late first gets the whole state. */
  void addListener(MetadataService.Listener listener) {
    thread.execute(
        () -> {
          listeners.add(listener);
          if (state.version() > 0) {
            listener.onStateChanged(state, state.toSnapshot());
          }
        });
  }

  /** Fetches a state of at least {@code minVersion}, and then every later one. */
  void fetchFrom(long minVersion) {
    byte[] request =
        MetadataFetchRequest.newBuilder()
            .setKnownVersion(state.version())
            .setMinVersion(Math.max(minVersion, state.version() + 1))
            .build()
            .toByteArray();
    Async.addCallbacks(
        client.request(Action.METADATA_FETCH, request, FETCH_TIMEOUT),
        response ->
            thread.execute(
                () -> {
                  try {
                    if (response.length > 0) {
                      applyDelta(
                          MetadataCodec.internMappings(
                              MetadataCodec.decompress(MetadataDelta.parser(), response)));
                    }
                  } finally {
                    fetchFrom(minVersion);
                  }
                }),
        _ -> thread.schedule(LeaderClient.RETRY_DELAY, () -> fetchFrom(minVersion)));
  }

  @Override
  public void close() {
    thread.close();
  }

  private void applyDelta(MetadataDelta received) {
    ClusterState previous = state;
    boolean replacesState = received.getBaseVersion() != previous.version();
    ClusterState next = (replacesState ? ClusterState.EMPTY : previous).apply(received);
    MetadataDelta delta =
        replacesState
            ? ChangedKeys.mergeDeltas(previous, next, List.of(previous.toSnapshot(), received))
            : received;
    state = next;
    for (MetadataService.Listener listener : listeners) {
      try {
        listener.onStateChanged(next, delta);
      } catch (RuntimeException failure) {
        LOGGER.error("a listener failed on state version {}", next.version(), failure);
      }
    }
    waiters.advance(next.version());
  }
}
