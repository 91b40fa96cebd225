package dev.convoy.server.metadata.client;

import dev.convoy.model.ClusterState;
import dev.convoy.model.proto.MetadataDelta;
import dev.convoy.protocol.controller.state.ChangedKeys;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Delivers state changes to one listener. A change on which the listener throws is delivered again,
 * merged with the later ones, until it succeeds. Not thread-safe.
 */
public final class ListenerSubscription {
  private static final Logger LOGGER = LoggerFactory.getLogger(ListenerSubscription.class);

  private final MetadataService.Listener listener;
  private ClusterState deliveredState = ClusterState.EMPTY;
  private @Nullable MetadataDelta failedDelta;

  public ListenerSubscription(MetadataService.Listener listener) {
    this.listener = listener;
  }

  public void deliverChange(ClusterState state, MetadataDelta delta) {
    MetadataDelta undelivered =
        failedDelta == null
            ? delta
            : ChangedKeys.restateDeltas(deliveredState, state, List.of(failedDelta, delta));
    try {
      listener.onStateChanged(state, undelivered);
      deliveredState = state;
      failedDelta = null;
    } catch (RuntimeException failure) {
      LOGGER.error(
          "a listener failed on state version {} and will get the change again",
          state.version(),
          failure);
      failedDelta = undelivered;
    }
  }

  public void retryFailedChange(ClusterState state) {
    if (failedDelta != null) {
      deliverChange(state, MetadataDelta.getDefaultInstance());
    }
  }
}
