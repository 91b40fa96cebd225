package dev.convoy.server.packing;

import dev.convoy.model.format.Capability;
import dev.convoy.model.proto.ClusterInfo;
import dev.convoy.transport.Action;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;

/**
 * Keeps the sources of an earlier release from packing, whose format this release does not read.
 * Confined to the protocol loop.
 */
public final class RetiredPackers {
  /** Well within the five minutes of a pause, whose end would cost the session a restart. */
  private static final long RENEWAL_NANOS = Duration.ofMinutes(1).toNanos();

  private final FramePacking.MessageSender sender;
  private final Map<String, Long> pauseStartNanos = new HashMap<>();

  public RetiredPackers(FramePacking.MessageSender sender) {
    this.sender = sender;
  }

  public void addSource(String address, long nowNanos) {
    pauseStartNanos.put(address, requestPause(address, nowNanos));
  }

  public void renewPauses(ClusterInfo cluster, long nowNanos) {
    if (Capability.PACKED_FRAMES.isActive(cluster)) {
      pauseStartNanos.clear();
    }
    pauseStartNanos.replaceAll(
        (address, startNanos) ->
            nowNanos - startNanos < RENEWAL_NANOS ? startNanos : requestPause(address, nowNanos));
  }

  private long requestPause(String address, long nowNanos) {
    sender.send(address, Action.PAUSE_PACKING, new byte[0]);
    return nowNanos;
  }
}
