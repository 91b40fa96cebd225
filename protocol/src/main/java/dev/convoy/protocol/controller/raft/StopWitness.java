package dev.convoy.protocol.controller.raft;

import dev.convoy.model.proto.RaftBootMessage;
import java.util.HashMap;
import java.util.Map;

/**
 * Remembers other controllers' clean stops for their {@link VoteGuard}s. The records exist only in
 * memory, so a witness that is itself restored from an old disk confirms nothing. Thread-safe.
 */
public final class StopWitness {
  /** The stop of each peer, with the one boot that has claimed it, or boot id 0. */
  private final Map<String, RaftBootMessage> stopsByPeer = new HashMap<>();

  /** Returns whether {@code message} comes from the first boot after the stop that it names. */
  public synchronized boolean recordMessage(String peer, RaftBootMessage message) {
    RaftBootMessage stop = stopsByPeer.remove(peer);
    boolean isFirstBoot =
        stop != null
            && stop.getStopId() == message.getStopId()
            && (stop.getBootId() == 0 || stop.getBootId() == message.getBootId());
    if (isFirstBoot || message.getBootId() == 0) {
      stopsByPeer.put(peer, message);
    }
    return isFirstBoot;
  }
}
